package scheduler

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// registrationQuietPeriod is the time without a new server after which a new cluster counts as complete.
const registrationQuietPeriod = protocol.HeartbeatInterval

// startup tracks what a leader must learn from the servers before it acts.
type startup struct {
	startTime    time.Time
	incarnations lifecycle.IncarnationTracker
	// clusterVotes holds the cluster ID of each server, while the masters have none.
	clusterVotes map[clustermap.ServerID]clustermap.ClusterID
	lastVoteTime time.Time
	// usedClusters holds the votes of the servers that have had a volume.
	usedClusters map[clustermap.ClusterID]bool
	// isClusterReplaced ends the scheduler, so that the next one waits for the servers' inventories again.
	isClusterReplaced bool
	// hasInventories is set once every server has reported or timed out.
	hasInventories bool
	// hasKnownAllVolumes needs no mutex.
	hasKnownAllVolumes atomic.Bool
}

func (s *Scheduler) observeIncarnation(incarnation uint64) {
	if s.startup.incarnations.ObserveIncarnation(incarnation) {
		s.wake.Notify()
	}
}

// raiseIncarnation fills current with a new incarnation if the log may lack something that a server holds.
func (s *Scheduler) raiseIncarnation(current *batch) bool {
	current.command.Incarnation = s.startup.incarnations.ChooseIncarnation(s.state.Incarnation(), current.now, s.random)
	if current.command.Incarnation == 0 {
		return false
	}
	current.addEvent("recover", 0, fmt.Sprintf("started incarnation %d", current.command.Incarnation), "the log is new or may lack committed entries")
	for _, entry := range s.volumes {
		s.markDirty(entry)
	}
	return true
}

// checkRecovery fails if request names a cluster whose ID the masters must not take.
func (s *Scheduler) checkRecovery(ctx context.Context, request *protocol.HeartbeatRequest) error {
	if request.Cluster == 0 || s.config.CheckRecovery == nil {
		return nil
	}
	return s.config.CheckRecovery(ctx, request)
}

// hasRefusedServer reports whether a server may be waiting for checkRecovery to pass. It may be the first of a recovery, which
// a new cluster ID or a first volume would make impossible.
func (s *Scheduler) hasRefusedServer() bool {
	return s.config.HasOtherClusterSenders != nil && s.config.HasOtherClusterSenders(s.state.Cluster())
}

func (s *Scheduler) recordClusterVote(request *protocol.HeartbeatRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.startup.clusterVotes == nil {
		s.startup.clusterVotes, s.startup.usedClusters = map[clustermap.ServerID]clustermap.ClusterID{}, map[clustermap.ClusterID]bool{}
	}
	if request.Incarnation != 0 {
		s.startup.usedClusters[request.Cluster] = true
	}
	if _, hasVoted := s.startup.clusterVotes[request.Server.ID]; !hasVoted {
		s.startup.lastVoteTime = time.Now()
	}
	s.startup.clusterVotes[request.Server.ID] = request.Cluster
}

// chooseCluster reports whether the cluster ID is still missing. Once the servers have reported, it
// fills current with the ID that most of them hold, or with a new one if none holds any.
func (s *Scheduler) chooseCluster(current *batch) bool {
	if s.state.Cluster() != 0 {
		return false
	}
	hasRefusedServer := s.hasRefusedServer()
	if len(s.startup.clusterVotes) == 0 && !hasRefusedServer && current.now.Sub(s.startup.startTime) > registry.HeartbeatTimeout {
		s.markSettled()
	}
	if len(s.startup.clusterVotes) == 0 || current.now.Sub(s.startup.lastVoteTime) < registrationQuietPeriod {
		return true
	}
	voteCounts := map[clustermap.ClusterID]int{}
	cluster, reason := clustermap.NewRandomID[clustermap.ClusterID](), "no server has joined a cluster"
	for _, vote := range s.startup.clusterVotes {
		if voteCounts[vote]++; vote != 0 && voteCounts[vote] > voteCounts[cluster] {
			cluster, reason = vote, "the masters have no state, and most servers belong to this cluster"
		}
	}
	if voteCounts[cluster] == 0 {
		if hasRefusedServer {
			return true
		}
		// A new cluster has no servers that are still to return.
		s.registry.RepairHoldTime = time.Time{}
	}
	current.command.Cluster = cluster
	current.addEvent("recover", 0, fmt.Sprintf("chose cluster ID %s", cluster), reason)
	return true
}

