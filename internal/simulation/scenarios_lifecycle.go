package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
)

// disconnectMembers isolates group, and every server that could replace one of its members.
func (s *simulation) disconnectMembers(group addressSet) {
	s.isolateAddresses(group|spareAddresses, allTraffic)
	s.driver.sleep(taskDuration)
}

// runEncodesWithMembersDown requests a seal and a compaction that can install only 10 shards.
func runEncodesWithMembersDown(s *simulation) {
	s.disconnectMembers(minority)
	s.attemptOperation(protocol.OperationSeal)
	s.healNetwork()
	s.requireWithin(recoveryTimeout, s.findUnfinishedWork)
	s.deleteAndWait(1)
	s.disconnectMembers(minority)
	s.attemptOperation(protocol.OperationCompact)
}

// runCorruptionAfterDegradedSeal leaves 9 intact shards, a corrupt one and the logs.
func runCorruptionAfterDegradedSeal(s *simulation) {
	s.disconnectMembers(minority)
	s.attemptOperation(protocol.OperationSeal)
	s.corruptShard(s.hosts[3])
}

// runOldLogWithMembersDown returns a dropped log, which holds an unacknowledged needle and lacks a later
// photo, while only 11 members can store a new generation.
func runOldLogWithMembersDown(s *simulation) {
	removeNeedle := s.snapshotDisks()
	replications := s.dropMessages(allAddresses, allAddresses, uploadTraffic)
	s.startUpload()
	s.driver.sleep(settleDuration)
	restoreNeedle := s.snapshotDisks()
	s.endPartitions(replications)
	removeNeedle(1 << 0)
	s.driver.sleep(time.Second)
	s.startUpload()
	s.driver.sleep(settleDuration)
	s.sealVolume()
	s.disconnectMembers(selectAddresses(11, staleAddress))
	restoreNeedle(1 << 0)
	s.driver.sleep(taskDuration)
}

// runCorruptMoveTarget exceeds the loss budget. The source of a finished move holds one of the last 10 intact shards.
func runCorruptMoveTarget(s *simulation) {
	s.sealVolume()
	s.dropMessages(masterAddresses, 1<<3, dropTraffic)
	s.moveAndWait(3)
	for _, h := range s.listHosts(minority | 1<<targetAddress) {
		s.corruptShard(h)
		s.restartServer(h, 0)
	}
	s.replaceLeader(0, 0)
}

// runRepairsWithoutQuorum requests 6 new members while 10 old ones hear nothing of it.
func runRepairsWithoutQuorum(s *simulation) {
	s.isolateAddresses(selectAddresses(4, staleAddress), allTraffic&^heartbeatTraffic)
	s.replaceSixMembers(func(group addressSet) { s.isolateAddresses(group, heartbeatTraffic) })
	s.deleteAndWait(1)
	s.readRepeatedly()
}

// runPlacementOnOneMember loses the commit of a compaction everywhere but on one member, which returns later.
func runPlacementOnOneMember(s *simulation) {
	s.masters.config.RepairDelay = time.Minute
	s.sealVolume()
	s.deleteAndWait(1)
	oldState := s.masters.getState()
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationCompact})
	s.waitForBranch("epoch committed", nil, func() {
		s.isolateAddresses(staleMember, syncTraffic)
		s.dropMessages(masterAddresses, ^staleMember, orderTraffic|dropTraffic)
	})
	s.driver.sleep(settleDuration)
	s.restoreMasterState(oldState)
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
