package shardjob

import (
	"context"
	"errors"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

var errUndecodable = errors.New("a block has too few intact shards")

// isUndecodable reports whether every source has replied to a read, and corrupt ones have left too few.
func isUndecodable(err error) bool { return errors.Is(err, errcode.Corrupt) && !isTransient(err) }

// markIfUndecodable returns err unless it is errUndecodable, so that one pass finds all lost needles.
func (entry *catalogEntry) markIfUndecodable(err error) error {
	if entry.isLost = errors.Is(err, errUndecodable); entry.isLost {
		return nil
	}
	return err
}

// recoverLostNeedles clears the mark of each needle that is intact in its undecodable blocks.
func (e *execution) recoverLostNeedles(ctx context.Context, needles *catalog) error {
	for _, entry := range needles.entries {
		if entry.isLost && entry.generation != nil {
			err := entry.checkDecodable(ctx)
			if isTransient(err) {
				return err
			}
			entry.isLost, entry.source = err != nil, nil
			e.progress.DoneBytes.Add(int64(entry.RecordSize))
		}
	}
	return nil
}

func (entry *catalogEntry) checkDecodable(ctx context.Context) error {
	return entry.findIntactRecord(func(record *recordStream) error { return record.verifyRemainder(ctx) })
}

// findIntactRecord calls read until it succeeds, and leaves entry.unverifiedShards at the value of that call.
// The code is bytewise, so a corrupt block harms a record only if the damage is in the record's range.
// It tries the record's own shard, each other shard, and then all others.
func (entry *catalogEntry) findIntactRecord(read func(*recordStream) error) (failures error) {
	ownShard := clustermap.SlotSet(1) << entry.ID.Key.ShardIndex()
	candidates := []clustermap.SlotSet{0, ownShard}
	for shardIndex := range clustermap.ShardCount {
		if !ownShard.HasSlot(shardIndex) {
			candidates = append(candidates, 1<<shardIndex)
		}
	}
	for _, entry.unverifiedShards = range append(candidates, ^ownShard) {
		err := read(&recordStream{entry: entry, readRange: readRecordRange})
		if failures = errors.Join(failures, err); err == nil || !isUndecodable(failures) {
			return err
		}
	}
	return failures
}

// readRecordRange fills segment with the bytes at recordOffset of a record in a generation, and reads no further block.
func readRecordRange(ctx context.Context, entry *catalogEntry, recordOffset int, segment []byte) error {
	generation, offset := entry.generation, entry.Offset+int64(recordOffset)
	prefixSize := offset % shard.BlockSize
	blockCount := (prefixSize + int64(len(segment)) + shard.BlockSize - 1) / shard.BlockSize
	blocks, startOffset := make([]byte, blockCount*shard.BlockSize), offset-prefixSize
	readPart := func(partOffset, length int64) error {
		var outputs shardSlices
		outputs[entry.ID.Key.ShardIndex()] = blocks[partOffset-startOffset:][:length]
		err := generation.readRange(ctx, partOffset, length, 0, &outputs)
		if length == shard.BlockSize && entry.unverifiedShards != 0 && isUndecodable(err) {
			return generation.readRange(ctx, partOffset, length, entry.unverifiedShards, &outputs)
		}
		return err
	}
	stepSize := generation.pacer.GetStepSize(shard.ChunkSize)
	for doneSize := int64(0); doneSize < int64(len(blocks)); doneSize += stepSize {
		if err := readWithBisection(startOffset+doneSize, min(stepSize, int64(len(blocks))-doneSize), readPart); err != nil {
			return err
		}
	}
	copy(segment, blocks[prefixSize:])
	return nil
}
