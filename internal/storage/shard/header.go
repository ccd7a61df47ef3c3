// Package shard defines the file that holds one copy of a shard: a header, a body, and the checksum
// of each block of the body. The body is the shard's data followed by the volume's needle index.
// See docs/formats/shard.md.
package shard

import (
	"encoding/binary"
	"reflect"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
)

const (
	// BlockSize is the number of bytes that one checksum covers.
	BlockSize = IndexPageSize
	// ChunkSize is the length limit of one read or write in a sequential pass over a shard.
	ChunkSize = 1 << 20

	// maxDataSize keeps offset arithmetic from overflowing, and bounds the block bitmap of a Writer.
	maxDataSize = 1 << 40
)

var format = fileheader.Format{Magic: "BELLSHRD", Version: 1}

// Manifest describes one generation of a volume. It is identical in all 14 shards.
type Manifest struct {
	Cluster    clustermap.ClusterID  `cbor:"1,keyasint"`
	Volume     clustermap.VolumeID   `cbor:"2,keyasint"`
	Generation clustermap.Generation `cbor:"3,keyasint"`
	// NeedleBytes is the sum of the record sizes in each data shard.
	NeedleBytes [clustermap.DataShardCount]int64 `cbor:"4,keyasint"`
	Index       IndexSummary                     `cbor:"5,keyasint"`
	// ExcludedBytes is the sum of the record sizes of the tombstones that the encoder applied.
	ExcludedBytes int64 `cbor:"6,keyasint,omitempty"`
	// ExcludedCount is tombstone.Log.DeletedCount of those tombstones. A shard may have ExcludedBytes without it.
	ExcludedCount int64 `cbor:"10,keyasint,omitempty"`
	// IsIncomplete is set if the index may lack acknowledged needles.
	IsIncomplete bool `cbor:"7,keyasint,omitempty"`
	// RetainedGenerations lists, oldest first, the generations with undecodable needles that this one omits.
	RetainedGenerations []clustermap.Generation `cbor:"9,keyasint,omitempty"`
}

// LayOutNeedles assigns the offsets of entries, which must be sorted by photoid.Compare, sets
// NeedleBytes and Index, and returns the index pages.
func (m *Manifest) LayOutNeedles(entries []IndexEntry) (indexPages []byte) {
	clear(m.NeedleBytes[:])
	for index, entry := range entries {
		shardBytes := &m.NeedleBytes[entry.ID.Key.ShardIndex()]
		entries[index].Offset = *shardBytes
		*shardBytes += int64(entry.RecordSize)
	}
	m.Index, indexPages = EncodeIndex(entries)
	return indexPages
}

// GetDataSize returns the stored length of a shard's data in whole blocks, which is also the body
// offset of its index. For coding, a data shard continues with zeros to the length of the parity.
func (m *Manifest) GetDataSize(shardIndex int) int64 {
	if shardIndex < clustermap.DataShardCount {
		return alignUp(m.NeedleBytes[shardIndex])
	}
	return alignUp(slices.Max(m.NeedleBytes[:]))
}

// GetBodySize returns the length of a shard's data and index.
func (m *Manifest) GetBodySize(shardIndex int) int64 {
	return m.GetDataSize(shardIndex) + m.Index.Size()
}

// GetHeader returns the header of one shard of the generation.
func (m *Manifest) GetHeader(shardIndex int) *Header {
	return &Header{Manifest: *m, ShardIndex: shardIndex}
}

// Equal reports whether m and other describe the same encoding.
func (m *Manifest) Equal(other *Manifest) bool { return reflect.DeepEqual(m, other) }

// Header describes one shard.
type Header struct {
	Manifest
	ShardIndex int `cbor:"8,keyasint"`
}

// Validate returns errcode.Corrupt if a field is out of range.
func (h *Header) Validate() error {
	if h.ShardIndex < 0 || h.ShardIndex >= clustermap.ShardCount || !h.Index.IsValid() ||
		slices.Min(h.NeedleBytes[:]) < 0 || slices.Max(h.NeedleBytes[:]) > maxDataSize {
		return errcode.Corrupt.Errorf("invalid shard header: shard index %d, data sizes %v, %d needles in %d index pages",
			h.ShardIndex, h.NeedleBytes, h.Index.EntryCount, len(h.Index.FenceKeys))
	}
	return nil
}

// ComputeChecksums returns the encoded checksums of blocks, which start at offset in the body. Each
// is seeded with the identity of the shard and the index of the block, because Reed-Solomon decodes
// swapped or shifted sources without an error.
func (h *Header) ComputeChecksums(offset int64, blocks []byte) []byte {
	identity := binary.BigEndian.AppendUint32(make([]byte, 0, 17), uint32(h.Volume))
	identity = binary.BigEndian.AppendUint64(identity, uint64(h.Generation))
	identity = binary.BigEndian.AppendUint32(identity, h.Index.Checksum)
	seed := checksum.Compute(append(identity, byte(h.ShardIndex))) + uint32(offset/BlockSize)
	checksums := make([]byte, 0, getChecksumsSize(int64(len(blocks))))
	for block := range slices.Chunk(blocks, BlockSize) {
		checksums = binary.BigEndian.AppendUint32(checksums, checksum.Update(seed, block))
		seed++
	}
	return checksums
}

// VerifyBlocks returns errcode.Corrupt unless blocks, which start at offset in the body, match checksums.
func (h *Header) VerifyBlocks(offset int64, blocks, checksums []byte) error {
	if !slices.Equal(h.ComputeChecksums(offset, blocks), checksums) {
		return errcode.Corrupt.Errorf("shard %d of volume %s fails a block checksum in the %d bytes at offset %d",
			h.ShardIndex, h.Volume, len(blocks), offset)
	}
	return nil
}

// checkBlockRange accepts at most ChunkSize bytes of whole blocks in the body.
func (h *Header) checkBlockRange(offset, length int64) error {
	if offset%BlockSize != 0 || length%BlockSize != 0 || length > ChunkSize {
		return errcode.InvalidArgument.Errorf("range of %d bytes at offset %d is not aligned to %d bytes or exceeds %d bytes",
			length, offset, BlockSize, ChunkSize)
	}
	return checkRange(offset, length, h.GetBodySize(h.ShardIndex))
}

func checkRange(offset, length, size int64) error {
	if offset < 0 || length < 0 || length > size-offset {
		return errcode.InvalidArgument.Errorf("range of %d bytes at offset %d is outside a shard of %d bytes", length, offset, size)
	}
	return nil
}

func alignUp(size int64) int64 { return (size + BlockSize - 1) &^ (BlockSize - 1) }

// getChecksumsSize returns the length of the checksums of size bytes of whole blocks.
func getChecksumsSize(size int64) int64 { return size / BlockSize * checksum.Size }
