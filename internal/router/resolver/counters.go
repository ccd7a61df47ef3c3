package resolver

import (
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
)

// Counters totals the map traffic of a resolver and its clones.
type Counters struct {
	// RedirectCount counts the replies that disproved a cached route.
	RedirectCount uint64 `json:"redirect_count"`
	// LookupCount counts the requests for routes that were sent to servers.
	LookupCount uint64 `json:"lookup_count"`
	// BootstrapCount counts the requests to bootstrap addresses, which may be masters.
	BootstrapCount uint64 `json:"bootstrap_count"`
	// MapFetchCount counts the requests for the whole map or its changes.
	MapFetchCount uint64 `json:"map_fetch_count"`
	// MapBytes is the encoded size of all received corrections, lookups and map changes.
	MapBytes uint64 `json:"map_bytes"`
}

type counters struct {
	redirectCount, lookupCount, bootstrapCount, mapFetchCount atomic.Uint64
	mapBytes                                                  byteCounter
}

type byteCounter struct{ atomic.Uint64 }

func (c *byteCounter) Write(encoded []byte) (int, error) {
	c.Add(uint64(len(encoded)))
	return len(encoded), nil
}

func (c *counters) addMapBytes(message any) {
	_ = cbor.NewEncoder(&c.mapBytes).Encode(message) // A message that was decoded can be encoded.
}

// GetCounters returns the totals since New.
func (s *sharedState) GetCounters() Counters {
	return Counters{
		RedirectCount:  s.counters.redirectCount.Load(),
		LookupCount:    s.counters.lookupCount.Load(),
		BootstrapCount: s.counters.bootstrapCount.Load(),
		MapFetchCount:  s.counters.mapFetchCount.Load(),
		MapBytes:       s.counters.mapBytes.Load(),
	}
}
