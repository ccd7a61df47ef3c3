// Package tombstone stores the deletion journal of each volume: its tombstones and its committed placement.
package tombstone

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const (
	// EncodedSize is the length of a tombstone in bytes, on disk and on the wire.
	EncodedSize = 16
	// identitySize is the length of the key and the cookie, which start the encoding.
	identitySize = 12
	// cancellationShardIndex is in the key of a cancellation, and of no needle.
	cancellationShardIndex = 15
	// unverifiedShardIndex is in the key of the tombstone of an unverified ID, and of no needle.
	unverifiedShardIndex = 14
	// absentShardIndex is in the key of the tombstone of an absent ID, and of no needle.
	absentShardIndex = 13

	// UnknownRecordSize is the record size of an ID that no index or log has confirmed. No needle is that small.
	// It is not zero, so that the tombstone starts a compaction if a concurrent encode recovers its needle.
	UnknownRecordSize = 1
)

// Tombstone marks a needle as deleted. Key and Cookie identify it.
type Tombstone struct {
	Cookie     uint64
	Key        photoid.Key
	RecordSize uint32
}

// New returns the tombstone of the needle of id. With UnknownRecordSize it matches only the whole ID, because
// a real needle may have the same key and cookie, and another checksum.
func New(id photoid.ID, recordSize uint32) Tombstone {
	if recordSize == UnknownRecordSize {
		return newForWholeID(id, unverifiedShardIndex, recordSize)
	}
	return Tombstone{Key: id.Key, Cookie: id.Cookie, RecordSize: recordSize}
}

// NewAbsent returns the tombstone of an ID that a complete index or log lacks. It keeps a late log from restoring that
// photo. Its size is zero, so it is no garbage. It has its own shard index because earlier versions, which ignore it,
// would repeat an unverified tombstone of size zero as one that matches any checksum.
func NewAbsent(id photoid.ID) Tombstone { return newForWholeID(id, absentShardIndex, 0) }

func newForWholeID(id photoid.ID, shardIndex int, recordSize uint32) Tombstone {
	var encoded [photoid.BinarySize]byte
	return Tombstone{Key: photoid.NewKey(shardIndex, id.Key.Sequence()), Cookie: xxhash.Sum64(id.Append(encoded[:0])), RecordSize: recordSize}
}

// NewCancellation returns the tombstone of an abandoned upload attempt. It ignores id.Key, which the
// uploader never learned, and holds 28 bits of id.Checksum instead.
func NewCancellation(id photoid.ID, recordSize uint32) Tombstone {
	return Tombstone{Key: photoid.NewKey(cancellationShardIndex, id.Checksum&photoid.MaxSequence), Cookie: id.Cookie, RecordSize: recordSize}
}

// NewSealMark returns the tombstone that stops the uploads of its volume. It matches no needle.
func NewSealMark() Tombstone { return Tombstone{Key: photoid.NewKey(unverifiedShardIndex, 0)} }

// IsCancellation reports whether t is a result of NewCancellation.
func (t Tombstone) IsCancellation() bool { return t.Key.ShardIndex() == cancellationShardIndex }

// IsAbsent reports whether t is a result of NewAbsent.
func (t Tombstone) IsAbsent() bool { return t.Key.ShardIndex() == absentShardIndex }

func (t Tombstone) appendEncoding(destination []byte) []byte {
	destination = binary.BigEndian.AppendUint32(destination, uint32(t.Key))
	destination = binary.BigEndian.AppendUint64(destination, t.Cookie)
	return binary.BigEndian.AppendUint32(destination, t.RecordSize)
}

func decodeTombstone(encoded []byte) Tombstone {
	return Tombstone{
		Key:        photoid.Key(binary.BigEndian.Uint32(encoded)),
		Cookie:     binary.BigEndian.Uint64(encoded[4:]),
		RecordSize: binary.BigEndian.Uint32(encoded[identitySize:]),
	}
}

// computeHash hashes the first identitySize bytes of the encoding. It stores them in the words in which the hash loads
// them, because a load that spans two recent stores stalls the processor.
func (t Tombstone) computeHash() uint64 {
	var identity [identitySize]byte
	binary.BigEndian.PutUint64(identity[:], uint64(t.Key)<<32|t.Cookie>>32)
	binary.BigEndian.PutUint32(identity[8:], uint32(t.Cookie))
	return xxhash.Sum64(identity[:])
}

// EncodeList concatenates the encodings of tombstones.
func EncodeList(tombstones []Tombstone) []byte {
	encoded := make([]byte, 0, len(tombstones)*EncodedSize)
	for _, tombstone := range tombstones {
		encoded = tombstone.appendEncoding(encoded)
	}
	return encoded
}

// DecodeList is the inverse of EncodeList.
func DecodeList(encoded []byte) ([]Tombstone, error) {
	if len(encoded)%EncodedSize != 0 {
		return nil, errcode.Corrupt.Errorf("tombstone list has %d bytes, expected a multiple of %d", len(encoded), EncodedSize)
	}
	tombstones := make([]Tombstone, 0, len(encoded)/EncodedSize)
	for entry := range slices.Chunk(encoded, EncodedSize) {
		tombstones = append(tombstones, decodeTombstone(entry))
	}
	return tombstones, nil
}
