// Package photoid defines the photo ID, which names a photo's volume, shard and content checksum.
package photoid

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"log/slog"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	// BinarySize is the length of an encoded ID in bytes.
	BinarySize = 20
	// TextSize is the length of an ID in base32 characters.
	TextSize = 32
	// MaxSequence is the highest sequence number of a key.
	MaxSequence = 1<<sequenceBits - 1

	sequenceBits       = 28
	cborByteStringType = 0x40
)

var encoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Key holds a data shard index in its top 4 bits and a sequence number in the rest.
type Key uint32

// NewKey returns the key of a sequence number, at most MaxSequence, in a data shard.
func NewKey(shardIndex int, sequence uint32) Key {
	return Key(shardIndex)<<sequenceBits | Key(sequence)
}

// ShardIndex returns the index of the data shard that holds the needle.
func (k Key) ShardIndex() int { return int(k >> sequenceBits) }

// Sequence returns the sequence number.
func (k Key) Sequence() uint32 { return uint32(k & MaxSequence) }

// ID identifies a photo. Knowing it authorizes a read, so logs and errors use Redacted.
type ID struct {
	Volume clustermap.VolumeID
	// Key is not unique by itself: a primary with an old disk may assign a key twice.
	Key    Key
	Cookie uint64
	// Checksum is the CRC-32C of the content.
	Checksum uint32
}

// NewCookie returns an unguessable cookie.
func NewCookie() uint64 {
	var cookie [8]byte
	_, _ = rand.Read(cookie[:]) // crypto/rand.Read never returns an error.
	return binary.BigEndian.Uint64(cookie[:])
}

// Parse decodes the text form of an ID. It ignores letter case and surrounding white space.
func Parse(text string) (ID, error) {
	text = strings.TrimSpace(text)
	if len(text) != TextSize {
		return ID{}, errcode.InvalidArgument.Errorf("photo ID has %d characters, expected %d", len(text), TextSize)
	}
	encoded, err := encoding.DecodeString(strings.ToLower(text))
	if err != nil || len(encoded) != BinarySize {
		return ID{}, errcode.InvalidArgument.Errorf("photo ID has a character other than a-z and 2-7")
	}
	var id ID
	err = id.UnmarshalBinary(encoded)
	return id, err
}

// Compare orders the IDs of one volume by key, cookie and checksum.
func Compare(a, b ID) int {
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Cookie, b.Cookie), cmp.Compare(a.Checksum, b.Checksum))
}

// Append appends the BinarySize bytes of id to destination.
func (id ID) Append(destination []byte) []byte {
	destination = binary.BigEndian.AppendUint32(destination, uint32(id.Volume))
	destination = binary.BigEndian.AppendUint32(destination, uint32(id.Key))
	destination = binary.BigEndian.AppendUint64(destination, id.Cookie)
	return binary.BigEndian.AppendUint32(destination, id.Checksum)
}

// MarshalBinary returns the BinarySize bytes of id.
func (id ID) MarshalBinary() ([]byte, error) { return id.Append(make([]byte, 0, BinarySize)), nil }

// UnmarshalBinary decodes exactly BinarySize bytes.
func (id *ID) UnmarshalBinary(encoded []byte) error {
	if len(encoded) != BinarySize {
		return errcode.InvalidArgument.Errorf("photo ID has %d bytes, expected %d", len(encoded), BinarySize)
	}
	key := Key(binary.BigEndian.Uint32(encoded[4:]))
	if key.ShardIndex() >= clustermap.DataShardCount {
		return errcode.InvalidArgument.Errorf("photo ID names shard %d, which is not a data shard", key.ShardIndex())
	}
	*id = ID{
		Volume:   clustermap.VolumeID(binary.BigEndian.Uint32(encoded)),
		Key:      key,
		Cookie:   binary.BigEndian.Uint64(encoded[8:]),
		Checksum: binary.BigEndian.Uint32(encoded[16:]),
	}
	return nil
}

// UnmarshalCBOR decodes the byte string of MarshalBinary. Without it, the CBOR library would also decode a
// map into the fields of id, and skip the check of the shard index.
func (id *ID) UnmarshalCBOR(encoded []byte) error {
	contents, isByteString := bytes.CutPrefix(encoded, []byte{cborByteStringType | BinarySize})
	if !isByteString {
		return errcode.InvalidArgument.Errorf("photo ID is not a CBOR byte string of %d bytes", BinarySize)
	}
	return id.UnmarshalBinary(contents)
}

// String returns the text form of id, cookie included.
func (id ID) String() string { return encoding.EncodeToString(id.Append(make([]byte, 0, BinarySize))) }

// Redacted returns the volume and key of id, which do not authorize a read.
func (id ID) Redacted() string { return fmt.Sprintf("%s/%08x", id.Volume, uint32(id.Key)) }

// LogValue keeps the cookie out of structured logs.
func (id ID) LogValue() slog.Value { return slog.StringValue(id.Redacted()) }
