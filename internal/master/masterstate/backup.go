package masterstate

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
)

// Backup is what the cluster remembers of backups. A backup names its owner itself, so masters that have lost this state continue it.
type Backup struct {
	// URL and ID are those of the backup that the cluster has last owned. URL is empty once an operator has stopped it.
	URL string      `cbor:"1,keyasint,omitempty"`
	ID  metadata.ID `cbor:"2,keyasint,omitempty"`
	// FullRestore is the restore that has filled the cluster, and is zero for any other cluster.
	FullRestore Restore `cbor:"4,keyasint,omitzero"`
	// Source is the checkpoint of the last restore of any volumes. Each import reads it, or a later one.
	Source metadata.CheckpointID `cbor:"5,keyasint,omitzero"`
}

// Restore describes the newest checkpoint at the start of a restore.
type Restore struct {
	Checkpoint metadata.CheckpointID `cbor:"1,keyasint"`
	// CoveredTime is zero if it is unknown.
	CoveredTime time.Time `cbor:"2,keyasint,omitzero"`
}

// GetBackup returns zero if the cluster has had no backup.
func (s *State) GetBackup() Backup {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.backup
}
