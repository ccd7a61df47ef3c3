package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// runCorruptMoveTarget exceeds the loss budget. The source of a finished move holds one of the last 10 intact shards.
func runCorruptMoveTarget(s *simulation) {
	s.sealVolume()
	s.dropMessages(masterAddresses, 1<<3, dropTraffic)
	s.moveAndWait(3)
	s.driver.sleep(settleDuration)
	for _, h := range s.listHosts(minority | 1<<targetAddress) {
		s.corruptShard(h, 0)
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

// runRestartedMoveTarget makes a new member forget that it has verified its shard, long before the next scrub.
func runRestartedMoveTarget(s *simulation) {
	s.masters.config.ScrubInterval = time.Hour
	s.sealVolume()
	s.dropMessages(masterAddresses, 1<<3, dropTraffic)
	s.moveAndWait(3)
	s.restartServer(s.hosts[targetAddress], 0)
	s.driver.sleep(time.Second)
}

// runDamagedMoveTarget removes or corrupts the copy of a move target before the target learns that it holds the slot.
func runDamagedMoveTarget(s *simulation) {
	s.sealVolume()
	target := s.hosts[targetAddress]
	s.startMove(3, targetAddress)
	s.waitForBranch("epoch committed", nil, func() {
		for index := range target.disk.shards {
			s.corruptShard(target, index)
		}
		s.replaceDisk(target, drawElement(s, target.disk, disk{}), 0)
	})
	s.requireProgress("the slot has not moved", func() bool { return s.masters.getPlacement().Members[3] == target.id })
	if !slices.ContainsFunc(target.disk.shards, func(file shardFile) bool { return !file.isCorrupt }) {
		s.reportBrokenInvariant("a move replaced a member that has an intact shard by %s, which has none", target)
	}
}

// runIsolatedMoveTarget moves one of the last 10 connected slots to a server that only the masters reach.
func runIsolatedMoveTarget(s *simulation) {
	s.isolateAddresses(minority|1<<targetAddress, syncTraffic)
	s.startMove(3, targetAddress)
	s.driver.sleep(taskDuration)
	s.requireReads(quorumOverlap)
	s.requireFullSync(s.hosts[4])
}

// runTwoMovesToOneTarget requests a second slot for a member.
func runTwoMovesToOneTarget(s *simulation) {
	s.moveAndWait(3)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationRebalance, Slot: 4, Source: s.hosts[4].id, Target: s.hosts[targetAddress].id})
}

// runDelayedDropOrder delivers the drop order of a move after the slot has moved back, and the source has
// returned to the disk that holds the named copy.
func runDelayedDropOrder(s *simulation) {
	s.sealVolume()
	restoreDisks := s.snapshotDisks()
	orders := s.bufferMessages(masterAddresses, staleMember, dropTraffic)
	s.moveAndWait(staleAddress)
	s.waitUntil(func() bool { return len(orders.buffered) > 0 })
	orders.receivers = 0
	s.startMove(staleAddress, staleAddress)
	s.requireWithin(recoveryTimeout, s.findUnfinishedWork)
	restoreDisks(staleMember)
	s.waitUntil(func() bool { return s.budget.losses == 0 })
}
