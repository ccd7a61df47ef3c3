package protocol

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// MaxDigestPollVolumeCount is the number of bits of DigestReply.GrantedVolumes.
const MaxDigestPollVolumeCount = 64

// DigestPoll asks for grants that need no tombstone and no route. Answering it changes no state.
type DigestPoll struct {
	// Sender and SenderVersion are the ID and the version of SyncRequest.Sender.
	Sender        clustermap.ServerID
	SenderVersion uint64
	BootID        clustermap.BootID
	// Digest is that of a SyncRequest.
	Digest uint64
	// Volumes has at most MaxDigestPollVolumeCount elements. They are compared only if Digest differs.
	Volumes []VolumeDigest
}

// VolumeDigest covers the ID, the epoch and the tombstones of one volume.
type VolumeDigest struct {
	Volume clustermap.VolumeID
	Digest uint64
}

// DigestReply answers a DigestPoll. The poller sends a SyncRequest for each volume without a grant.
type DigestReply struct {
	// GrantsAll and Fence are those of a SyncResponse.
	GrantsAll bool
	Fence     uint64
	// GrantedVolumes has bit i set if the responder has caught up on Volumes[i], and has the same digest.
	GrantedVolumes uint64
}
