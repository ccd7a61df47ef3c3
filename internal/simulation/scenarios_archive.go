package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// loseArchive makes the running server of h find that its journal has only entryCount of its tombstones. It keeps its boot.
func (s *simulation) loseArchive(h *host, entryCount int) {
	running := h.server
	if running == nil || running.isPaused() || running.journal.Placement == nil || running.journal.Condition == tombstone.Dropped {
		return
	}
	s.recordLoss(h)
	state := h.disk.truncateJournal(entryCount).journal
	state.LossCount = running.journal.LossCount + 1
	running.journal = tombstone.Contents{State: tombstone.State{Placement: state.Placement, Condition: state.Condition, LossCount: state.LossCount}}
	running.journal.Apply(tombstone.Update{Tombstones: state.Log.Entries})
	running.observeJournal()
	running.syncDisk()
	s.markBranch("archive lost", h)
}

// runSixLostArchives is runSixDamagedJournals without a restart.
func runSixLostArchives(s *simulation) {
	runIsolatedMinority(s)
	s.healNetwork()
	s.isolateAddresses(quorumOverlap|minority, allTraffic)
	for _, h := range s.listHosts(quorumOverlap) {
		s.loseArchive(h, 0)
	}
	s.readRepeatedly()
}

func runLostArchivesUnderRandomFaults(s *simulation) {
	lose := action{100 * time.Millisecond, time.Second, func(w *swarm, h *host) {
		if w.mayLoseData(h) {
			s.loseArchive(h, w.drawEarlierIndex(len(h.disk.journal.Log.Entries)+1))
		}
	}}
	startSwarm(s, []action{lose}, delayFaults)
	s.driver.sleep(swarmDuration + maxFaultDuration)
}
