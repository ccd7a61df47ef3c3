package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// MaxDigestPollVolumeCount is the maximum length of DigestPoll.Volumes.
const MaxDigestPollVolumeCount = 64

// AddressBookEntry is the ID of no volume. Its VolumeDigest has the digest of the responder's address book.
const AddressBookEntry clustermap.VolumeID = 0

// DigestPoll is a request for the digests of some volumes, or its reply. Answering it changes no state, and either
// message may be lost, repeated or reordered.
type DigestPoll struct {
	// Sender and SenderVersion name the boot that sends this message.
	Sender        clustermap.ServerID
	SenderVersion uint64
	// BootID, Sequence and SendTime are those of the poller, and the reply repeats them.
	BootID   clustermap.BootID
	Sequence uint64
	SendTime time.Duration
	Volumes  []VolumeDigest
}

// VolumeDigest describes one journal.
type VolumeDigest struct {
	Volume clustermap.VolumeID
	// Digest covers the ID, the epoch and the tombstones. It is zero in a request, and if the responder gives no grant.
	Digest uint64
}