// hasInventories reports whether the servers have had the time to report to this leader.
func (s *Scheduler) hasInventories() bool {
	if s.startup.hasInventories {
		return true
	}
	if _, awaitedCount := s.registry.CountServers(); awaitedCount > 0 {
		return false
	}
	for id, vote := range s.startup.clusterVotes {
		isAwaited := (vote == 0 || vote == s.state.Cluster()) && s.registry.GetServer(id) == nil
		if isAwaited && time.Since(s.startup.lastVoteTime) < registrationQuietPeriod+registry.HeartbeatTimeout {
			return false
		}
	}
	s.startup.hasInventories = true
	for id := range s.registry.ListVolumes() {
		s.handleReportChange(id)
	}
	return true
}

// handleReportChange leaves the first inventories to hasInventories, which visits each volume once and not 14 times.
func (s *Scheduler) handleReportChange(id clustermap.VolumeID) {
	if s.startup.hasInventories {
		s.markDirty(s.getVolume(id))
	}
}

// updateSettled reports whether every volume has been planned with the newest placement of any live server.
func (s *Scheduler) updateSettled(isTick bool) bool {
	if s.IsSettled() || !isTick && len(s.dirtyVolumes) > 0 {
		return s.IsSettled()
	}
	if !s.hasPendingAdoption() {
		s.markSettled()
	}
	return s.IsSettled()
}

func (s *Scheduler) hasPendingAdoption() bool {
	for _, entry := range s.volumes {
		if entry.isAdopting || entry.isDirty && entry.placement == nil {
			return true
		}
	}
	return false
}

// checkVolumesAreKnown fails while a volume that the log has lost may have no reported member. Unless
// needsReports is set, a server counts once it is registered.
func (s *Scheduler) checkVolumesAreKnown(needsReports bool) error {
	holders, unreportedCount := s.state.ListHolders(), 0
	for _, id := range holders {
		if server := s.registry.GetServer(id); server == nil || needsReports && !server.HasReported() {
			unreportedCount++
		}
	}
	if unreportedCount < clustermap.QuorumSize || 2*unreportedCount < len(holders) {
		return nil
	}
	return fmt.Errorf("%d of the %d servers that hold slots have not reported since the masters' recovery, expected fewer than half: "+
		"start them, or salvage or retire their volumes", unreportedCount, len(holders))
}

// KnowsAllVolumes reports whether the map has every volume, even if the log is from a backup.
func (s *Scheduler) KnowsAllVolumes() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.IsSettled() && s.checkVolumesAreKnown(true) == nil && !s.hasPendingAdoption()
}

// HasKnownAllVolumes reports whether KnowsAllVolumes has ever been true for it. From then on it takes constant time.
func (s *Scheduler) HasKnownAllVolumes() bool {
	if !s.startup.hasKnownAllVolumes.Load() && s.KnowsAllVolumes() {
		s.startup.hasKnownAllVolumes.Store(true)
	}
	return s.startup.hasKnownAllVolumes.Load()
}

// HasServerMajority reports whether more than half of the servers that hold slots send their heartbeats to this leader.
// The placements that they report are adopted first, because an old log names too few servers.
func (s *Scheduler) HasServerMajority() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holders, reportingCount := s.state.ListHolders(), 0
	for _, id := range holders {
		if server := s.registry.GetServer(id); server != nil && server.IsReporting() {
			reportingCount++
		}
	}
	return 2*reportingCount > len(holders) && s.startup.hasInventories && !s.hasPendingAdoption()
}

func (s *Scheduler) markSettled() {
	if !s.IsSettled() {
		close(s.settled)
	}
}

// IsSettled reports whether the leader has merged the servers' reports.
func (s *Scheduler) IsSettled() bool { return wait.IsClosed(s.settled) }

// WaitUntilSettled returns once the leader's view is fit to answer from.
func (s *Scheduler) WaitUntilSettled(ctx context.Context) error {
	select {
	case <-s.settled:
		return nil
	case <-s.stopped:
		return errStopped
	case <-ctx.Done():
		return errcode.Unavailable.Errorf("the new leader is still collecting the reports of the servers")
	}
}
