package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// These scenarios cut off the largest sets of caught-up processes of one epoch that can lack an acknowledged tombstone.

// deleteWithout reads from every process after a delete that group has missed.
func (s *simulation) deleteWithout(group addressSet) {
	s.healNetwork()
	s.isolateAddresses(group, allTraffic)
	s.startDelete(s.hosts[0], 1)
	s.requireProgress("the delete is not acknowledged", func() bool { return s.history.deleted != 0 })
	s.readRepeatedly()
}

// runFiveStaleSlotsInAMove cuts off 4 members and the source of a move, whose target confirms the delete.
func runFiveStaleSlotsInAMove(s *simulation) {
	s.interruptMove(staleAddress)
	s.deleteWithout(minority | 1<<9)
}

// cloneBehind leaves a twin of the host at address, of whose successor the hosts of group have not heard.
func (s *simulation) cloneBehind(address int, group addressSet) {
	s.isolateAddresses(group, allTraffic)
	s.cloneWithTwinIsolated(address)
	s.driver.sleep(settleDuration)
}

// runFiveStaleSlotsWithATwin cuts off 4 members and a duplicate process of a fifth.
func runFiveStaleSlotsWithATwin(s *simulation) {
	s.cloneBehind(9, minority)
	s.deleteWithout(minority | 1<<twinAddress)
}

// runSixStaleSlotsWithATwin combines the move and the duplicate process.
func runSixStaleSlotsWithATwin(s *simulation) {
	s.interruptMove(staleAddress)
	s.cloneBehind(8, minority|1<<9)
	s.deleteWithout(minority | 1<<9 | 1<<twinAddress)
}

// runSixStaleSlotsWithARestoredMachine combines the move and a member that forgets the delete without a restart.
func runSixStaleSlotsWithARestoredMachine(s *simulation) {
	const snapshotAge = time.Second
	group, restored := minority|1<<9, s.hosts[8]
	s.interruptMove(staleAddress)
	s.isolateAddresses(group, allTraffic)
	s.restoreMemoryAfter(restored, snapshotAge)
	s.driver.sleep(snapshotAge / 2)
	s.deleteAndWait(1)
	s.waitForBranch("memory restored", restored, func() {
		s.healNetwork()
		s.isolateAddresses(group|1<<restored.address, allTraffic)
	})
	s.readRepeatedly()
}

// runReadsOfSevenSlots requires reads beside a partition that leaves no side a full quorum, while the contacts last.
func runReadsOfSevenSlots(s *simulation) {
	s.deleteAndWait(1)
	for _, receiver := range s.hosts {
		for _, sender := range s.hosts {
			receiver.server.addressBook.MergeServers(sender.server.addressBook.ListServers()...)
		}
	}
	for _, h := range s.hosts[:clustermap.ShardCount] {
		s.requireFullSync(h)
	}
	s.isolateAddresses(selectAddresses(0, clustermap.ReadQuorumSize-1), allTraffic)
	s.requireReads(serverAddresses)
}

// runRestoredMachinesUnderRandomFaults has one restored machine at a time, which holds no log.
func runRestoredMachinesUnderRandomFaults(s *simulation) {
	restored := s.hosts[clustermap.ReplicaCount+s.random.IntN(clustermap.ShardCount-clustermap.ReplicaCount)]
	restoreTime := time.Duration(0)
	restore := action{300 * time.Millisecond, 2 * time.Second, func(w *swarm, _ *host) {
		if s.now > restoreTime && restored.server != nil && !restored.server.isPaused() && w.mayLoseData(restored) {
			duration := w.drawFaultDuration()
			restoreTime = s.now + duration
			s.restoreMemoryAfter(restored, duration)
		}
	}}
	startSwarm(s, []action{restore}, delayFaults)
	s.driver.sleep(swarmDuration + maxFaultDuration)
	// The leader learns of the files that the machine has lost only from a restart.
	s.restartServer(restored, 0)
}
