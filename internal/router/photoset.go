package router

import (
	"sync/atomic"
	"time"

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
}

func (s *photoSet) addPhoto(id photoid.ID) {
	s[id.Cookie%photoSetSize].Store(&photoSetEntry{id, time.Now()})
}

func (s *photoSet) hasPhoto(id photoid.ID) bool {
	entry := s[id.Cookie%photoSetSize].Load()
	return entry != nil && entry.id == id && time.Since(entry.addTime) < photoSetLifetime
}
