package router

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const (
	photoSetSize = 1024
	// photoSetLifetime is the time for which a photo stays in a photoSet after its last addition.
	photoSetLifetime = 2 * time.Second
)

// photoSet holds recently added photos. A collision evicts the older one.
type photoSet [photoSetSize]atomic.Pointer[photoSetEntry]

type photoSetEntry struct {
	id      photoid.ID
	addTime time.Time
	// coordinators have the photo in their caches, or are loading it. They are in the order of their first requests, and immutable.
	coordinators []clustermap.ServerID
}

func (s *photoSet) addPhoto(id photoid.ID) {
	s.storeEntry(photoSetEntry{id, time.Now(), s.findEntry(id).coordinators})
}

// storeEntry may overwrite a concurrent change, which costs at most a reconstruction.
func (s *photoSet) storeEntry(entry photoSetEntry) { s[entry.id.Cookie%photoSetSize].Store(&entry) }

// addCoordinator returns the parent of coordinator in a binary tree of the coordinators of id, so that no holder sends more than
// two copies. It returns zero for the root, and if id is not in the set. It does not extend the lifetime of id.
func (s *photoSet) addCoordinator(id photoid.ID, coordinator clustermap.ServerID) (parent clustermap.ServerID) {
	entry := s.findEntry(id)
	index := slices.Index(entry.coordinators, coordinator)
	if index < 0 && !entry.addTime.IsZero() {
		index, entry.coordinators = len(entry.coordinators), append(slices.Clip(entry.coordinators), coordinator)
		s.storeEntry(entry)
	}
	if index <= 0 {
		return 0
	}
	return entry.coordinators[(index-1)/2]
}

func (s *photoSet) removeCoordinator(id photoid.ID, coordinator clustermap.ServerID) {
	entry := s.findEntry(id)
	if index := slices.Index(entry.coordinators, coordinator); index >= 0 {
		entry.coordinators = slices.Delete(slices.Clone(entry.coordinators), index, index+1)
		s.storeEntry(entry)
	}
}

// findEntry returns the zero value if id is not in the set.
func (s *photoSet) findEntry(id photoid.ID) photoSetEntry {
	if entry := s[id.Cookie%photoSetSize].Load(); entry != nil && entry.id == id && time.Since(entry.addTime) < photoSetLifetime {
		return *entry
	}
	return photoSetEntry{}
}

func (s *photoSet) hasPhoto(id photoid.ID) bool { return !s.findEntry(id).addTime.IsZero() }
