package masterstate

import "github.com/bellhaven-photos/bellstore/internal/backup/metadata"

// Backup names the backup that the cluster has last owned or restored from. The backup itself names its owner, so
// masters that have lost this state continue it.
type Backup struct {
	URL string      `cbor:"1,keyasint"`
	ID  metadata.ID `cbor:"2,keyasint"`
	// RestoredCheckpoint is the number of the newest checkpoint at the start of the first restore, or zero.
	RestoredCheckpoint uint64 `cbor:"3,keyasint,omitempty"`
}

// GetBackup returns zero if the cluster has had no backup.
func (s *State) GetBackup() Backup {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.backup
}
