package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// runPlacementOnOneMember loses the commit of a compaction everywhere but on one member, which returns later.
func runPlacementOnOneMember(s *simulation) {
	s.sealVolume()
	s.loseCompactionCommit(s.masters.getState(), true)
}

// runUndetectedMasterRollback also loses the seal, and starts no recovery of the masters.
func runUndetectedMasterRollback(s *simulation) {
	oldState := s.masters.getState()
	s.sealVolume()
	s.loseCompactionCommit(oldState, false)
}

func (s *simulation) loseCompactionCommit(oldState masterState, startsRecovery bool) {
	s.masters.config.RepairDelay = time.Minute
	s.deleteAndWait(1)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationCompact})
	s.waitForBranch("epoch committed", nil, func() {
		s.isolateAddresses(staleMember, syncTraffic)
		s.dropMessages(masterAddresses, ^staleMember, orderTraffic|dropTraffic)
	})
	s.driver.sleep(settleDuration)
	s.restoreMasterState(oldState)
	s.masters.needsRecovery = startsRecovery
	s.replaceLeader(0, 0)
	s.healNetwork()
	s.isolateAddresses(staleMember, allTraffic)
	s.dropMessages(masterAddresses, allAddresses, drawElement(s, 0, orderTraffic))
	s.driver.sleep(taskDuration)
}

// runTwoMasterGroups interrupts the masters with a second group, restored from their disks. The orders
// of that group arrive after the first one has compacted the volume.
func runTwoMasterGroups(s *simulation) {
	s.sealVolume()
	s.deleteAndWait(1)
	s.driver.sleep(time.Second)
	firstGroup, generation := s.masters, s.masters.getPlacement().Generation
	firstGroup.leader.pauseProcess(taskDuration, false)

	s.masters.log, s.masters.needsRecovery = slices.Clone(s.masters.log), true
	s.electLeader(0)
	s.startMove(staleAddress, targetAddress)
	orders := s.bufferMessages(masterAddresses, 0, orderTraffic)
	s.waitForBranch("epoch committed", nil, func() { orders.receivers = allAddresses })
	s.driver.sleep(settleDuration)
	s.masters.leader.isStopped, orders.receivers = true, 0

	s.masters = firstGroup
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationCompact})
	s.requireWithin(recoveryTimeout, func() string {
		if s.masters.getPlacement().Generation == generation {
			return "the volume is not compacted"
		}
		return s.findUnfinishedWork()
	})
}

// runOrdersAfterFence delivers an epoch that the masters have lost, just after their fence.
func runOrdersAfterFence(s *simulation) {
	oldState := s.masters.getState()
	orders := s.bufferMessages(masterAddresses, allAddresses, orderTraffic)
	s.startMove(3, targetAddress)
	s.waitUntil(func() bool { return len(orders.buffered) > 0 })
	orders.receivers = 0
	s.restoreMasterState(oldState)
	s.replaceLeader(0, 0)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	s.waitForBranch("fence raised", s.hosts[staleAddress], func() { s.endPartitions(orders) })
}

// runRepeatedMasterRecovery restores the same disks twice, with a slow clock, before any server learns of the first recovery.
func runRepeatedMasterRecovery(s *simulation) {
	oldState := s.masters.getState()
	var incarnations [2]uint64
	for index := range incarnations {
		s.restoreMasterState(oldState)
		s.replaceLeader(0, -time.Minute)
		s.driver.sleep(settleDuration)
		incarnations[index] = s.masters.getState().incarnation
	}
	if incarnations[0] == incarnations[1] {
		s.reportBrokenInvariant("two leaders with separate logs have incarnation %d", incarnations[0])
	}
}
