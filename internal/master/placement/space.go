package placement

import (
	"slices"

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
		candidate.logHeadroom = candidate.LogDirectory.GetLogSpace() - MinFreeBytes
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
				member.reserveLogSpace(finalSize - volume.NeedleBytes)
			}
		}
	}
}

// reserveLogSpace follows the server, which puts a log on a data disk if the log directory lacks the room.
func (c *Candidate) reserveLogSpace(size int64) {
	if c.LogDirectory.IsLog && c.logHeadroom >= size {
		c.logHeadroom -= size
	} else {
		c.headroom -= size
	}
}

// hasRoomForLog also needs room for a shard, because a replica is a member. Beside a log directory, the data disks
// count only with allowsDataDisks, because they make the uploads slower.
func (c *Candidate) hasRoomForLog(volumeSize int64, allowsDataDisks bool) bool {
	headroom := c.logHeadroom
	if allowsDataDisks || !c.LogDirectory.IsLog {
		headroom = max(headroom, c.headroom)
	}
	return c.hasRoomForShard(volumeSize) && headroom/replicaHeadroomDivisor >= volumeSize
}

func (c *Candidate) hasRoomForShard(volumeSize int64) bool {
	return c.IsLive && c.headroom/memberHeadroomDivisor >= estimateShardSize(volumeSize)
}

func (p *Policy) getMinVolumeSize(maxSize int64) int64 {
	return max(min(maxSize/minSizeDivisor, p.maxCapacity/minSizeCapacityDivisor), 1)
}

// GetUsableSpace returns the parts of the headroom and of the capacity that volumes can fill. Call PlanSpace first.
func (p *Policy) GetUsableSpace() (headroomBytes, capacityBytes int64) {
	var headrooms, capacities []int64
	for _, candidate := range p.candidates {
		if candidate.IsLive {
			headrooms, capacities = append(headrooms, max(candidate.headroom, 0)), append(capacities, candidate.CapacityBytes)
		}
	}
	return sumUsableBytes(headrooms), sumUsableBytes(capacities)
}

// sumUsableBytes sorts sizes. A server takes one shard of each volume, so it can fill at most a 14th of the result.
func sumUsableBytes(sizes []int64) (total int64) {
	slices.Sort(sizes)
	for _, size := range sizes {
		total += size
	}
	shardCount := min(len(sizes), clustermap.ShardCount)
	for remainingCount := int64(shardCount); remainingCount > 0; remainingCount-- {
		largest := sizes[len(sizes)-1]
		if largest <= total/remainingCount {
			return total / remainingCount * int64(shardCount)
		}
		sizes, total = sizes[:len(sizes)-1], total-largest
	}
	return 0
}
