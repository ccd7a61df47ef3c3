package protocol

import "slices"

// HasRelocatedCopy reports whether the server has a verified file of the same shard with a higher install ID, as the
// move to another of its disks leaves. The file with the highest ID has none, so two files never replace each other.
func (r *VolumeReport) HasRelocatedCopy(original ShardCopy) bool {
	return slices.ContainsFunc(r.Shards, func(other ShardReport) bool {
		isSameShard := other.Generation == original.Generation && other.ShardIndex == original.ShardIndex
		return isSameShard && other.InstallID > original.InstallID && other.IsVerified && !other.IsCorrupt
	})
}
