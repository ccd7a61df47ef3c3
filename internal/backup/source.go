package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// readAheadSize is the length up to which a reader extends a request.
const readAheadSize = 2 << 20

// Source is the volumesource.Source of the backup at Location. It works while the owner writes to the backup.
type Source struct {
	Location objectstore.Location
	// Checkpoint is that with which the restore has started. An earlier one, or another backup, would lack deletes.
	Checkpoint metadata.CheckpointID
}

// OpenVolume implements volumesource.Source.
func (s Source) OpenVolume(ctx context.Context, volume clustermap.VolumeID, origin clustermap.ClusterID) (volumesource.Volume, error) {
	if s.Checkpoint.Backup == 0 {
		return nil, errcode.Conflict.Errorf("the masters do not know from which backup the volume is restored: repeat bellstore restore")
	}
	b, err := Open(ctx, s.Location, s.Checkpoint.Backup)
	if err != nil {
		return nil, err
	}
	opened := &sourceVolume{Backup: b}
	if err := opened.readFirstLayout(ctx, s.Checkpoint, volume, origin); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return opened, nil
}

type sourceVolume struct {
	*Backup
	record  metadata.VolumeRecord
	first   *layout
	current atomic.Pointer[layout]
	// refreshMutex is held while current is replaced.
	refreshMutex wait.Mutex
}

// layout is a snapshot with the location of each needle. It is immutable.
type layout struct {
	*snapshot
	// needles has each needle once, although a repair lists it in two segments.
	needles   []volumesource.Needle
	locations map[photoid.ID]needleLocation
}

type needleLocation struct {
	segmentIndex int
	// runEnd is the end of the consecutive needles of the same data shard.
	offset, runEnd int64
}

func newLayout(current *snapshot) *layout {
	result := &layout{snapshot: current, locations: map[photoid.ID]needleLocation{}}
	for segmentIndex, stored := range current.segments {
		location, shardIndex := needleLocation{segmentIndex: segmentIndex, offset: stored.getSize()}, -1
		for _, needle := range slices.Backward(stored.Needles) {
			if needle.ID.Key.ShardIndex() != shardIndex {
				location.runEnd, shardIndex = location.offset, needle.ID.Key.ShardIndex()
			}
			location.offset -= int64(needle.RecordSize)
			_, isListed := result.locations[needle.ID]
			if !isListed {
				result.needles = append(result.needles, needle)
			}
			if !isListed || !stored.IsDamaged {
				result.locations[needle.ID] = location
			}
		}
	}
	return result
}

func (v *sourceVolume) readFirstLayout(ctx context.Context, expected metadata.CheckpointID, volume clustermap.VolumeID, origin clustermap.ClusterID) error {
	checkpoint, err := v.ReadCheckpoint(ctx)
	if err != nil {
		return err
	}
	if checkpoint.Number < expected.Number {
		return v.newOtherCopyError(checkpoint.Number, expected)
	}
	if v.record = checkpoint.GetVolume(volume); v.record.Origin != origin {
		return errcode.Conflict.Errorf("the backup at %s has no volume %s of cluster %s", v.url, volume, origin)
	}
	v.first, err = v.refreshLayout(ctx, nil)
	return err
}

// refreshLayout returns a layout that was read after outdated, or outdated itself if no later commit exists.
func (v *sourceVolume) refreshLayout(ctx context.Context, outdated *layout) (*layout, error) {
	v.refreshMutex.Lock()
	defer v.refreshMutex.Unlock()
	if current := v.current.Load(); current != outdated {
		return current, nil
	}
	err := v.readVolume(ctx, v.record, func(newest *snapshot) error {
		if outdated != nil && newest.number == outdated.number {
			return nil
		}
		if err := newest.readIndex(ctx); err != nil {
			return err
		}
		v.record.CatalogNumber = newest.number
		v.current.Store(newLayout(newest))
		return nil
	})
	return v.current.Load(), err
}

func (v *sourceVolume) ListNeedles() ([]volumesource.Needle, bool) {
	return slices.Clone(v.first.needles), v.first.IsFinal
}

func (v *sourceVolume) ListTombstones() []tombstone.Tombstone {
	return v.current.Load().tombstones.Log.Entries
}

func (v *sourceVolume) NewReader([]volumesource.Needle) volumesource.Reader {
	return &segmentReader{volume: v}
}

type segmentReader struct {
	volume *sourceVolume
	// window holds the bytes at windowOffset of the segment windowName.
	window       []byte
	windowName   string
	windowOffset int64
}

func (r *segmentReader) ReadRange(ctx context.Context, id photoid.ID, offset int, destination []byte) error {
	for current := r.volume.current.Load(); ; {
		location, found := current.locations[id]
		if !found && current.tombstones.IsGarbage(id) {
			return volumesource.ErrDeleted
		} else if !found {
			return r.volume.newDamageError(current.sequence.getCommitName(current.number), "lacks needle %s", id.Redacted())
		}
		name := current.sequence.getDataName(current.segments[location.segmentIndex].Name)
		err := r.copyFromWindow(ctx, name, location.offset+int64(offset), location.runEnd, destination)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			return r.volume.newDamageError(name, "is truncated")
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		outdated := current
		if current, err = r.volume.refreshLayout(ctx, outdated); err != nil {
			// The class of a damaged catalog would make the caller omit only this needle.
			return errcode.Unavailable.Errorf("%s is missing: %v", name, err)
		} else if current == outdated {
			return r.volume.newDamageError(name, "is missing")
		}
	}
}

func (r *segmentReader) copyFromWindow(ctx context.Context, name string, offset, runEnd int64, destination []byte) error {
	if name != r.windowName || offset < r.windowOffset || offset+int64(len(destination)) > r.windowOffset+int64(len(r.window)) {
		length := int(min(runEnd-offset, readAheadSize))
		if length <= len(destination) {
			return r.volume.readSegmentRange(ctx, name, offset, destination)
		}
		r.window, r.windowName = slices.Grow(r.window[:0], length)[:length], ""
		if err := r.volume.readSegmentRange(ctx, name, offset, r.window); errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errcode.Corrupt) {
			// A truncated or partly unreadable segment may still have this needle.
			return r.volume.readSegmentRange(ctx, name, offset, destination)
		} else if err != nil {
			return err
		}
		r.windowName, r.windowOffset = name, offset
	}
	copy(destination, r.window[offset-r.windowOffset:])
	return nil
}
