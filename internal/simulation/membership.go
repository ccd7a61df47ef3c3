package simulation

import (
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// This file stands for package journalsync.

const (
	syncWaitTimeout = 750 * time.Millisecond
	// journalWriteDuration lets other events run between the write of a delta and the end of its poll.
	journalWriteDuration = 500 * time.Microsecond
)

var (
	tombstoneMethod = method{deleteTraffic, readbarrier.QuorumTimeout}
	errNotSynced    = errors.New("no lease")
)

func (s *server) persistReceived(route *clustermap.Route, tombstones []tombstone.Tombstone) {
	var placement *clustermap.Placement
	if route != nil {
		placement = route.Placement
		s.addressBook.MergeServers(route.Servers...)
	}
	s.appendUpdate(s.member.PlanUpdate(volumeID, placement, tombstones))
}

func (s *server) appendUpdate(update tombstone.Update) {
	previous := s.journal.State
	s.journal.Apply(update)
	if s.journal.Placement == previous.Placement && s.journal.Condition == previous.Condition && s.journal.Log.Digest == previous.Log.Digest {
		return
	}
	s.observeJournal()
	s.syncDisk()
	s.createLogIfListed()
}

func (s *server) observeJournal() {
	s.checkEpochOrder()
	s.disk.storeJournal(s.journal.State)
	s.tombstones = s.disk.listTombstones()
	if s.eventLog != nil && s.journal.Placement != nil {
		s.logEvent("%s: journal has epoch %s, condition %d, tombstones %s", s.host, s.journal.Placement.Epoch, s.journal.Condition, s.tombstones)
	}
	s.member.ObserveJournal(s.journal.State, s.readClock())
	s.performActions()
}

func (s *server) performActions() {
	actions := s.member.TakeActions()
	for _, peer := range actions.PollPeers {
		if s.pollers[peer] == nil {
			s.pollers[peer] = &poller{server: s, peer: peer, isTimerCanceled: new(bool)}
		}
		s.pollers[peer].requestPoll()
	}
	if len(actions.WakeReads) > 0 {
		s.readWakeup.notifyAll()
	}
	if len(actions.ReportVolumes)+len(actions.ReportDeletes) > 0 {
		s.markReportChanged()
		s.checkSyncedEpoch()
	}
	if len(actions.MarkIntact) > 0 {
		s.markBranch("damaged journal caught up", s.host)
		s.schedule(journalWriteDuration, func() { s.appendUpdate(tombstone.Update{IsCaughtUp: true}) })
	}
}

func (s *server) checkLease() (readbarrier.Read, readbarrier.Verdict) {
	defer s.performActions()
	return s.member.StartRead(volumeID, s.readClock())
}

// waitForSync takes the results of checkLease, and returns nil if the read is allowed.
func (s *server) waitForSync(read readbarrier.Read, verdict readbarrier.Verdict) error {
	if verdict == readbarrier.Waiting {
		s.schedule(readbarrier.WidenDelay, func() {
			s.member.WidenSync(read)
			s.performActions()
		})
	}
	for deadline := s.readClock() + syncWaitTimeout; verdict == readbarrier.Waiting && s.readClock() < deadline; {
		if verdict = s.member.CheckRead(read); verdict == readbarrier.Waiting {
			s.waitForSignal(&s.readWakeup, deadline-s.readClock())
		}
	}
	if verdict != readbarrier.Allowed {
		return errNotSynced
	}
	return nil
}

func (s *server) waitForBarrier() error { return s.waitForSync(s.checkLease()) }

func (s *server) waitForUploadBarrier() error {
	hasLease := s.member.ReuseLease(volumeID, s.readClock())
	if s.performActions(); hasLease {
		return nil
	}
	return s.waitForBarrier()
}
