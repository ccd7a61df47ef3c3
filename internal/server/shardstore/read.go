package shardstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// selector matches the copies of one shard, or of a whole generation.
type selector struct {
	volume     clustermap.VolumeID
	generation clustermap.Generation
	shardIndex int
	isAnyShard bool
}

func (s selector) matchCopy(stored *storedCopy) bool {
	return stored.name.Generation == s.generation && (s.isAnyShard || stored.name.ShardIndex == s.shardIndex)
}

// readAnyCopy calls read on the selected copies, intact ones first, until the result is not errcode.Corrupt.
func (s *Store) readAnyCopy(selected selector, read func(*storedCopy) error) (err error) {
	candidates := make([]*storedCopy, 0, 4) // A constant capacity keeps the slice on the stack.
	intactCount := 0
	for _, stored := range s.listCopies(selected.volume) {
		switch {
		case !selected.matchCopy(stored):
		case stored.file == nil:
			err = stored.newCorruptError(stored.openErr)
		case stored.isCorrupt.Load():
			candidates = append(candidates, stored)
		default:
			candidates = slices.Insert(candidates, intactCount, stored)
			intactCount++
		}
	}
	for _, stored := range candidates {
		if err = s.recordError(stored, read(stored)); !errors.Is(err, errcode.Corrupt) {
			return err
		}
	}
	if err != nil {
		return err
	}
	return s.newMissingShardError(selected)
}

// newMissingShardError matches errcode.ErrIO if the shard may be in a directory that is out of service.
func (s *Store) newMissingShardError(selected selector) error {
	err := errcode.Convert(errcode.Moved.Errorf("server %s lacks the requested shard of volume %s, generation %s", s.node.ID, selected.volume, selected.generation))
	if err.IsIOError = s.node.Directories.HasFailedDirectory(); err.IsIOError {
		err.Message += ", unless it is in a data directory that is out of service"
	}
	return err
}

// Find looks id up in the index of any local shard of generation, and ignores tombstones. It returns
// errcode.Moved if there is no such shard, and errcode.NotFound only if id was never stored or is deleted.
func (s *Store) Find(id photoid.ID, generation clustermap.Generation) (location protocol.NeedleLocation, err error) {
	err = s.readForPhoto(selector{volume: id.Volume, generation: generation, isAnyShard: true}, func(file *shard.File) error {
		entry, found, err := file.FindNeedle(id)
		switch {
		case err != nil:
			return err
		case found:
			location = protocol.NeedleLocation{Generation: generation, Offset: entry.Offset, RecordSize: entry.RecordSize}
			return nil
		case file.Header.IsIncomplete && !s.hasChecksumMismatch(id):
			return fmt.Errorf("photo %s is %w", id.Redacted(), shard.ErrIncompleteIndex)
		}
		return errcode.NotFound.Errorf("photo %s does not exist", id.Redacted())
	})
	return location, err
}

// FindRecord is Find and GetSection in the photo's own data shard, usually without a read of the index. It may wait
// for the disk to load a record of up to maxLoadSize bytes. The content is unverified.
func (s *Store) FindRecord(ctx context.Context, id photoid.ID, generation clustermap.Generation, maxLoadSize int64) (vfs.Section, error) {
	selected := selector{volume: id.Volume, generation: generation, shardIndex: id.Key.ShardIndex()}
	for _, stored := range s.listCopies(id.Volume) {
		if !selected.matchCopy(stored) || stored.file == nil || stored.isCorrupt.Load() {
			continue
		}
		record, found, err := stored.file.LoadRecord(ctx, id, maxLoadSize)
		if err = s.recordError(stored, err); found || err != nil && !errors.Is(err, errcode.Corrupt) {
			return record, err
		}
	}
	location, err := s.Find(id, generation)
	if err != nil {
		return vfs.Section{}, err
	}
	return s.GetSection(id.Volume, selected.shardIndex, location)
}

// hasChecksumMismatch reports whether an index of any generation, a retained one too, proves that id has a wrong
// checksum. A tombstone has no checksum, so a delete of id would remove the indexed photo.
func (s *Store) hasChecksumMismatch(id photoid.ID) bool {
	return slices.ContainsFunc(s.listCopies(id.Volume), func(stored *storedCopy) bool {
		return stored.file != nil && stored.file.HasChecksumMismatch(id)
	})
}

// GetSection returns an unverified range of a shard, or errcode.Moved if the shard is not here.
func (s *Store) GetSection(volume clustermap.VolumeID, shardIndex int, location protocol.NeedleLocation) (section vfs.Section, err error) {
	err = s.readForPhoto(selector{volume: volume, generation: location.Generation, shardIndex: shardIndex}, func(file *shard.File) (err error) {
		section, err = file.GetSection(location.Offset, int64(location.RecordSize))
		return err
	})
	return section, err
}

// VerifyRange checks the block checksums of a range of a shard. A mismatch marks the copy as corrupt.
func (s *Store) VerifyRange(volume clustermap.VolumeID, shardIndex int, location protocol.NeedleLocation) error {
	return s.readForPhoto(selector{volume: volume, generation: location.Generation, shardIndex: shardIndex}, func(file *shard.File) error {
		return file.VerifyRange(location.Offset, int64(location.RecordSize))
	})
}

// HasShard reports whether a copy of the shard is here and has a readable header, or is in a directory that is out of service.
func (s *Store) HasShard(volume clustermap.VolumeID, generation clustermap.Generation, shardIndex int) bool {
	selected := selector{volume: volume, generation: generation, shardIndex: shardIndex}
	return slices.ContainsFunc(s.listCopies(volume), func(stored *storedCopy) bool {
		return selected.matchCopy(stored) && stored.file != nil
	}) || len(s.readOnly.listCopies(selected)) > 0
}

func (s *Store) getManifest(request *protocol.GetManifestRequest) (manifest *shard.Manifest, err error) {
	err = s.readAnyCopy(selector{volume: request.Volume, generation: request.Generation, isAnyShard: true}, func(stored *storedCopy) error {
		manifest = &stored.file.Header.Manifest
		return nil
	})
	return manifest, err
}

func (s *Store) getBlocks(ctx context.Context, request *protocol.ReadBlocksRequest) (blocks vfs.Section, checksums []byte, err error) {
	selected := selector{volume: request.Volume, generation: request.Generation, shardIndex: request.ShardIndex}
	err = s.readAnyCopy(selected, func(stored *storedCopy) (err error) {
		if blocks, checksums, err = stored.file.GetBlocks(request.Offset, request.Length); err != nil {
			return err
		}
		blocks.Class = request.Class
		if err := blocks.Load(ctx); err != nil || !request.Verify {
			return err
		}
		return stored.file.VerifyBlocks(request.Offset, request.Length)
	})
	return blocks, checksums, err
}
