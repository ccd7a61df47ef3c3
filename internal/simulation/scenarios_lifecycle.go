package simulation

import (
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

// corruptAndScrubShards damages the newest shard on each host of group, and lets its server find the damage.
func (s *simulation) corruptAndScrubShards(group addressSet) {
	for _, h := range s.listHosts(group) {
		s.corruptShard(h, len(h.disk.shards)-1)
		h.server.readShards(func(shardFile) bool { return true })
	}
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

// omitPhoto corrupts the parity while the host at address is down, until a generation omits the photo with that key.
func (s *simulation) omitPhoto(address int) {
	generation := s.masters.getPlacement().Generation
	s.isolateAddresses(1<<address, allTraffic)
	s.corruptAndScrubShards(minority)
	s.driver.sleep(taskDuration)
	s.requireProgress("the decodable photos have no parity", func() bool { return s.masters.getPlacement().Generation != generation })
}

// runUndecodablePhoto leaves a photo only in a retained generation, until a former member returns.
func runUndecodablePhoto(s *simulation) {
	s.sealVolume()
	s.omitPhoto(3)
}

// runAcknowledgedLoss discards an omitted photo. For some seeds, another becomes undecodable during that operation.
func runAcknowledgedLoss(s *simulation) {
	runUndecodablePhoto(s)
	s.history.mayBeLost = newPhotoSet(3)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationAcknowledge})
	if s.drawBool(0.5) {
		s.omitPhoto(4)
	} else {
		s.requireProgress("the retained generation is not dropped", func() bool { return len(s.hosts[0].disk.shards) == 1 })
	}
}

// runRetainedGenerationUnderRandomFaults lets the member of runUndecodablePhoto return during the workload.
func runRetainedGenerationUnderRandomFaults(s *simulation) {
	runUndecodablePhoto(s)
	s.driver.schedule(s.drawDuration(time.Second, swarmDuration), s.healNetwork)
	injectRandomFaults(s)
}

// runUnreadableCompaction makes a new generation undecodable before the old one is dropped.
func runUnreadableCompaction(s *simulation) {
	s.sealVolume()
	s.deleteAndWait(1)
	drops := s.dropMessages(masterAddresses, allAddresses, dropTraffic)
	s.attemptOperation(protocol.OperationCompact)
	s.disconnectMembers(1 << 3)
	s.corruptAndScrubShards(minority)
	s.driver.sleep(time.Second)
	s.endPartitions(drops)
	s.driver.sleep(taskDuration)
	if len(s.hosts[0].disk.shards) < 2 {
		s.reportBrokenInvariant("the only generation that the live servers can decode was dropped")
	}
}
