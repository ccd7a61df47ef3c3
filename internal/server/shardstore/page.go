package shardstore

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

// ListEntriesFrom is shard.File.ListEntriesFrom on any local shard of generation. It ignores tombstones.
// isComplete is set if the index proves the absence of other needles.
func (s *Store) ListEntriesFrom(start photoid.ID, generation clustermap.Generation, maxCount int) (entries []shard.IndexEntry, isComplete bool, err error) {
	err = s.readAnyCopy(selector{volume: start.Volume, generation: generation, isAnyShard: true}, func(stored *storedCopy) (err error) {
		entries, err = stored.file.ListEntriesFrom(start, maxCount)
		isComplete = !stored.file.Header.IsIncomplete
		return err
	})
	return entries, isComplete && err == nil, err
}
