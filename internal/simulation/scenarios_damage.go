package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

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
	// The shard that returns with the discarded photo stays until the operator repeats the command.
	s.healNetwork()
	s.requireWithin(recoveryTimeout, func() string {
		if len(s.hosts[0].disk.shards) > 1 {
			return "a generation is still retained"
		}
		return ""
	})
	s.driver.sleep(taskDuration)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationAcknowledge})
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

// copyShardFiles stands for an operator who copies the shards of sources to h. They precede its own files.
func (s *simulation) copyShardFiles(sources addressSet, h *host) {
	for _, source := range s.listHosts(sources) {
		file := source.disk.shards[0]
		file.installID = drawID[clustermap.InstallID](s)
		h.disk.shards = slices.Concat([]shardFile{file}, h.disk.shards)
	}
	h.server.markReportChanged()
}

// runTenShardsOnOneMember deletes a photo without a member that could decode it alone.
func runTenShardsOnOneMember(s *simulation) {
	s.sealVolume()
	s.dropMessages(masterAddresses, staleMember, dropTraffic)
	s.copyShardFiles(selectAddresses(0, 9), s.hosts[staleAddress])
	runIsolatedMinority(s)
}

// runShardOutsideItsSlot offers the shard of a member that is down, long before its repair is due.
func runShardOutsideItsSlot(s *simulation) {
	s.masters.config.RepairDelay = time.Hour
	s.sealVolume()
	s.isolateAddresses(1<<3, allTraffic)
	s.driver.sleep(taskDuration)
	target := s.hosts[targetAddress]
	s.copyShardFiles(1<<3, target)
	s.requireProgress("the shard is not adopted", func() bool { return s.masters.getPlacement().Members[3] == target.id })
}

// runCorruptionBeforeDuplicateDrop exceeds the loss budget. A delayed order names the duplicate of a shard that has failed since.
func runCorruptionBeforeDuplicateDrop(s *simulation) {
	s.sealVolume()
	orders := s.bufferMessages(masterAddresses, 1<<3, dropTraffic)
	s.copyShardFiles(1<<3, s.hosts[3])
	s.waitUntil(func() bool { return len(orders.buffered) > 0 })
	s.corruptAndScrubShards(minority | 1<<3)
}
