package photoservice

import (
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const (
	// A photo is popular once its reads lead all other reads by popularLead. maxLead bounds the number of
	// other reads after which it no longer is.
	popularLead = 32
	maxLead     = 2 * popularLead
)

// majorityVote finds the photo that gets most of a server's reads, with the Boyer-Moore algorithm.
// Concurrent votes may overwrite each other, which only delays the result.
type majorityVote struct {
	candidate atomic.Uint64
	lead      atomic.Int32
}

// recordRead counts a read of id, and reports whether id is popular.
func (m *majorityVote) recordRead(id photoid.ID) (isPopular bool) {
	key, lead := uint64(id.Volume)<<32|uint64(id.Key), m.lead.Load()
	switch {
	case m.candidate.Load() == key:
		m.lead.Store(min(lead+1, maxLead))
		return lead >= popularLead
	case lead > 0:
		m.lead.Store(lead - 1)
	default:
		m.candidate.Store(key)
	}
	return false
}
