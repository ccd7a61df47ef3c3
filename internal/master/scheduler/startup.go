package scheduler

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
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
	// hasNoServers is set if the log had no server at startTime, so that only time shows when all have registered.
	hasNoServers bool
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

// recordLostLog fills current if the state lacks the command of "master init" or "master recover". The masters have then
// replaced damaged logs, and know as little of the servers as after a declared recovery.
func (s *Scheduler) recordLostLog(current *batch) bool {
	if s.state.Cluster() != 0 {
		return false
	}
	current.command.Cluster, current.command.Recovery = s.config.Cluster, &masterstate.Recovery{}
	current.addEvent("recover", 0, "started an empty log", "no running master had an intact one")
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
	if registrationTime := s.registry.RegistrationTime; s.startup.hasNoServers && (registrationTime.IsZero() || time.Since(registrationTime) < registrationQuietPeriod) {
		if registrationTime.IsZero() && time.Since(s.startup.startTime) > registry.HeartbeatTimeout {
			s.markSettled()
		}
		return false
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
	return s.IsSettled() && s.checkVolumesAreKnown(true) == nil && s.hasAllVolumes() && !s.hasPendingAdoption()
}

// HasKnownAllVolumes reports whether KnowsAllVolumes has been true since the last address book arrived. From then on it takes constant time.
func (s *Scheduler) HasKnownAllVolumes() bool {
	if !s.startup.hasKnownAllVolumes.Load() && s.KnowsAllVolumes() {
		s.startup.hasKnownAllVolumes.Store(true)
	}
	return s.startup.hasKnownAllVolumes.Load()
}

// HasServerMajority reports whether more than half of the servers that hold slots, if any do, send their heartbeats to this leader.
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
	return (len(holders) == 0 || 2*reportingCount > len(holders)) && s.startup.hasInventories && !s.hasPendingAdoption()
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
