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

func (s *photoSet) addPhoto(id photoid.ID) { s.setCoordinators(id, s.findEntry(id).coordinators) }

// setCoordinators adds id. Concurrent calls may overwrite each other, which costs at most a reconstruction.
func (s *photoSet) setCoordinators(id photoid.ID, coordinators []clustermap.ServerID) {
	s[id.Cookie%photoSetSize].Store(&photoSetEntry{id, time.Now(), coordinators})
}

// addCoordinator adds id, and returns the parent of coordinator in a binary tree of the coordinators, or zero for the root.
// So no holder sends more than two copies.
func (s *photoSet) addCoordinator(id photoid.ID, coordinator clustermap.ServerID) (parent clustermap.ServerID) {
	coordinators := s.findEntry(id).coordinators
	index := slices.Index(coordinators, coordinator)
	if index < 0 {
		index, coordinators = len(coordinators), append(slices.Clip(coordinators), coordinator)
	}
	if s.setCoordinators(id, coordinators); index == 0 {
		return 0
	}
	return coordinators[(index-1)/2]
}

func (s *photoSet) removeCoordinator(id photoid.ID, coordinator clustermap.ServerID) {
	coordinators := s.findEntry(id).coordinators
	if index := slices.Index(coordinators, coordinator); index >= 0 {
		s.setCoordinators(id, slices.Delete(slices.Clone(coordinators), index, index+1))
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
