package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// clockCorrectionDelay is the time after a frozen pause at which the wall clock is set again.
const clockCorrectionDelay = 3 * time.Second

// pauseProcess stops p for duration. If freezesClocks is set, its clocks stop too, as in a paused virtual machine.
func (p *process) pauseProcess(duration time.Duration, freezesClocks bool) {
	if p.isPaused() {
		return
	}
	p.logEvent("address %d: paused for %s, frozen clocks %t", p.machine.address, duration, freezesClocks)
	p.resumeTime = p.now + duration
	if freezesClocks {
		p.frozenDuration += duration
		p.machine.wallClockError -= duration
		p.driver.schedule(duration+clockCorrectionDelay, func() { p.machine.wallClockError = 0 })
	}
	// The promises are checked after this event, which precedes the ones that the pause delays.
	p.schedule(duration, func() {})
}

// stallPlacementWrites keeps group at its epochs for duration, while it answers polls. A delete or a
// listing still delivers its placement.
func (s *simulation) stallPlacementWrites(group addressSet, duration time.Duration) {
	orders := s.bufferMessages(masterAddresses, group, orderTraffic|dropTraffic)
	s.driver.schedule(duration, func() { s.endPartitions(orders) })
	for _, h := range s.listHosts(group) {
		h.placementStallEnd = max(h.placementStallEnd, s.now+duration)
	}
}

// replaceDisk restarts h with contents.
func (s *simulation) replaceDisk(h *host, contents disk, downtime time.Duration) {
	s.recordLoss(h)
	h.disk = contents
	s.logEvent("%s: disk now has tombstones %s, log %s, %d shards", h, contents.listTombstones(), contents.logPhotos, len(contents.shards))
	s.restartServer(h, downtime)
	s.markBranch("data lost", h)
}

// wipeHost replaces the server of h by a new, empty one.
func (s *simulation) wipeHost(h *host, downtime time.Duration) {
	if s.twin != nil && s.twin.id == h.id {
		s.stopTwin()
	}
	s.replaceDisk(h, disk{}, downtime)
	h.id, h.snapshots, h.hasJoinedCluster = h.id+serverIDStride, []disk{{}}, false
}

// truncateJournal returns d with a journal that has detectably lost all but entryCount tombstones.
func (d disk) truncateJournal(entryCount int) disk {
	if d.journal.Condition != tombstone.Dropped {
		contents := tombstone.Contents{State: tombstone.State{Placement: d.journal.Placement, Condition: tombstone.Damaged}}
		contents.Apply(tombstone.Update{Tombstones: d.journal.Log.Entries[:entryCount]})
		d.journal = contents.State
	}
	return d
}

// corruptShard damages the file at index in h.disk.shards, without the knowledge of its server.
func (s *simulation) corruptShard(h *host, index int) {
	s.recordLoss(h)
	h.disk.shards = slices.Clone(h.disk.shards)
	h.disk.shards[index].isCorrupt = true
	s.markBranch("shard corrupted", h)
}

// corruptAndScrubShards damages the newest shard on each host of group, and lets its server find the damage.
func (s *simulation) corruptAndScrubShards(group addressSet) {
	for _, h := range s.listHosts(group) {
		s.corruptShard(h, len(h.disk.shards)-1)
		h.server.readShards(func(shardFile) bool { return true })
	}
}
