package simulation

import (
	"cmp"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// history is what the checks know beyond the state of the servers.
type history struct {
	nextKey photoid.Key
	// uploaded and deleted are acknowledged. mayBeDeleted holds every photo whose delete has started.
	uploaded, deleted, mayBeDeleted photoSet
	// mayBeLost holds the photos that a scenario has destroyed, or that an operator has retired.
	mayBeLost photoSet
	// generations holds the generation of every placement that a leader has committed.
	generations []clustermap.Generation
	// staleRanges holds, by photo, every range that a server would have returned since its delete.
	staleRanges [maxPhotoCount][]protocol.Witness
	// needsUploadCheck is set by each change that checkUploads depends on.
	needsUploadCheck bool
	// hasWrongPlacements ends the checks after each event.
	hasWrongPlacements bool
	waitReason         string
}

func (h *history) listLivePhotos() photoSet { return h.uploaded &^ h.mayBeDeleted }

// checkPromises follows each event of p.
func (s *simulation) checkPromises(p *process) {
	if s.history.hasWrongPlacements {
		return
	}
	if p.checkState != nil && !p.isStopped && !p.isPaused() {
		p.checkState()
	}
	if s.history.needsUploadCheck {
		s.history.needsUploadCheck = false
		s.checkUploads()
	}
}

func (s *server) listMissingTombstones() photoSet { return s.history.deleted &^ s.tombstones }

// checkDeletes fails if a reconstruction could return a deleted photo.
func (s *server) checkDeletes() {
	missing := s.listMissingTombstones()
	if missing == 0 {
		return
	}
	if dropped := missing & s.droppedTombstones; dropped != 0 && s.IsJournalCaughtUp() {
		s.reportBrokenInvariant("%s has caught up without the dropped tombstones of photos %s", s.host, dropped)
	}
	for _, file := range s.disk.shards {
		epoch := s.member.GetStatus(volumeID).GetMemberEpoch(s.id, file.shardIndex)
		for key := range (missing & file.photos).listKeys() {
			s.checkReconstruction(key, protocol.Witness{ShardIndex: file.shardIndex, MemberEpoch: epoch})
		}
	}
}

// checkReconstruction plays a coordinator that sends no poll, and that keeps every range that it can ever get.
func (s *simulation) checkReconstruction(key photoid.Key, received protocol.Witness) {
	ranges := &s.history.staleRanges[key]
	if slices.Contains(*ranges, received) {
		return
	}
	*ranges = append(*ranges, received)
	if reconstruct.CountWitnessSlots(*ranges) >= clustermap.ReadQuorumSize {
		s.reportViolation(ReturnedDelete, "photo %d can be reconstructed from the ranges %v", key, *ranges)
	}
}

// checkUploads fails if a file would prove the absence of a live photo, or if the losses that the
// budget still allows could destroy one.
func (s *simulation) checkUploads() {
	live := s.history.listLivePhotos()
	// inLogs[i] holds the photos that are in more than i logs.
	var inLogs [clustermap.ReplicaCount]photoSet
	for _, h := range s.hosts[:clustermap.ReplicaCount] {
		if missing := live &^ h.disk.logPhotos; missing != 0 && h.server != nil && h.server.isLogCaughtUp && !h.server.hasLaterTwin() {
			s.reportViolation(FalseNotFound, "the log on %s has caught up without photos %s", h, missing)
		}
		for index := len(inLogs) - 1; index > 0; index-- {
			inLogs[index] |= inLogs[index-1] & h.disk.logPhotos
		}
		inLogs[0] |= h.disk.logPhotos
	}
	durable, generation := inLogs[s.budget.countRemainingReplicaLosses()], s.findNewestGeneration()
	views, usable := s.listCommittedGenerations(), []clustermap.Generation{generation}
	for _, view := range views {
		if view.generation == generation {
			usable = append(usable, view.listRetainedGenerations()...)
		}
	}
	for _, view := range views {
		if missing := live &^ view.photos; missing != 0 && !view.isIncomplete {
			s.reportViolation(FalseNotFound, "the complete index of generation %s lacks photos %s", view.generation, missing)
		}
		if slices.Contains(usable, view.generation) && view.countShards()-s.budget.countRemainingLosses() >= clustermap.DataShardCount {
			durable |= view.photos
		}
	}
	if endangered := live &^ durable &^ s.history.mayBeLost; endangered != 0 {
		s.reportViolation(LostUpload, "photos %s would not survive the loss of %d more disks", endangered, s.budget.countRemainingLosses())
	}
}

// findNewestGeneration returns the generation of the newest placement, which every server will come to use.
func (s *simulation) findNewestGeneration() clustermap.Generation {
	newest := cmp.Or(s.masters.getPlacement(), &clustermap.Placement{})
	for _, h := range s.hosts {
		if held := h.disk.journal.Placement; held != nil && held.Epoch.IsAfter(newest.Epoch) {
			newest = held
		}
	}
	return newest.Generation
}

// listCommittedGenerations describes the intact shards on all disks.
func (s *simulation) listCommittedGenerations() (views []generationView) {
	for _, h := range s.hosts {
		for _, file := range h.disk.shards {
			if file.isCorrupt || !slices.Contains(s.history.generations, file.generation) {
				continue
			}
			index := slices.IndexFunc(views, func(view generationView) bool { return view.manifest == file.manifest })
			if index < 0 {
				index, views = len(views), append(views, generationView{manifest: file.manifest})
			}
			views[index].shards |= 1 << file.shardIndex
		}
	}
	return views
}
