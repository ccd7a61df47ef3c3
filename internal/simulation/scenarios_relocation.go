package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// retainTenShards omits photo 3, whose decoding then needs every intact shard of the retained generation.
func (s *simulation) retainTenShards() (retained clustermap.Generation) {
	s.sealVolume()
	retained = s.masters.getPlacement().Generation
	s.isolateAddresses(1<<staleAddress, allTraffic)
	s.corruptAndScrubShards(minority&^(1<<staleAddress) | 1<<3)
	s.driver.sleep(taskDuration)
	s.requireProgress("no generation omits the photo", func() bool { return s.masters.getPlacement().Generation != retained })
	return retained
}

// relocateShard stands for a disk drain: it reads the file at index in s.disk.shards, and appends a copy with a higher install ID.
func (s *server) relocateShard(index int) {
	original := s.disk.shards[index]
	if len(s.readShards(func(file shardFile) bool { return file == original })) > 0 {
		original.installID += 1 + clustermap.InstallID(s.random.Uint32())
		s.installFile(original)
		s.markBranch("shard relocated", s.host)
	}
}

// orderGenerationDrop stands for a wrong master that names every file of generation on h.
func (s *simulation) orderGenerationDrop(sender *process, h *host, generation clustermap.Generation) {
	placement := s.masters.getPlacement()
	order := &protocol.DropOrder{Order: protocol.Order{Incarnation: placement.Epoch.Incarnation, Route: buildRoute(placement)}}
	for _, file := range h.disk.shards {
		if file.generation == generation {
			order.Shards = append(order.Shards, file.getName())
		}
	}
	sendDropOrder(sender, h, order)
}

// runRelocationsOfRetainedShards relocates shards of a generation that has no spare one. A copy may fail at any
// time before its original is erased.
func runRelocationsOfRetainedShards(s *simulation) {
	retained, sender := s.retainTenShards(), s.newProcess(s.newMachine(masterAddress))
	isRetained := func(file shardFile) bool { return file.generation == retained }
	for _, h := range s.listHosts(selectAddresses(4, 9)) {
		s.orderGenerationDrop(sender, h, retained)
		s.driver.sleep(settleDuration)
		index := slices.IndexFunc(h.disk.shards, isRetained)
		if index < 0 {
			return // checkUploads has reported the loss.
		}
		original := h.disk.shards[index]
		h.server.relocateShard(index)
		if s.drawBool(0.5) {
			s.orderGenerationDrop(sender, h, retained)
		}
		s.driver.sleep(s.drawDuration(minLatency, 2*settleDuration))
		switch fault := s.random.IntN(3); {
		case fault == 0 || !slices.Contains(h.disk.shards, original):
			s.requireProgress("the original is not dropped", func() bool { return !slices.Contains(h.disk.shards, original) })
		case fault == 1:
			s.corruptAndScrubShards(1 << h.address)
		default:
			s.corruptShard(h, len(h.disk.shards)-1)
			s.restartServer(h, 0)
		}
		s.driver.sleep(recoveryDelay)
		s.orderGenerationDrop(sender, h, retained)
		s.driver.sleep(settleDuration)
	}
}

// runRelocationsUnderRandomFaults relocates the files of every generation during the workload.
func runRelocationsUnderRandomFaults(s *simulation) {
	s.retainTenShards()
	s.driver.schedule(s.drawDuration(time.Second, swarmDuration), s.healNetwork)
	relocation := action{50 * time.Millisecond, time.Second, func(w *swarm, h *host) {
		if h.server != nil && len(h.disk.shards) > 0 {
			h.server.relocateShard(w.random.IntN(len(h.disk.shards)))
		}
	}}
	startSwarm(s, []action{relocation}, slices.Concat(delayFaults, lossFaults))
	s.driver.sleep(swarmDuration)
}
