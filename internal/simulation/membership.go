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
	errNotSynced    = errors.New("too few members gave a grant")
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
	var actions readbarrier.Actions
	s.member.TakeActions(&actions)
	s.scheduleSyncs()
	for index := range actions.DigestPolls {
		s.sendDigestPoll(&actions.DigestPolls[index])
	}
	for _, peer := range actions.PollPeers {
		if s.pollers[peer] == nil {
			s.pollers[peer] = &poller{server: s, peer: peer, isTimerCanceled: new(bool)}
		}
		s.pollers[peer].requestPoll()
	}
	if len(actions.WakeReads) > 0 {
		s.readWakeup.notifyAll()
	}
	if len(actions.ReportVolumes)+len(actions.QueueReports) > 0 {
		s.markReportChanged()
		s.checkSyncedEpoch()
	}
	if len(actions.MarkIntact) > 0 {
		s.markBranch("damaged journal caught up", s.host)
		update := tombstone.Update{IsCaughtUp: true, LossCount: s.member.GetStatus(volumeID).LossCount}
		s.schedule(journalWriteDuration, func() { s.appendUpdate(update) })
	}
}

func (s *server) scheduleSyncs() {
	wakeTime := s.member.GetWakeTime()
	if wakeTime == s.syncWakeTime {
		return
	}
	*s.isSyncTimerCanceled = true
	if s.syncWakeTime, s.isSyncTimerCanceled = wakeTime, new(bool); wakeTime != readbarrier.Never {
		s.scheduleUnless(s.isSyncTimerCanceled, s.convertDuration(max(wakeTime-s.readClock(), 0)), func() {
			s.syncWakeTime = readbarrier.Never
			s.member.AdvanceSyncs(s.readClock())
			s.performActions()
		})
	}
}

func (s *server) startSync(quorum readbarrier.Quorum) readbarrier.Read {
	defer s.performActions()
	return s.member.StartRead(volumeID, quorum, s.readClock())
}

// waitForSync returns nil if read is allowed.
func (s *server) waitForSync(read readbarrier.Read) error {
	verdict := s.member.CheckRead(read)
	for deadline := s.readClock() + syncWaitTimeout; verdict == readbarrier.Waiting && s.readClock() < deadline; verdict = s.member.CheckRead(read) {
		s.waitForSignal(&s.readWakeup, deadline-s.readClock())
	}
	if verdict != readbarrier.Allowed {
		return errNotSynced
	}
	return nil
}

func (s *server) waitForFullSync() error { return s.waitForSync(s.startSync(readbarrier.FullQuorum)) }

func (s *server) waitForUploadBarrier() error {
	if !s.member.NeedsSyncForUpload(volumeID, s.readClock()) {
		return nil
	}
	return s.waitForFullSync()
}
