package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
)

// removeLog returns d without its log, which its other directories still expect.
func (d disk) removeLog() disk {
	d.hasLog, d.logPhotos, d.logState = false, 0, replication.LogState{ExpectedRevision: d.logState.ExpectedRevision}
	return d
}

// damageLog returns d with a log that has detectably lost the frames of all photos but kept.
func (d disk) damageLog(kept photoSet) disk {
	d.logState.IsDamaged = d.logState.IsDamaged || d.logPhotos&^kept != 0
	d.logPhotos &= kept
	return d
}

func (s *server) clearLogMark() {
	revision := s.disk.logState.GetCaughtUpRevision()
	if cleared := (replication.LogState{Revision: revision, ExpectedRevision: max(revision, s.disk.logState.ExpectedRevision)}); cleared != s.disk.logState {
		if s.disk.logState.IsMarked() {
			s.markBranch("log mark cleared", s.host)
		}
		s.disk.logState = cleared
		s.syncDisk()
	}
}

func (s *simulation) requireCaughtUpLogs(problem string) {
	s.requireProgress(problem, func() bool {
		for _, h := range s.listHosts(replicaAddresses) {
			if h.server == nil || !h.server.isLogCaughtUp {
				return false
			}
		}
		return true
	})
}

// restartBesideTwoOldLogs exceeds the loss budget, and destroys photos. Only the mark on host 2 shows that.
func (s *simulation) restartBesideTwoOldLogs(marked disk) {
	s.history.mayBeLost = s.history.uploaded
	s.replaceDisk(s.hosts[2], marked, 0)
	s.rollBackLogs(selectAddresses(0, 1))
	s.driver.sleep(time.Second)
	s.attemptOperation(protocol.OperationSeal)
}

func runLostLogAndTwoOldLogs(s *simulation) { s.restartBesideTwoOldLogs(s.hosts[2].disk.removeLog()) }

func runDamagedLogAndTwoOldLogs(s *simulation) {
	s.restartBesideTwoOldLogs(s.hosts[2].disk.damageLog(newPhotoSet(1)))
}

// runReplacedLog requires that the replacement of a lost log catches up from running peers, and then counts
// like any other log. Finally it is lost too, and the first log returns.
func runReplacedLog(s *simulation) {
	replaced := s.hosts[2]
	first := replaced.disk
	s.replaceDisk(replaced, first.removeLog(), 0)
	s.requireCaughtUpLogs("the marked log has not caught up from running peers")
	for _, h := range s.listHosts(replicaAddresses) {
		s.restartServer(h, 0)
	}
	s.requireCaughtUpLogs("the logs have not caught up after the mark was cleared")
	returned := replaced.disk
	returned.logPhotos, returned.logState.Revision = newPhotoSet(1), first.logState.Revision
	s.restartBesideTwoOldLogs(returned)
}
