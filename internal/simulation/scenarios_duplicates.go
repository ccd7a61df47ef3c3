package simulation

import (
	"slices"
	"time"
)

// These scenarios try to leave 7 stale slots with one duplicate at a time: 4 members, the source of a move, a boot whose
// twin has confirmed the delete and then stopped, and a machine that is restored with its memory after that.

const clonedAddress, restoredAddress = 8, 7

var (
	// staleAddresses miss the delete, and confirmingAddresses can confirm it together with the twin.
	staleAddresses      = minority | 1<<9 | 1<<clonedAddress
	confirmingAddresses = selectAddresses(0, targetAddress) &^ staleAddresses
)

// deleteThroughTwin takes a snapshot of a member, deletes a photo without staleAddresses, stops the twin, and
// reads once the member has returned to the snapshot.
func (s *simulation) deleteThroughTwin() {
	const snapshotAge = 2 * time.Second
	restored := s.hosts[restoredAddress]
	s.restoreMemoryAfter(restored, snapshotAge)
	s.driver.sleep(snapshotAge / 4)
	s.isolateAddresses(staleAddresses, allTraffic)
	s.startDelete(s.hosts[0], 1)
	s.driver.sleep(snapshotAge / 2)
	s.stopTwin()
	s.waitForBranch("memory restored", restored, func() {
		s.healNetwork()
		s.isolateAddresses(staleAddresses|1<<restoredAddress, allTraffic)
	})
	s.readRepeatedly()
}

// cloneDuringAMove returns once the later boot has caught up. The twin is still cut off.
func (s *simulation) cloneDuringAMove() {
	s.interruptMove(staleAddress)
	s.cloneWithTwinIsolated(clonedAddress)
	s.driver.sleep(settleDuration)
}

// runSuccessiveDuplicates has a coordinator that has not heard of the later boot.
func runSuccessiveDuplicates(s *simulation) {
	s.interruptMove(staleAddress)
	s.isolateAddresses(coordinatorAddresses, allTraffic&^deleteTraffic)
	s.isolateAddresses(1<<twinAddress, allTraffic&^deleteTraffic)
	s.cloneHost(s.hosts[clonedAddress], s.hosts[clonedAddress].disk, 0)
	s.driver.sleep(10 * settleDuration)
	s.deleteThroughTwin()
}

// restartBesideTwin lets the confirming members catch up with only each other and the twin.
func (s *simulation) restartBesideTwin() {
	s.healNetwork()
	s.isolateAddresses(confirmingAddresses|1<<twinAddress, allTraffic)
	for _, h := range s.listHosts(confirmingAddresses) {
		h.addressStallEnd = 0
		s.restartServer(h, 0)
	}
	s.driver.sleep(recoveryDelay)
}

func runSuccessiveDuplicatesWithRestartedWitnesses(s *simulation) {
	s.cloneDuringAMove()
	s.restartBesideTwin()
	s.deleteThroughTwin()
}

// runSuccessiveDuplicatesWithoutAClaim has witnesses that cannot store the later boot. It must serve reads all the same.
func runSuccessiveDuplicatesWithoutAClaim(s *simulation) {
	for _, h := range s.listHosts(confirmingAddresses) {
		h.addressStallEnd = s.now + 3*taskDuration
	}
	s.cloneDuringAMove()
	s.requireReads(1 << clonedAddress)
	s.restartBesideTwin()
	s.deleteThroughTwin()
}

// runSuccessiveDuplicatesWithOldWitnesses returns the confirming members, one at a time, to disks from before the later boot.
func runSuccessiveDuplicatesWithOldWitnesses(s *simulation) {
	s.interruptMove(staleAddress)
	restoreDisks := s.snapshotDisks()
	s.cloneWithTwinIsolated(clonedAddress)
	s.driver.sleep(settleDuration)
	s.isolateAddresses(1<<clonedAddress, allTraffic)
	for _, h := range s.listHosts(confirmingAddresses) {
		restoreDisks(1 << h.address)
		s.driver.sleep(10 * settleDuration)
		s.waitUntil(func() bool { return h.server.IsJournalCaughtUp() && h.server.isLogCaughtUp == h.disk.hasLog })
	}
	s.healNetwork()
	s.isolateAddresses(1<<clonedAddress, allTraffic)
	s.isolateAddresses(1<<twinAddress, allTraffic&^deleteTraffic)
	s.deleteThroughTwin()
}

// runClaimsUnderRandomFaults runs twins and old disks beside witnesses that are slow to store a boot.
func runClaimsUnderRandomFaults(s *simulation) {
	stallWitnesses := action{300 * time.Millisecond, 3 * time.Second, func(w *swarm, h *host) {
		endTime := s.now + w.drawFaultDuration()
		for _, stalled := range s.listHosts(w.drawGroup(h, drawElement(s, 1, 4, 5, 9))) {
			stalled.addressStallEnd = max(stalled.addressStallEnd, endTime)
		}
	}}
	startSwarm(s, []action{stallWitnesses, {500 * time.Millisecond, 2 * time.Second, (*swarm).cloneServer}}, slices.Concat(delayFaults, journalFaults))
	s.driver.sleep(swarmDuration)
}
