package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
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

// runCorruptionAfterDegradedSeal leaves 9 intact shards, the logs and, for some seeds, a corrupt shard.
func runCorruptionAfterDegradedSeal(s *simulation) {
	s.disconnectMembers(minority)
	s.attemptOperation(protocol.OperationSeal)
	if s.drawBool(0.5) {
		s.corruptShard(s.hosts[3], 0)
	} else {
		s.replaceDisk(s.hosts[3], disk{}, 0)
	}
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

// runRollbacksBeforeCommit exceeds the loss budget. Five members lose a new generation before they report it.
func runRollbacksBeforeCommit(s *simulation) {
	s.sealVolume()
	s.deleteAndWait(1)
	restoreDisks, restored := s.snapshotDisks(), minority|1<<9
	heartbeats := s.dropMessages(restored, masterAddresses, heartbeatTraffic)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationCompact})
	s.waitUntil(func() bool { return s.result.Branches["encode job finished"] == 2 })
	restoreDisks(restored)
	s.endPartitions(heartbeats)
}

// runCorruptionBeforeLogDrop exceeds the loss budget. Five shards fail after the logs have become obsolete.
func runCorruptionBeforeLogDrop(s *simulation) {
	drops := s.dropMessages(masterAddresses, allAddresses, dropTraffic)
	s.attemptOperation(protocol.OperationSeal)
	s.dropMessages(allAddresses, allAddresses, transferTraffic)
	s.corruptAndScrubShards(minority | 1<<9)
	s.driver.sleep(time.Second)
	s.endPartitions(drops)
	s.driver.sleep(taskDuration)
}

// runThreeMembersDown leaves so few members, of a sealed volume for some seeds, that a repair has no grace period.
func runThreeMembersDown(s *simulation) {
	s.masters.config.RepairDelay = time.Hour
	if s.drawBool(0.5) {
		s.sealVolume()
	}
	s.isolateAddresses(selectAddresses(11, staleAddress), allTraffic)
	s.driver.sleep(taskDuration)
	s.requireProgress("no member is replaced", func() bool { return !s.masters.getPlacement().HasMember(s.hosts[11].id) })
}
