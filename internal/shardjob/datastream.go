package shardjob

import (
	"context"
	"errors"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/shard"
)

// dataStream produces one new data shard: its verified needle records in order, and then zeros.
type dataStream struct {
	logs       *logReader
	generation *generationReader
	// entries holds the needles that have not been read to their end.
	entries []*catalogEntry
	// record reads entries[0], of which readLength bytes are read. It is nil for a lost needle.
	record     *recordStream
	readLength int

	// remainder is the unconsumed end of spanningSegment, which crosses a chunk boundary.
	remainder       []byte
	spanningSegment *buffer.Buffer

	// window caches the chunk at windowOffset of the old data shard, so that small needles share a request.
	window       []byte
	windowOffset int64
}

// fillChunk overwrites chunk with the next bytes of the shard.
func (s *dataStream) fillChunk(ctx context.Context, chunk []byte) error {
	for chunk = s.consumeRemainder(chunk); len(chunk) > 0 && len(s.entries) > 0; chunk = s.consumeRemainder(chunk) {
		var segment []byte
		if size := getSegmentSize(s.entries[0], s.readLength); size <= len(chunk) {
			segment, chunk = chunk[:size], chunk[size:]
		} else {
			s.spanningSegment = buffer.Get(size)
			segment, s.remainder = s.spanningSegment.Bytes, s.spanningSegment.Bytes
		}
		if err := s.readSegment(ctx, segment); err != nil {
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
		s.spanningSegment.Release()
		s.spanningSegment, s.remainder = nil, nil
	}
	return chunk[byteCount:]
}

func (s *dataStream) readSegment(ctx context.Context, segment []byte) (err error) {
	entry := s.entries[0]
	if s.readLength == 0 {
		s.record, err = s.openRecord(ctx, entry, segment)
	} else if !entry.isLost {
		err = s.record.readSegment(ctx, segment)
	}
	if s.readLength += len(segment); s.readLength == int(entry.RecordSize) {
		s.entries, s.readLength = s.entries[1:], 0
	}
	return err
}

// openRecord marks a lost needle and continues, so that one pass finds them all.
func (s *dataStream) openRecord(ctx context.Context, entry *catalogEntry, firstSegment []byte) (*recordStream, error) {
	record, err := s.logs.openRecord(ctx, entry, firstSegment)
	switch {
	case err != nil && entry.isIndexed:
		record = &recordStream{entry: entry, readRange: s.readIndexedRange}
		return record, record.readSegment(ctx, firstSegment)
	case errors.Is(err, errNoIntactLog):
		entry.isLost = true
		return nil, nil
	}
	return record, err
}

// readIndexedRange relies on both generations being in key order: offsets in the old shard only rise.
func (s *dataStream) readIndexedRange(ctx context.Context, entry *catalogEntry, recordOffset int, segment []byte) error {
	for filledLength := 0; filledLength < len(segment); {
		offset := entry.Offset + int64(recordOffset+filledLength)
		if offset >= s.windowOffset+int64(len(s.window)) {
			if err := s.advanceWindow(ctx, entry.ID.Key.ShardIndex(), offset-offset%shard.BlockSize); err != nil {
				return err
			}
		}
		filledLength += copy(segment[filledLength:], s.window[offset-s.windowOffset:])
	}
	return nil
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
