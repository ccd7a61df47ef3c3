package clustermap

import (
	"slices"
	"sync"
)

// RemovedServers holds the IDs that never get a slot again. It only grows, so an old copy is still true and copies
// merge by union. Its zero value is empty, and it is safe for concurrent use.
type RemovedServers struct {
	mutex sync.Mutex
	// ids is sorted. It is shared with callers, so changes replace it.
	ids []ServerID
}

// MergeIDs adds ids.
func (r *RemovedServers) MergeIDs(ids ...ServerID) {
	if len(ids) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	merged := slices.Concat(r.ids, ids)
	slices.Sort(merged)
	r.ids = slices.Compact(merged)
}

// ListIDs returns the IDs in order. The caller must not change the result.
func (r *RemovedServers) ListIDs() []ServerID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.ids
}
