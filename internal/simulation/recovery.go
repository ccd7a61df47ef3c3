package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

const conditionPollInterval = 100 * time.Millisecond

// requireWithin suspends the driver until findProblem returns an empty text.
func (s *simulation) requireWithin(timeout time.Duration, findProblem func() string) {
	for deadline := s.now + timeout; findProblem() != ""; s.driver.sleep(conditionPollInterval) {
		if s.now > deadline {
			s.reportViolation(NoRecovery, "after %s, %s (the planner's wait reason is %q)", timeout, findProblem(), s.history.waitReason)
		}
	}
}

// requireProgress reports problem unless isDone becomes true within taskDuration.
func (s *simulation) requireProgress(problem string, isDone func() bool) {
	if s.waitUntil(isDone); !isDone() {
		s.reportViolation(NoRecovery, "after %s, %s", taskDuration, problem)
	}
}

// stopFaults heals the network and the clocks. Stopped and paused processes return by themselves.
func (s *simulation) stopFaults() {
	s.logEvent("faults stop")
	s.stopTwin()
	s.healNetwork()
	s.network, s.onBranch, s.areFaultsStopped = network{}, nil, true
	for _, h := range s.hosts {
		h.wallClockError, h.placementStallEnd, h.addressStallEnd = 0, 0, 0
	}
}

// waitForRecovery requires a volume to heal by itself. If it is still writable then, it must also seal.
func (s *simulation) waitForRecovery() {
	s.driver.sleep(conditionPollInterval)
	if placement := s.masters.getPlacement(); placement != nil && placement.IsFenced() {
		s.requireWithin(recoveryTimeout, s.findStoppedHost)
		s.driver.sleep(2 * protocol.HeartbeatInterval)
		s.discardVolume()
	}
	s.requireWithin(recoveryTimeout, s.findUnfinishedWork)
	if s.masters.getPlacement().State == clustermap.Writable {
		s.sealVolume()
	}
	s.requireReads(serverAddresses)
	s.requireWithin(recoveryTimeout, s.findUnfinishedWork)
}

func (s *simulation) sealVolume() {
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	s.requireWithin(recoveryTimeout, func() string {
		if s.masters.getPlacement().State != clustermap.Sealed {
			return "the volume is not sealed"
		}
		return s.findUnfinishedWork()
	})
}

// requireReads requires each member in group to answer a read within the 2-second bound.
func (s *simulation) requireReads(group addressSet) {
	hasAnswered := map[*host]bool{}
	s.requireWithin(recoveryDelay, func() (problem string) {
		for _, h := range s.listHosts(group) {
			if s.masters.getPlacement().HasMember(h.id) && (h.server == nil || !hasAnswered[h]) {
				s.startObservedRead(h, func() { hasAnswered[h] = true })
				problem = fmt.Sprintf("%s answers no reads", h)
			}
		}
		return problem
	})
}

func (s *simulation) requireFullSync(h *host) {
	syncing, isSynced := h.server, false
	syncing.startTask(func() { isSynced = syncing.waitForFullSync() == nil })
	s.requireProgress(fmt.Sprintf("%s has completed no full sync", h), func() bool { return isSynced })
}

func (s *simulation) findStoppedHost() string {
	for _, h := range s.hosts {
		if !h.isDestroyed && (h.server == nil || h.server.isPaused()) {
			return fmt.Sprintf("%s is not running", h)
		}
	}
	return ""
}

// findUnfinishedWork is findMissingRedundancy, and also finds leftover files and operations.
func (s *simulation) findUnfinishedWork() string {
	if problem := cmp.Or(s.findMissingRedundancy(), s.findStoppedHost()); problem != "" {
		return problem
	}
	placement := s.masters.getPlacement()
	for _, h := range s.hosts {
		hasJournal := h.disk.journal.Placement != nil && h.disk.journal.Condition != tombstone.Dropped
		if h.disk.hasLog && !placement.HasReplica(h.id) || len(h.disk.shards) > 1 || !placement.HasMember(h.id) && (hasJournal || len(h.disk.shards) > 0) {
			return fmt.Sprintf("%s has leftover files: journal %t, log %t, %d shards", h, hasJournal, h.disk.hasLog, len(h.disk.shards))
		}
	}
	if count := len(s.masters.getState().record.Intents) + len(s.masters.requestedIntents); count > 0 {
		return fmt.Sprintf("%d operations are unfinished", count)
	}
	return ""
}

// findMissingRedundancy returns an empty text if every member is up to date and holds its data.
func (s *simulation) findMissingRedundancy() string {
	placement := s.masters.getPlacement()
	switch {
	case placement == nil:
		return "the masters have no placement"
	case s.twin != nil:
		return "two processes run with one ID"
	case placement.MoveTarget != 0 || placement.State != clustermap.Writable && len(placement.Replicas) > 0:
		return "a move or a seal is unfinished"
	}
	for slot, id := range placement.Holders() {
		member := s.findServer(id)
		if member == nil {
			return fmt.Sprintf("the member of slot %d is down", slot)
		}
		if problem := member.findMissingData(placement, slot); problem != "" {
			return fmt.Sprintf("%s %s", member.host, problem)
		}
	}
	for _, h := range s.hosts {
		// A corrupt copy outside the placement is still a loss, because a move may be about to use it.
		if slices.ContainsFunc(h.disk.shards, func(file shardFile) bool { return file.isCorrupt }) {
			return fmt.Sprintf("%s has a corrupt shard", h)
		}
		if held := h.disk.journal.Placement; held != nil && held.Epoch != placement.Epoch && (held.HasMember(h.id) || held.Epoch.IsAfter(placement.Epoch)) {
			return fmt.Sprintf("%s holds epoch %s, expected %s", h, held.Epoch, placement.Epoch)
		}
	}
	return ""
}

func (s *server) findMissingData(placement *clustermap.Placement, slot int) string {
	switch {
	case s.member.GetStatus(volumeID).SyncedEpoch != placement.Epoch:
		return "has completed no full sync under the current epoch"
	case s.listMissingTombstones() != 0:
		return "lacks a tombstone"
	case placement.HasReplica(s.id) && !s.isLogCaughtUp:
		return "has a log that has not caught up"
	case placement.State == clustermap.Sealed && len(s.disk.shards) == 0:
		return "has no shard"
	}
	for _, file := range s.disk.shards {
		if file.generation != placement.Generation || file.shardIndex != slot {
			return "has an obsolete shard"
		}
		if s.history.listLivePhotos()&^s.history.mayBeLost&^file.photos != 0 {
			return "has a shard that lacks a live photo"
		}
	}
	return ""
}
