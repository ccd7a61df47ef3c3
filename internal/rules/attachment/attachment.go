// Package attachment decides when two sites depend on each other for deletes, and when each may serve reads. Both sites
// follow the same rules. It uses no I/O and no clock. See journal/sites.md.
package attachment

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// GetNext returns the number that a site announces to attach. It is own if it has done so already.
func GetNext(own, peer clustermap.Attachment) clustermap.Attachment {
	return max(own, peer) | 1
}

// ShouldFollow reports whether the peer has announced an attachment that this site must announce too.
func ShouldFollow(own, peer clustermap.Attachment) bool { return peer.IsAttached() && peer > own }

// GetDetached returns the number that a site announces and issues to detach.
func GetDetached(own clustermap.Attachment) clustermap.Attachment { return own + own%2 }

// Apply gives the next epoch of a volume the number that its cluster has issued. A detach declares that the peer has
// acknowledged no delete that this site lacks.
func Apply(next *clustermap.Placement, issued clustermap.Attachment) {
	switch {
	case !issued.IsAttached():
		next.MergedAttachment = issued
	case next.Attachment.IsAttached():
		// The peer may have detached from that number, even if this copy had not completed its merge.
		next.MergedAttachment = next.Attachment
	}
	next.Attachment = issued
}

// NeedsMerge reports whether the volume has yet to import the tombstones of the peer's copy.
func NeedsMerge(placement *clustermap.Placement) bool {
	return placement.MergedAttachment != placement.Attachment
}

// MayLackDeletes reports whether a site that has announced own knows that the peer may have acknowledged deletes without the volume.
func MayLackDeletes(placement *clustermap.Placement, own clustermap.Attachment) bool {
	isEarlier := func(number clustermap.Attachment) bool { return number.IsAttached() && number != own }
	return isEarlier(placement.Attachment) || isEarlier(placement.MergedAttachment)
}

// IsUnmergedRestore reports whether the copy is from a backup, and has never had the tombstones of a peer. A mirror starts merged.
func IsUnmergedRestore(placement *clustermap.Placement) bool {
	return placement.Origin != 0 && placement.MergedAttachment == 0
}

// IsConfirmed reports whether the peer has not detached from the placement's attachment, as far as a process knows.
// peer is the highest number that the process has learned since its start, from the peer's leader or from a local process.
func IsConfirmed(placement *clustermap.Placement, peer clustermap.Attachment) bool {
	return !placement.Attachment.IsAttached() || placement.Attachment == peer
}

// AllowsReads must hold before and after the barrier of a read.
func AllowsReads(placement *clustermap.Placement, peer clustermap.Attachment) bool {
	return IsConfirmed(placement, peer) && !MayLackDeletes(placement, placement.Attachment)
}

// SetVolumeIDBit returns id with a low bit that differs at the two sites, so that they never create the same volume.
func SetVolumeIDBit(id clustermap.VolumeID, own, peer clustermap.ClusterID) clustermap.VolumeID {
	if own < peer {
		return id | 1
	}
	return id &^ 1
}
