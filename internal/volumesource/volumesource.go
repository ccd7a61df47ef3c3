// Package volumesource defines where an import reads a volume of another cluster. A volume is two growing
// sets, needles and tombstones, so an import adds what the destination lacks. Absence never deletes anything.
package volumesource

import (
	"context"
	"errors"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// ErrDeleted means that the source has erased a needle since it was opened. Volume.ListTombstones then has its tombstone.
var ErrDeleted = errors.New("the source has deleted the needle")

// Source is safe for concurrent use.
type Source interface {
	// OpenVolume fails unless the source has a volume of that origin. The caller must close the result.
	OpenVolume(ctx context.Context, volume clustermap.VolumeID, origin clustermap.ClusterID) (Volume, error)
}

// Needle describes one record.
type Needle struct {
	_          struct{} `cbor:",toarray"`
	ID         photoid.ID
	RecordSize uint32
}

// Volume is safe for concurrent use.
type Volume interface {
	// ListNeedles returns the needles from when the volume was opened, in any order. Some may be deleted.
	// isFinal is set if they include every undeleted needle that the origin has ever acknowledged.
	ListNeedles() (needles []Needle, isFinal bool)
	// ListTombstones returns no upload mark and no seal mark, which describe only the files of one cluster.
	ListTombstones() []tombstone.Tombstone
	// NewReader takes the needles that its caller may read, in that order.
	NewReader(needles []Needle) Reader
	Close() error
}

// Reader reads ahead, for a caller that reads the needles of one data shard in the order of photoid.Compare.
// It is not safe for concurrent use.
type Reader interface {
	// ReadRange fills destination with the unverified bytes at offset in the record of id. It returns
	// ErrDeleted, or errcode.Corrupt if a retry would not find them either.
	ReadRange(ctx context.Context, id photoid.ID, offset int, destination []byte) error
}
