package simulation

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/salvage"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// This file stands for the salvage and retire commands.

// requestFence reports whether the leader has committed the state of a salvage or retire operation.
func (s *simulation) requestFence(kind protocol.OperationKind, expected clustermap.State) bool {
	s.masters.fenceRequest = &protocol.Operation{Kind: kind}
	s.waitUntil(func() bool { return s.masters.fenceRequest == nil })
	s.masters.fenceRequest = nil
	s.driver.sleep(settleDuration)
	return s.masters.getPlacement().State >= expected
}

func (l *leader) commitFence() bool {
	next, request := l.state, l.masters.fenceRequest
	l.masters.fenceRequest = nil
	fenced, err := lifecycle.FencePlacement(next.record.GetPlacementBefore(request), request, next.incarnation, l.registry.GetReports(volumeID), l.registry.GetServerState)
	if err == nil {
		err = lifecycle.CheckEvidence(&lifecycle.Environment{GetServer: l.registry.GetServerState}, next.record.Placement, request, l.registry.GetReports(volumeID))
	}
	if err == nil {
		err = lifecycle.CheckSalvageRecords(next.record.Placement, request, l.registry.GetReports(volumeID), l.registry.GetServerState)
	}
	if err != nil {
		l.logEvent("leader refuses %s: %v", request.Kind, err)
		return true
	}
	next.record = new(*next.record)
	next.record.AwaitsRetirement = lifecycle.AwaitsRetirementAfter(next.record, request, l.registry.GetReports(volumeID), l.registry.GetServerState)
	next.record.Placement = fenced
	return l.commitState(next)
}

type exportedJournal struct {
	protocol.ExportJournalResponse
	tombstones []tombstone.Tombstone
}

// salvageVolume counts every photo without a merged tombstone as saved, whichever shards survive. Its records
// cover only the files of the live servers.
func (s *simulation) salvageVolume() (isFinished bool) { return s.runSalvage(false) }

func (s *simulation) runSalvage(trustsRestartedMembers bool) (isFinished bool) {
	if !s.requestFence(protocol.OperationSalvage, clustermap.Salvaging) {
		return false
	}
	var liveIDs []clustermap.ServerID
	for _, registered := range s.masters.leader.registry.ListServers() {
		if registered.IsLive {
			liveIDs = append(liveIDs, registered.Entry.ID)
		}
	}
	survivors, command := salvage.Survivors{Placement: s.masters.getPlacement(), TrustsRestartedMembers: trustsRestartedMembers}, s.newProcess(s.newMachine(masterAddress))
	journals, err := callServers(command, liveIDs, listingMethod, func(target *server) (exportedJournal, error) {
		target.persistReceived(buildRoute(survivors.Placement), nil)
		isIntact := target.journal.Placement != nil && target.journal.Condition == tombstone.Intact
		return exportedJournal{protocol.ExportJournalResponse{Report: target.buildReport(), IsIntact: isIntact}, target.journal.Log.Entries}, nil
	})
	for index, journal := range journals {
		survivors.AddServer(clustermap.Server{ID: liveIDs[index]}, &journal.ExportJournalResponse, journal.tombstones)
	}
	if err != nil || survivors.CheckJournals() != nil {
		return false
	}
	for key := range s.history.uploaded.listKeys() {
		if _, isDeleted := survivors.Tombstones.Find(getPhotoID(key)); !isDeleted {
			s.history.salvaged |= newPhotoSet(key)
		}
	}
	s.checkSalvagedPhotos()
	s.storeRecords(liveIDs, func(id clustermap.ServerID) protocol.SalvageRecord {
		return survivors.GetRecord(id, &salvage.Result{IsIncomplete: true})
	})
	return s.requestFence(protocol.OperationFinishSalvage, clustermap.Salvaged)
}

// storeRecords returns once the heartbeats of a healthy network have carried the records.
func (s *simulation) storeRecords(ids []clustermap.ServerID, getRecord func(clustermap.ServerID) protocol.SalvageRecord) {
	_, _ = callServers(s.newProcess(s.newMachine(masterAddress)), ids, listingMethod, func(target *server) (struct{}, error) {
		// As on a server, a delayed request does not replace a record that covers the volume.
		if !target.disk.salvage.CoversVolume() {
			target.disk.salvage = new(getRecord(target.id))
		}
		target.syncDisk()
		target.markReportChanged()
		return struct{}{}, nil
	})
	s.driver.sleep(minHeartbeatGap + settleDuration)
}

func (s *simulation) checkSalvagedPhotos() {
	if returned := s.history.salvaged & s.history.deleted; returned != 0 {
		s.reportViolation(ReturnedDelete, "a salvage has saved photos %s", returned)
	}
}

// retireVolume repeats the salvage of a fenced volume until it finishes, and then releases the files.
func (s *simulation) retireVolume() {
	s.requireProgress("the salvage has not finished", s.salvageVolume)
	s.history.mayBeLost = ^photoSet(0)
	s.requireProgress("the volume is not retired", func() bool {
		// As after a salvage that has lost no photo. The other servers learn of it from this one.
		var last *host
		for _, id := range s.masters.getPlacement().Members {
			if h := s.hosts[getAddress(id)]; h.disk.journal.Placement != nil {
				last = h
			}
		}
		s.storeRecords([]clustermap.ServerID{last.id}, func(clustermap.ServerID) protocol.SalvageRecord {
			return protocol.SalvageRecord{CoversAll: true, FenceEpoch: s.masters.getPlacement().FenceEpoch}
		})
		return last.disk.salvage.CoversVolume() && s.requestFence(protocol.OperationRetire, clustermap.Retired)
	})
}
