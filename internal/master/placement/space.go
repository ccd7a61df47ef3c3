package placement

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// A new volume takes at most this part of a member's headroom, which leaves room for the rest of the pool.
	replicaHeadroomDivisor = 3
	memberHeadroomDivisor  = 5
	// A new volume may be halved down to the lower of these parts of the configured size and of the
	// largest server. Smaller ones would multiply the volumes of a full cluster for little space.
	minSizeDivisor         = 16
	minSizeCapacityDivisor = 256
	// journalReserveDivisor keeps a part of a log directory free for the growth of the journals.
	journalReserveDivisor = 20
)

// VolumeUsage is the size of an existing volume.
type VolumeUsage struct {
	Placement   *clustermap.Placement
	NeedleBytes int64
}

// getFinalSize returns the size that the volume may grow to.
func (v VolumeUsage) getFinalSize() int64 {
	if v.Placement.State == clustermap.Writable || v.Placement.IsAwaitingImport() {
		return max(v.NeedleBytes, v.Placement.SizeLimit)
	}
	return v.NeedleBytes
}

// estimateShardSize adds a tenth for the index, the checksums and uneven data shards.
func estimateShardSize(volumeSize int64) int64 {
	size := volumeSize / clustermap.DataShardCount
	return size + size/10
}

// PlanSpace sets the headroom of each server: the free space that new volumes may take. It excludes what the
// unsealed volumes will write, and the reserves for compactions and for the repair of the fullest server.
// Call it before ChooseVolume.
func (p *Policy) PlanSpace(volumes []VolumeUsage) {
	var largestSize, maxStoredBytes, totalCapacity, maxCapacity, liveCount int64
	for _, volume := range volumes {
		largestSize = max(largestSize, volume.getFinalSize())
	}
	for _, candidate := range p.candidates {
		if candidate.IsLive {
			liveCount++
			totalCapacity += candidate.CapacityBytes
			maxCapacity, maxStoredBytes = max(maxCapacity, candidate.CapacityBytes), max(maxStoredBytes, candidate.StoredBytes)
		}
	}
	var repairFraction float64
	// A lost server's shards can go only to servers outside their volumes.
	if liveCount > clustermap.ShardCount {
		repairFraction = float64(maxStoredBytes) / float64(max(totalCapacity-maxCapacity, 1))
	}
	for _, candidate := range p.candidates {
		// Each directory may end with less than a shard free, and a compaction needs a whole one.
		compactionBytes := int64(candidate.DirectoryCount+1) * estimateShardSize(largestSize)
		candidate.spareBytes = candidate.FreeBytes - MinFreeBytes - compactionBytes
		candidate.headroom = candidate.spareBytes - int64(repairFraction*float64(candidate.CapacityBytes))
		candidate.logHeadroom = candidate.LogDirectory.FreeBytes - MinFreeBytes - candidate.LogDirectory.CapacityBytes/journalReserveDivisor
	}
	for _, volume := range volumes {
		p.reserveSpace(volume)
	}
	p.maxCapacity = maxCapacity
}

// reserveSpace subtracts what an unsealed volume has yet to write.
func (p *Policy) reserveSpace(volume VolumeUsage) {
	if volume.Placement.State > clustermap.Sealing {
		return
	}
	finalSize := volume.getFinalSize()
	for _, id := range volume.Placement.Members {
		if member := p.byID[id]; member != nil {
			if member.headroom -= estimateShardSize(finalSize); volume.Placement.HasReplica(id) {
				*member.getLogHeadroom() -= finalSize - volume.NeedleBytes
			}
		}
	}
}

// getLogHeadroom returns the field that the logs of c draw on.
func (c *Candidate) getLogHeadroom() *int64 {
	if c.LogDirectory.IsLog {
		return &c.logHeadroom
	}
	return &c.headroom
}

// hasRoomForLog also needs room for a shard, because a replica is a member.
func (c *Candidate) hasRoomForLog(volumeSize int64) bool {
	return c.hasRoomForShard(volumeSize) && *c.getLogHeadroom()/replicaHeadroomDivisor >= volumeSize
}

func (c *Candidate) hasRoomForShard(volumeSize int64) bool {
	return c.IsLive && c.headroom/memberHeadroomDivisor >= estimateShardSize(volumeSize)
}

func (p *Policy) getMinVolumeSize(maxSize int64) int64 {
	return max(min(maxSize/minSizeDivisor, p.maxCapacity/minSizeCapacityDivisor), 1)
}
