package replica

import "github.com/bellhaven-photos/bellstore/internal/storage/datadir"

// RequestSeals asks the leader to seal the volumes whose logs are in directory. A log leaves its directory only by that seal.
func (s *Store) RequestSeals(directory *datadir.Directory) {
	for _, r := range s.listReplicas() {
		if r.file.directory == directory && r.isSealRequested.CompareAndSwap(false, true) {
			s.node.MarkChanged(r.volume)
		}
	}
}

// CountLogs returns the number of open logs in directory.
func (s *Store) CountLogs(directory *datadir.Directory) (count int) {
	for _, r := range s.listReplicas() {
		if r.file.directory == directory {
			count++
		}
	}
	return count
}
