package simulation

import (
	"math/bits"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const (
	wrongRoundCount = 12
	// maxWrongRoundGap lets the verifications of successive placements overlap.
	maxWrongRoundGap = 20 * time.Millisecond
)

// runWrongMaster stops the leader with obsolete files on the disks. It then sends wrong, well-formed placements, and
// orders to drop any file under them. A wrong placement may make the volume unavailable, so the run ends there.
func runWrongMaster(s *simulation) {
	drops := s.dropMessages(masterAddresses, allAddresses, dropTraffic)
	s.prepareObsoleteFiles()
	s.masters.leader.isStopped = true
	s.endPartitions(drops)
	placement, sender := s.masters.getPlacement(), s.newProcess(s.newMachine(masterAddress))
	// The checks of the other promises assume that the placements are right.
	s.history.hasWrongPlacements, s.ignoresInvariants = true, true
	isStored := s.listStoredPhotos()
	for range wrongRoundCount {
		placement = s.drawWrongPlacement(placement)
		sibling := s.drawWrongPlacement(placement)
		sibling.Epoch = placement.Epoch
		hasSibling := s.drawBool(0.4)
		for _, h := range s.hosts {
			order := s.drawDropOrder(h, placement)
			if hasSibling && s.drawBool(0.5) {
				order.Route = buildRoute(sibling)
			}
			sendDropOrder(sender, h, order)
		}
		s.driver.sleep(s.drawDuration(minLatency, maxWrongRoundGap))
	}
	s.driver.sleep(2 * evidenceMethod.timeout)
	if erased := isStored & s.history.listLivePhotos() &^ s.listStoredPhotos(); erased != 0 {
		s.reportViolation(LostUpload, "a wrong master has erased photos %s", erased)
	}
	s.markBranch("wrong master erased no photo", nil)
	s.isFinished = true
}

func sendDropOrder(sender *process, h *host, order *protocol.DropOrder) {
	startCall(sender, h.id, dropMethod, func(target *server, _ replyFunc[struct{}]) { target.startDrop(order) }, func(struct{}, error) {})
}

// runCrossedDropOrders tells each of two servers that the other one keeps shard 0.
func runCrossedDropOrders(s *simulation) {
	s.sealVolume()
	s.masters.leader.isStopped = true
	s.dropMessages(allAddresses, allAddresses, syncTraffic)
	member, other, sender := s.hosts[0], s.hosts[targetAddress], s.newProcess(s.newMachine(masterAddress))
	other.server.writeShard(member.disk.shards[0].manifest, 0)
	moved := *s.masters.getPlacement()
	moved.Epoch.Counter++
	moved.Members[0] = other.id
	sendDropOrder(sender, other, s.drawDropOrder(other, s.masters.getPlacement()))
	sendDropOrder(sender, member, s.drawDropOrder(member, &moved))
	if s.driver.sleep(2 * evidenceMethod.timeout); len(member.disk.shards)+len(other.disk.shards) == 0 {
		s.reportViolation(LostUpload, "both copies of shard 0 are erased")
	}
	s.isFinished = true
}

// prepareObsoleteFiles leaves logs, up to two generations, copies of shards, and sometimes a generation that lacks photos.
func (s *simulation) prepareObsoleteFiles() {
	if s.drawBool(0.1) {
		return
	}
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	s.waitUntil(func() bool { return len(s.masters.getPlacement().Replicas) == 0 })
	s.deleteAndWait(1)
	for _, h := range s.listHosts(selectAddresses(0, clustermap.ReplicaCount-1)) {
		if s.drawBool(0.8) {
			h.server.eraseFiles(&protocol.DropOrder{Order: protocol.Order{Incarnation: h.disk.fence}, Replica: true})
		}
	}
	// An abandoned encode of a log that had not caught up, or the generation of another volume with the same ID.
	partial := manifest{generation: drawID[clustermap.Generation](s), photos: s.history.uploaded & photoSet(s.random.Uint64()), isIncomplete: true}
	if s.drawBool(0.5) {
		partial.photos, partial.isIncomplete = newPhotoSet(maxPhotoCount-1), false
	}
	partialShardCount := drawElement(s, 0, clustermap.ShardCount)
	if s.drawBool(0.2) {
		// An abandoned encode of every photo, which has installed too few shards.
		partial.photos, partial.isIncomplete, partialShardCount = s.history.uploaded, false, clustermap.DataShardCount-1
	}
	for slot, h := range s.listHosts(selectAddresses(0, clustermap.ShardCount-1)) {
		// A second copy of each shard is on the next host.
		s.hosts[slot+1].server.writeShard(h.disk.shards[0].manifest, slot)
		if slot < partialShardCount {
			h.server.writeShard(partial, slot)
		}
	}
}

// drawWrongPlacement returns a successor of previous in which any field may be wrong.
func (s *simulation) drawWrongPlacement(previous *clustermap.Placement) *clustermap.Placement {
	next := *previous
	next.Epoch.Counter++
	next.State, next.Replicas, next.MoveTarget, next.MoveSlot = clustermap.Sealed, nil, 0, 0
	if shards := s.hosts[0].disk.shards; len(shards) > 0 {
		next.Generation = drawElement(s, shards...).generation
	}
	// A shift by one selects the second copies.
	shift := drawElement(s, 0, 0, 1, 1, s.random.IntN(hostCount))
	for slot := range next.Members {
		next.Members[slot] = s.hosts[(slot+shift)%hostCount].id
		if s.drawBool(0.05) {
			next.Members[slot] = drawElement(s, s.hosts[:]...).id
		}
	}
	switch s.random.IntN(10) {
	case 0:
		next.State = clustermap.State(s.random.IntN(int(clustermap.Retired) + 1))
	case 1:
		next.State = clustermap.Retired
	case 2:
		next.Generation = drawElement(s, 0, drawID[clustermap.Generation](s))
	case 3:
		next.MoveTarget, next.MoveSlot = drawElement(s, s.hosts[:]...).id, uint8(s.random.IntN(clustermap.ShardCount))
	}
	return &next
}

// drawDropOrder usually spares the files that placement needs on h, because h refuses such an order by itself.
func (s *simulation) drawDropOrder(h *host, placement *clustermap.Placement) *protocol.DropOrder {
	slot, isMember := placement.FindSlot(h.id)
	isMember = isMember && s.drawBool(0.9)
	order := &protocol.DropOrder{
		Order:   protocol.Order{Incarnation: placement.Epoch.Incarnation, Route: buildRoute(placement)},
		Replica: placement.State >= clustermap.Sealed, Journal: !isMember, DiscardsOmitted: s.drawBool(0.3),
	}
	for _, file := range h.disk.shards {
		if !isMember || file.generation != placement.Generation || file.shardIndex != slot {
			order.Shards = append(order.Shards, file.getName())
		}
	}
	return order
}

// listStoredPhotos returns the photos that are in a log, or in a generation that has all of its shards.
func (s *simulation) listStoredPhotos() (photos photoSet) {
	shards := map[manifest]uint16{}
	for _, h := range s.hosts {
		photos |= h.disk.logPhotos
		for _, file := range h.disk.shards {
			if shards[file.manifest] |= 1 << file.shardIndex; bits.OnesCount16(shards[file.manifest]) == clustermap.ShardCount {
				photos |= file.photos
			}
		}
	}
	return photos
}

// runRetirementWithoutRecord commits a retirement of which no operator tells the servers.
func runRetirementWithoutRecord(s *simulation) {
	s.sealVolume()
	s.history.mayBeLost = ^photoSet(0)
	s.isolateAddresses(selectAddresses(0, 4), allTraffic)
	s.requireProgress("the volume is not retired", func() bool { return s.requestRetirement(true) })
	s.healNetwork()
	s.driver.sleep(2 * taskDuration)
	if slices.ContainsFunc(s.listHosts(selectAddresses(0, clustermap.ShardCount-1)), func(h *host) bool { return len(h.disk.shards) == 0 }) {
		s.reportViolation(LostUpload, "a shard is dropped that no operator has given up")
	}
}

// runDelayedLogDrop delivers an order for a log after its server has returned on a disk with a further photo.
func runDelayedLogDrop(s *simulation) {
	replica := s.hosts[1]
	orders := s.bufferMessages(masterAddresses, 1<<replica.address, dropTraffic)
	s.requestOperation(lifecycle.Intent{Kind: protocol.OperationSeal})
	s.waitUntil(func() bool { return len(orders.buffered) > 0 })
	s.masters.leader.pauseProcess(2*taskDuration, false)
	unindexed, returned := newPhotoSet(maxPhotoCount-1), replica.disk
	returned.logPhotos |= unindexed
	s.replaceDisk(replica, returned, 0)
	s.driver.sleep(time.Second)
	s.endPartitions(orders)
	if s.driver.sleep(taskDuration); s.listStoredPhotos()&unindexed == 0 {
		s.reportViolation(LostUpload, "a delayed order has erased photos %s, which the index lacks", unindexed)
	}
}
