package shardjob

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
	"github.com/bellhaven-photos/bellstore/internal/storage/erasure"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

// generationReader reads verified ranges of one generation from the servers that hold its shards. It is
// safe for concurrent use.
type generationReader struct {
	shards   *shardstore.Store
	pacer    *ioscheduler.Pacer
	manifest *shard.Manifest
	sources  []*source
}

func (e *execution) openGeneration(ctx context.Context, generation clustermap.Generation, holders []protocol.ShardHolder) (*generationReader, error) {
	sources := e.listSources(holders)
	manifest, err := queryAnySource(ctx, sources, false, func(ctx context.Context, from *source) (*shard.Manifest, error) {
		return e.shards.FetchManifest(ctx, from.server, e.placement.Volume, generation)
	})
	if err != nil {
		return nil, fmt.Errorf("open generation %s of volume %s: %w", generation, e.placement.Volume, err)
	}
	return &generationReader{shards: e.shards, pacer: e.node.Pacer, manifest: manifest, sources: sources}, nil
}

// readIndex returns the index pages, which every shard file holds.
func (g *generationReader) readIndex(ctx context.Context) ([]byte, error) {
	size := g.manifest.Index.Size()
	pages := make([]byte, size)
	readPages := func(offset, length int64) error {
		blocks, err := queryAnySource(ctx, g.sources, length > shard.BlockSize, func(ctx context.Context, from *source) (*buffer.Buffer, error) {
			return g.fetchBlocks(ctx, from, g.manifest.GetDataSize(from.shardIndex)+offset, length, false)
		})
		if err != nil {
			return fmt.Errorf("read %d bytes at offset %d of the index of volume %s: %w", length, offset, g.manifest.Volume, err)
		}
		copyAndRelease(pages[offset:][:length], blocks)
		return nil
	}
	for offset := int64(0); offset < size; offset += shard.ChunkSize {
		if err := readWithBisection(offset, min(shard.ChunkSize, size-offset), readPages); err != nil {
			return nil, err
		}
	}
	return pages, nil
}

// listGeneration opens a generation and decodes its index.
func (e *execution) listGeneration(ctx context.Context, generation clustermap.Generation, holders []protocol.ShardHolder) (*generationReader, []shard.IndexEntry, error) {
	reader, err := e.openGeneration(ctx, generation, holders)
	if err != nil {
		return nil, nil, err
	}
	pages, err := reader.readIndex(ctx)
	if err != nil {
		return nil, nil, err
	}
	index := shard.IndexReader{Volume: e.placement.Volume, Summary: reader.manifest.Index, Pages: bytes.NewReader(pages)}
	entries, err := index.ListEntries()
	return reader, entries, err
}

// readShards fills each non-nil element of outputs with the length bytes at offset of that shard, which
// are at most one chunk of whole blocks. It decodes, in one pass, the shards that no holder supplies.
func (g *generationReader) readShards(ctx context.Context, offset, length int64, outputs *shardSlices) error {
	return readWithBisection(offset, length, func(partOffset, partLength int64) error {
		var parts shardSlices
		for shardIndex, output := range outputs {
			if output != nil {
				parts[shardIndex] = output[partOffset-offset:][:partLength]
			}
		}
		return g.readRange(ctx, partOffset, partLength, 0, &parts)
	})
}

// readRange is readShards from sources that are intact in the whole range, or are in unverified.
func (g *generationReader) readRange(ctx context.Context, offset, length int64, unverified clustermap.SlotSet, outputs *shardSlices) error {
	blocks := query[*buffer.Buffer]{
		requiredCount: clustermap.DataShardCount,
		isDivisible:   length > shard.BlockSize,
		sendRequest: func(ctx context.Context, from *source) (*buffer.Buffer, error) {
			return g.fetchBlocks(ctx, from, offset, getStoredLength(g.manifest, from.shardIndex, offset, length), unverified.HasSlot(from.shardIndex))
		},
	}
	defer releaseBuffers(blocks.replies[:])
	for shardIndex, output := range outputs {
		if output != nil {
			blocks.directShards.AddSlot(shardIndex)
		}
		if getStoredLength(g.manifest, shardIndex, offset, length) == 0 {
			blocks.replies[shardIndex] = &buffer.Buffer{}
			blocks.received.AddSlot(shardIndex)
		}
	}
	if err := blocks.collectReplies(ctx, g.sources); err != nil {
		return fmt.Errorf("read %d bytes at offset %d of volume %s: %w", length, offset, g.manifest.Volume, err)
	}
	var inputs, missing shardSlices
	for shardIndex, reply := range blocks.replies {
		if reply == nil {
			missing[shardIndex] = outputs[shardIndex]
			continue
		}
		blocks.replies[shardIndex] = padBuffer(reply, length)
		inputs[shardIndex] = blocks.replies[shardIndex].Bytes
		copy(outputs[shardIndex], inputs[shardIndex])
	}
	if blocks.directShards&^blocks.received == 0 {
		return nil
	}
	return erasure.Reconstruct(&inputs, &missing)
}

// readWithBisection calls read until it has covered a range of whole blocks. It bisects a range that
// fails on corrupt sources, so each block needs only enough sources that are intact in that block.
func readWithBisection(offset, length int64, read func(offset, length int64) error) error {
	if err := read(offset, length); !errors.Is(err, errcode.Corrupt) || length <= shard.BlockSize {
		return err
	}
	half := length / shard.BlockSize / 2 * shard.BlockSize
	if err := readWithBisection(offset, half, read); err != nil {
		return err
	}
	return readWithBisection(offset+half, length-half, read)
}

func (g *generationReader) fetchBlocks(ctx context.Context, from *source, offset, length int64, acceptsCorruption bool) (*buffer.Buffer, error) {
	return g.shards.FetchBlocks(ctx, from.server, g.manifest.GetHeader(from.shardIndex), offset, length, acceptsCorruption)
}

// padBuffer takes ownership of contents, and returns it extended with zeros to length.
func padBuffer(contents *buffer.Buffer, length int64) *buffer.Buffer {
	if int64(len(contents.Bytes)) == length {
		return contents
	}
	padded := buffer.Get(int(length))
	clear(padded.Bytes[len(contents.Bytes):])
	copyAndRelease(padded.Bytes, contents)
	return padded
}

func copyAndRelease(destination []byte, contents *buffer.Buffer) {
	copy(destination, contents.Bytes)
	contents.Release()
}
