package shardstore

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

// ListGenerationNeedles returns the sorted index of any local shard of generation, or errcode.Moved if there is none.
func (s *Store) ListGenerationNeedles(volume clustermap.VolumeID, generation clustermap.Generation) (ids []photoid.ID, err error) {
	err = s.readAnyCopy(selector{volume: volume, generation: generation, isAnyShard: true}, func(stored *storedCopy) (err error) {
		ids, err = stored.file.ListNeedleIDs()
		return err
	})
	return ids, err
}

// ListGenerationNeedlesBetween returns a part of ListGenerationNeedles that includes the keys from first to last.
func (s *Store) ListGenerationNeedlesBetween(volume clustermap.VolumeID, generation clustermap.Generation, first, last photoid.Key) (ids []photoid.ID, err error) {
	err = s.readAnyCopy(selector{volume: volume, generation: generation, isAnyShard: true}, func(stored *storedCopy) (err error) {
		ids, err = stored.file.ListNeedleIDsBetween(first, last)
		return err
	})
	return ids, err
}

// ListCopyNeedles returns the index of one shard file. A damaged header or index is errcode.Corrupt.
func (s *Store) ListCopyNeedles(volume clustermap.VolumeID, shardCopy protocol.ShardCopy) ([]photoid.ID, error) {
	switch stored := s.getCopy(volume, shardCopy); {
	case stored == nil:
		return nil, errcode.Moved.Errorf("server %s lacks shard file %s of volume %s", s.node.ID, shardCopy.InstallID, volume)
	case stored.file == nil:
		return nil, stored.newCorruptError(stored.openErr)
	default:
		ids, err := stored.file.ListNeedleIDs()
		return ids, s.recordError(stored, err)
	}
}

// MarkIrreplaceable sets IsIrreplaceable in the report of a copy, until the next start.
func (s *Store) MarkIrreplaceable(volume clustermap.VolumeID, shardCopy protocol.ShardCopy) {
	if stored := s.getCopy(volume, shardCopy); stored != nil && !stored.isIrreplaceable.Swap(true) {
		s.node.Logger.Warn("shard file is kept, because it may hold photos that the volume's members lack", "path", stored.getPath())
		s.node.MarkChanged(volume)
	}
}

// getCopy returns nil if the copy does not exist.
func (s *Store) getCopy(volume clustermap.VolumeID, shardCopy protocol.ShardCopy) *storedCopy {
	name := shard.Name{Volume: volume, Generation: shardCopy.Generation, ShardIndex: shardCopy.ShardIndex, InstallID: shardCopy.InstallID}
	return findCopy(s.listCopies(volume), name)
}
