package shardjob

import (
	"context"
	"errors"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/needle"
	"github.com/bellhaven-photos/bellstore/internal/shard"
)

// dataStream produces one new data shard: its verified needle records in order, and then zeros.
type dataStream struct {
	logs       *logReader
	generation *generationReader
	// entries holds the needles that have not been read.
	entries []*catalogEntry

	// remainder is the unconsumed end of spanningRecord, a needle that crosses a chunk boundary.
	remainder      []byte
	spanningRecord *buffer.Buffer

	// window caches the chunk at windowOffset of the old data shard, so that small needles share a request.
	window       []byte
	windowOffset int64
}

// fillChunk overwrites chunk with the next bytes of the shard.
func (s *dataStream) fillChunk(ctx context.Context, chunk []byte) error {
	for chunk = s.consumeRemainder(chunk); len(chunk) > 0 && len(s.entries) > 0; chunk = s.consumeRemainder(chunk) {
		entry := s.entries[0]
		s.entries = s.entries[1:]
		var record []byte
		if size := int(entry.RecordSize); size <= len(chunk) {
			record, chunk = chunk[:size], chunk[size:]
		} else {
			s.spanningRecord = buffer.Get(size)
			record, s.remainder = s.spanningRecord.Bytes, s.spanningRecord.Bytes
		}
		if err := s.readNeedle(ctx, entry, record); err != nil {
			return err
		}
	}
	clear(chunk)
	return nil
}

// consumeRemainder returns the part of chunk that the remainder does not fill.
func (s *dataStream) consumeRemainder(chunk []byte) []byte {
	byteCount := copy(chunk, s.remainder)
	if s.remainder = s.remainder[byteCount:]; len(s.remainder) == 0 {
		s.spanningRecord.Release()
		s.spanningRecord, s.remainder = nil, nil
	}
	return chunk[byteCount:]
}

// readNeedle marks a lost needle and continues, so that one pass finds them all.
func (s *dataStream) readNeedle(ctx context.Context, entry *catalogEntry, record []byte) error {
	err := s.logs.readNeedle(ctx, entry, record)
	switch {
	case err != nil && entry.isIndexed:
		return s.readIndexedNeedle(ctx, entry, record)
	case errors.Is(err, errNoIntactLog):
		entry.isLost = true
		return nil
	}
	return err
}

// readIndexedNeedle relies on both generations being in key order: offsets in the old shard only rise.
func (s *dataStream) readIndexedNeedle(ctx context.Context, entry *catalogEntry, record []byte) error {
	for filledLength := 0; filledLength < len(record); {
		offset := entry.Offset + int64(filledLength)
		if offset >= s.windowOffset+int64(len(s.window)) {
			if err := s.advanceWindow(ctx, entry.ID.Key.ShardIndex(), offset-offset%shard.BlockSize); err != nil {
				return err
			}
		}
		filledLength += copy(record[filledLength:], s.window[offset-s.windowOffset:])
	}
	_, _, err := needle.Verify(entry.ID, record)
	return err
}

func (s *dataStream) advanceWindow(ctx context.Context, shardIndex int, offset int64) error {
	length := getStoredLength(s.generation.manifest, shardIndex, offset, shard.ChunkSize)
	if s.window == nil {
		s.window = make([]byte, length) // No later window is longer.
	}
	s.window, s.windowOffset = s.window[:length], offset
	var outputs shardSlices
	outputs[shardIndex] = s.window
	return s.generation.readShards(ctx, offset, length, &outputs)
}
