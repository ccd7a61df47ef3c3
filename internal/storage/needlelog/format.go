package needlelog

import (
	"encoding/binary"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// A frame is: salt (8 bytes), synced offset (8), CRC-32C (4), needle record. See docs/formats/log.md.
const (
	// firstFrameOffset is fixed and in another block than the file header, so that the salt can be
	// read from the first frame if the header is damaged.
	firstFrameOffset = 4096

	saltSize            = 8
	frameChecksumOffset = saltSize + 8
	framePrefixSize     = frameChecksumOffset + checksum.Size
	maxFrameHeaderSize  = framePrefixSize + needle.MaxHeaderSize
)

var logFormat = fileheader.Format{Magic: "BELLNLOG", Version: 1}

// salt starts every frame of one log. It is random and never leaves the server, so photo content
// cannot imitate a frame.
type salt [saltSize]byte

// Identity names the volume that a log belongs to.
type Identity struct {
	Cluster clustermap.ClusterID `cbor:"1,keyasint"`
	Volume  clustermap.VolumeID  `cbor:"2,keyasint"`
}

type logHeader struct {
	Identity
	Salt salt `cbor:"3,keyasint"`
	// HasCheckpoint tells a checkpoint that was erased from one that was never written.
	HasCheckpoint bool `cbor:"4,keyasint,omitempty"`
}

// frameHeader is everything in a frame but the content.
type frameHeader struct {
	// offset is the position of the frame. It is not stored, but the checksum covers it.
	offset int64
	salt   salt
	// syncedOffset is the length of the prefix of the log that was durable when the frame was reserved.
	syncedOffset int64
	needle       needle.Header
}

func (f *frameHeader) size() int64 { return int64(framePrefixSize + f.needle.RecordSize()) }

func (f *frameHeader) endOffset() int64 { return f.offset + f.size() }

func (f *frameHeader) encode() []byte {
	encoded := append(make([]byte, 0, framePrefixSize+f.needle.Size()), f.salt[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(f.syncedOffset))
	encoded = binary.BigEndian.AppendUint32(encoded, computeFrameChecksum(f.offset, encoded))
	return f.needle.Append(encoded)
}

func parseFrameHeader(offset int64, encoded []byte) (frame frameHeader, isValid bool) {
	if len(encoded) < framePrefixSize ||
		computeFrameChecksum(offset, encoded[:frameChecksumOffset]) != binary.BigEndian.Uint32(encoded[frameChecksumOffset:]) {
		return frameHeader{}, false
	}
	header, err := needle.ParseHeader(encoded[framePrefixSize:])
	return frameHeader{
		offset:       offset,
		salt:         salt(encoded),
		syncedOffset: int64(binary.BigEndian.Uint64(encoded[saltSize:])),
		needle:       header,
	}, err == nil
}

func computeFrameChecksum(offset int64, fields []byte) uint32 {
	return checksum.Update(checksum.Compute(fields), binary.BigEndian.AppendUint64(nil, uint64(offset)))
}
