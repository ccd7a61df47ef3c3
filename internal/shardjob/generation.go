package shardjob

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/erasure"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/needleindex"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/shard"
	"github.com/bellhaven-photos/bellstore/internal/shardstore"
)

// generationReader reads verified ranges of one generation from the servers that hold its shards. It is
// safe for concurrent use.
type generationReader struct {
	shards   *shardstore.Store
	manifest *shard.Manifest
	sources  []*source
}

func (e *execution) openGeneration(ctx context.Context, generation clustermap.Generation, holders []protocol.ShardHolder) (*generationReader, error) {
	reader := &generationReader{shards: e.shards, sources: e.listSources(holders)}
	failures := errcode.Unavailable.Errorf("no source has generation %s of volume %s", generation, e.placement.Volume)
	for _, from := range reader.planAttempt(true).sources {
		callContext, cancel := context.WithTimeout(ctx, sourceTimeout)
		manifest, err := e.shards.FetchManifest(callContext, from.server, e.placement.Volume, generation)
		cancel()
		if err = from.recordResult(err); err == nil {
			reader.manifest = manifest
			return reader, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// readIndex returns the index pages, which every shard file holds.
func (g *generationReader) readIndex(ctx context.Context) ([]byte, error) {
	size := g.manifest.Index.Size()
	pages := make([]byte, size)
	readPages := func(current attempt, offset, length int64) error {
		failures := errcode.Unavailable.Errorf("no source has the %d index bytes at offset %d", length, offset)
		for _, from := range current.sources {
			blocks, err := g.fetchBlocks(ctx, from, current.timeout, g.manifest.GetDataSize(from.shardIndex)+offset, length)
			if err == nil {
				copyAndRelease(pages[offset:][:length], blocks)
				return nil
			}
			failures = errors.Join(failures, err)
		}
		return failures
	}
	for offset := int64(0); offset < size; offset += shard.ChunkSize {
		if err := g.readWithRetries(offset, min(shard.ChunkSize, size-offset), readPages); err != nil {
			return nil, err
		}
	}
	return pages, nil
}

// listGeneration opens a generation and decodes its index.
func (e *execution) listGeneration(ctx context.Context, generation clustermap.Generation, holders []protocol.ShardHolder) (*generationReader, []needleindex.Entry, error) {
	reader, err := e.openGeneration(ctx, generation, holders)
	if err != nil {
		return nil, nil, err
	}
	pages, err := reader.readIndex(ctx)
	if err != nil {
		return nil, nil, err
	}
	index := needleindex.Reader{Volume: e.placement.Volume, Summary: reader.manifest.Index, Pages: bytes.NewReader(pages)}
	entries, err := index.ListEntries()
	return reader, entries, err
}

// readShards fills each non-nil element of outputs with the length bytes at offset of that shard, which
// are at most one chunk of whole blocks. It decodes, in one pass, the shards that no holder supplies.
func (g *generationReader) readShards(ctx context.Context, offset, length int64, outputs *shardSlices) error {
	return g.readWithRetries(offset, length, func(current attempt, partOffset, partLength int64) error {
		var missing shardSlices
		var failures error
		for shardIndex, output := range outputs {
			if output == nil {
				continue
			}
			part := output[partOffset-offset:][:partLength]
			if blocks, err := g.fetchShard(ctx, current, shardIndex, partOffset, partLength); err != nil {
				missing[shardIndex], failures = part, errors.Join(failures, err)
			} else {
				copyAndRelease(part, blocks)
			}
		}
		if failures == nil {
			return nil
		}
		if err := g.decodeShards(ctx, current, partOffset, partLength, &missing); err != nil {
			return errors.Join(err, failures)
		}
		return nil
	})
}

// fetchShard returns a zero-padded range of a shard from the first of its holders that has it intact.
func (g *generationReader) fetchShard(ctx context.Context, current attempt, shardIndex int, offset, length int64) (*buffer.Buffer, error) {
	storedLength := getStoredLength(g.manifest, shardIndex, offset, length)
	if storedLength == 0 {
		return padBuffer(&buffer.Buffer{}, length), nil
	}
	var failures error
	for _, from := range current.sources {
		if from.shardIndex != shardIndex {
			continue
		}
		blocks, err := g.fetchBlocks(ctx, from, current.timeout, offset, storedLength)
		if err == nil {
			return padBuffer(blocks, length), nil
		}
		failures = errors.Join(failures, err)
	}
	if failures == nil {
		return nil, errcode.Unavailable.Errorf("shard %d has no source", shardIndex)
	}
	return nil, failures
}

// decodeShards reads exactly 10 other shards, and one spare for each that fails.
func (g *generationReader) decodeShards(ctx context.Context, current attempt, offset, length int64, outputs *shardSlices) error {
	var candidates []int
	for _, from := range current.sources {
		if outputs[from.shardIndex] == nil && !slices.Contains(candidates, from.shardIndex) {
			candidates = append(candidates, from.shardIndex)
		}
	}
	var inputs shardSlices
	var buffers [clustermap.ShardCount]*buffer.Buffer
	var failures [clustermap.ShardCount]error
	defer releaseBuffers(buffers[:])
	for requiredCount := clustermap.DataShardCount; requiredCount > 0; {
		if len(candidates) < requiredCount {
			return errors.Join(errcode.Unavailable.Errorf("fewer than %d shards of volume %s have the %d bytes at offset %d",
				clustermap.DataShardCount, g.manifest.Volume, length, offset), errors.Join(failures[:]...))
		}
		batch := candidates[:requiredCount]
		candidates = candidates[requiredCount:]
		var fetches sync.WaitGroup
		for _, shardIndex := range batch {
			fetches.Go(func() {
				buffers[shardIndex], failures[shardIndex] = g.fetchShard(ctx, current, shardIndex, offset, length)
			})
		}
		fetches.Wait()
		for _, shardIndex := range batch {
			if failures[shardIndex] == nil {
				inputs[shardIndex] = buffers[shardIndex].Bytes
				requiredCount--
			}
		}
	}
	return erasure.Reconstruct(&inputs, outputs)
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
