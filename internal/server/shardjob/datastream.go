package shardjob

import (
	"context"
	"errors"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
)

// dataStream produces one new data shard: its verified needle records in order, and then zeros.
type dataStream struct {
	logs *logReader
	// entries holds the needles that have not been read to their end.
	entries []*catalogEntry
	// record reads entries[0], of which readLength bytes are read. It is unused for a lost needle.
	record     *recordStream
	readLength int

	// sourceReader is nil before the first imported needle.
	sourceReader volumesource.Reader

	// remainder is the unconsumed end of spanningSegment, which crosses a chunk boundary.
	remainder       []byte
	spanningSegment *buffer.Buffer

	// window caches the chunk at windowOffset of a data shard of windowGeneration, so that small needles share a request.
	window           []byte
	windowOffset     int64
	windowGeneration *generationReader
	// windowUsedLength counts the bytes that were copied from window.
	windowUsedLength int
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
	if entry.source != nil {
		err = s.readImportedSegment(ctx, entry, segment)
	} else if s.readLength == 0 {
		s.record, err = s.openRecord(ctx, entry, segment)
	} else if !entry.isLost {
		err = entry.markIfUndecodable(s.record.readSegment(ctx, segment))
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
	case err != nil && entry.generation != nil:
		record = &recordStream{entry: entry, readRange: s.readIndexedRange}
		shardErr := record.readSegment(ctx, firstSegment)
		if errors.Is(err, errNoIntactLog) {
			shardErr = entry.markIfUndecodable(shardErr)
		}
		return record, shardErr
	case errors.Is(err, errNoIntactLog):
		entry.isLost = true
		return nil, nil
	}
	return record, err
}

// readIndexedRange relies on both generations being in key order: offsets in the old shard only rise.
func (s *dataStream) readIndexedRange(ctx context.Context, entry *catalogEntry, recordOffset int, segment []byte) error {
	if entry.unverifiedShards != 0 {
		return readRecordRange(ctx, entry, recordOffset, segment)
	}
	for filledLength := 0; filledLength < len(segment); {
		offset := entry.Offset + int64(recordOffset+filledLength)
		if entry.generation != s.windowGeneration || offset >= s.windowOffset+int64(len(s.window)) {
			if err := s.advanceWindow(ctx, entry, offset-offset%shard.BlockSize); err != nil {
				return err
			}
		}
		copiedLength := copy(segment[filledLength:], s.window[offset-s.windowOffset:])
		filledLength += copiedLength
		s.windowUsedLength += copiedLength
	}
	return nil
}

// advanceWindow reads the chunk at offset, or its longest prefix of a power of two blocks that is decodable.
// It returns errUndecodable if every source has replied, and too few have the first block intact.
func (s *dataStream) advanceWindow(ctx context.Context, entry *catalogEntry, offset int64) (err error) {
	shardIndex := entry.ID.Key.ShardIndex()
	// One stripe can span any number of deleted needles, so their bytes count as progress.
	s.logs.progress.AddUnplannedBytes(len(s.window) - s.windowUsedLength)
	s.windowGeneration, s.windowOffset, s.windowUsedLength = nil, offset, 0
	for maxLength := entry.generation.pacer.GetStepSize(shard.ChunkSize); maxLength >= shard.BlockSize; maxLength /= 2 {
		length := getStoredLength(entry.generation.manifest, shardIndex, offset, maxLength)
		s.window = slices.Grow(s.window[:0], int(length))[:length]
		var outputs shardSlices
		outputs[shardIndex] = s.window
		if err = entry.generation.readShards(ctx, offset, length, &outputs); err == nil {
			s.windowGeneration = entry.generation
			return nil
		}
		if !isUndecodable(err) {
			return err
		}
	}
	return errors.Join(errUndecodable, err)
}
