// Package metadata holds the types of a backup that messages carry too. Unlike package backup, it builds on every platform of the client.
package metadata

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// ID identifies a backup, whatever its URL.
type ID uint64

// VolumeRecord is the entry of a volume in a checkpoint.
type VolumeRecord struct {
	Volume clustermap.VolumeID `cbor:"1,keyasint"`
	// Origin is the cluster that has created the volume.
	Origin clustermap.ClusterID `cbor:"2,keyasint"`
	// CatalogNumber is a lower bound of the number of the newest catalog. If it is zero, none need exist.
	CatalogNumber  uint64 `cbor:"3,keyasint,omitempty"`
	NeedleBytes    int64  `cbor:"4,keyasint,omitempty"`
	TombstoneCount int    `cbor:"5,keyasint,omitempty"`
	// Version is zero until a job has copied everything that the volume had at its start.
	Version Version `cbor:"6,keyasint,omitzero"`
	// GarbageTime, in Unix seconds, precedes each delete whose bytes may remain. It is zero without one.
	GarbageTime int64 `cbor:"7,keyasint,omitempty"`
	// IsRetired is set once the cluster has given the volume's IDs up. A restore of all volumes skips it, and its needles are garbage.
	IsRetired bool `cbor:"8,keyasint,omitempty"`
}

// Version describes the files that a job has copied from, in the terms of the servers' reports.
type Version struct {
	// JournalDigest is a result of backup.GetJournalDigest.
	JournalDigest uint64 `cbor:"1,keyasint,omitempty"`
	// Generation is zero before the seal. The log on LogServer then had every acknowledged upload, and LogNeedleCount needles.
	Generation     clustermap.Generation `cbor:"2,keyasint,omitempty"`
	LogServer      clustermap.ServerID   `cbor:"3,keyasint,omitempty"`
	LogNeedleCount int64                 `cbor:"4,keyasint,omitempty"`
	// LogBootID tells that log from a replacement, which may lack an unacknowledged needle and have a later one instead.
	LogBootID clustermap.BootID `cbor:"5,keyasint,omitempty"`
}

// CheckpointID identifies a checkpoint of the leader's store, with which a server tests that it reads the same store.
// A copy of a backup has its ID.
type CheckpointID struct {
	Backup  ID     `cbor:"1,keyasint"`
	Number  uint64 `cbor:"2,keyasint"`
	Session uint64 `cbor:"3,keyasint,omitempty"`
}

// Verification is the result of reading the objects of a volume, or those that belong to none.
type Verification struct {
	// Cursor is the name of the last segment that was read, if further ones remain. The counts are then partial.
	Cursor string `cbor:"1,keyasint,omitempty"`
	// PhotoCount and NeedleBytes total the undeleted needles of the intact segments.
	PhotoCount  int64 `cbor:"2,keyasint,omitempty"`
	NeedleBytes int64 `cbor:"3,keyasint,omitempty"`
	// Damage has the message of each damaged object by its name. It has the empty name if no catalog or index is readable.
	Damage map[string]string `cbor:"4,keyasint,omitempty"`
}

// Summary describes the newest checkpoint of a backup.
type Summary struct {
	URL        string               `cbor:"1,keyasint"`
	Checkpoint CheckpointID         `cbor:"2,keyasint"`
	Owner      clustermap.ClusterID `cbor:"3,keyasint"`
	// CoveredTime is zero if none is known.
	CoveredTime time.Time `cbor:"4,keyasint,omitzero"`
	// Volumes omits the retired ones.
	Volumes []VolumeRecord `cbor:"5,keyasint,omitempty"`
	// Verification is that of the marker, the checkpoint and its lists.
	Verification Verification `cbor:"6,keyasint"`
	// HasFirstCopy is set once the files of every volume have been copied. An earlier release omits it.
	HasFirstCopy bool `cbor:"7,keyasint,omitempty"`
}
