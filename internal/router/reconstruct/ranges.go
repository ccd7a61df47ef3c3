package reconstruct

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// Range is the reply of a source that has no tombstone for the needle.
type Range struct {
	ShardIndex int
	// MemberEpoch is zero unless the source is a member that has caught up.
	MemberEpoch clustermap.Epoch
	Bytes       []byte
}

// SelectRanges returns the largest subset of received, by shard, that may be decoded together.
// hasLease is Request.HasLease.
func SelectRanges(received []Range, hasLease bool) (selected [clustermap.ShardCount][]byte, selectedCount int) {
	if hasLease {
		return filterRanges(received, func(clustermap.Epoch) bool { return true })
	}
	var previous clustermap.Epoch
	for _, candidate := range received {
		if candidate.MemberEpoch == (clustermap.Epoch{}) || candidate.MemberEpoch == previous {
			continue
		}
		previous = candidate.MemberEpoch
		if ranges, count := filterRanges(received, func(epoch clustermap.Epoch) bool { return epoch == candidate.MemberEpoch }); count > selectedCount {
			selected, selectedCount = ranges, count
		}
	}
	return selected, selectedCount
}

// filterRanges returns the ranges whose epoch is accepted, one per shard, and their number.
func filterRanges(received []Range, isAccepted func(clustermap.Epoch) bool) (ranges [clustermap.ShardCount][]byte, count int) {
	for _, candidate := range received {
		if ranges[candidate.ShardIndex] == nil && isAccepted(candidate.MemberEpoch) {
			ranges[candidate.ShardIndex] = candidate.Bytes
			count++
		}
	}
	return ranges, count
}
