package simulation

import (
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
)

// Clients reach every running server at once. An acknowledgement counts from the server's decision.

func (s *simulation) startUpload() {
	s.startUploadOn(s.hosts[0].server)
	if s.twin != nil && getAddress(s.twin.id) == 0 {
		s.startUploadOn(s.twin.server)
	}
}

func (s *simulation) startUploadOn(primary *server) {
	if primary == nil || !primary.disk.hasLog {
		return
	}
	primary.startTask(func() {
		if photo := primary.storeUpload(); photo != 0 {
			s.history.uploaded |= photo
			s.history.needsUploadCheck = true
			s.logEvent("upload of photo %s is acknowledged", photo)
		}
	})
}

func (s *simulation) startDelete(h *host, key photoid.Key) {
	coordinator := h.server
	if coordinator == nil {
		return
	}
	coordinator.startTask(func() {
		placement := coordinator.getPlacement()
		if placement == nil || !placement.HasMember(coordinator.id) {
			return
		}
		s.history.mayBeDeleted |= newPhotoSet(key)
		s.logEvent("%s: deletes photo %d", h, key)
		s.markBranch("delete started", h)
		if coordinator.coordinateDelete(placement, key, recordSize).Outcome == readbarrier.Confirmed {
			s.acknowledgeDelete(key, h)
		} else {
			s.markBranch("delete timed out", h)
		}
	})
}

func (s *simulation) acknowledgeDelete(key photoid.Key, coordinator *host) {
	s.history.deleted |= newPhotoSet(key)
	s.logEvent("delete of photo %d is acknowledged", key)
	s.markBranch("delete confirmed", coordinator)
	for _, h := range s.listRunningHosts() {
		if h.server != nil && h.server.listMissingTombstones() != 0 {
			s.startRead(h)
		}
	}
}

// startRead reads every photo from h.
func (s *simulation) startRead(h *host) { s.startObservedRead(h, func() {}) }

func (s *simulation) startObservedRead(h *host, onAnswer func()) {
	target, deleted := h.server, s.history.deleted
	if target == nil {
		return
	}
	checkJournal := func() {
		if returned := deleted &^ target.tombstones; returned != 0 {
			s.reportViolation(ReturnedDelete, "%s allowed a read of photos %s", h, returned)
		}
	}
	target.schedule(0, func() {
		target.checkAbsence()
		wasStale := deleted&^target.tombstones != 0
		read := target.startSync(readbarrier.ReadQuorum)
		if target.member.CheckRead(read) == readbarrier.NotMember {
			return
		}
		target.startTask(func() {
			if target.waitForSync(read) != nil {
				s.result.Branches["read refused without a quorum"]++
				return
			}
			onAnswer()
			if checkJournal(); wasStale {
				s.markBranch("read learned of a delete in its sync", h)
			}
		})
	})
}
