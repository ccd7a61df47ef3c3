package gossip

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// An exchange between servers whose digests differ transfers both address books, so the rate of exchanges is
// limited in entries. See journal/bugs/K970-address-book-traffic-at-a-start.md.
const (
	// exchangedEntryRate, per second, allows every exchange of the fast rounds in a cluster of up to 33 servers.
	exchangedEntryRate = 1000
	// exchangedEntryBurst and that rate allow all fast rounds after a start in a cluster of up to 80 servers.
	exchangedEntryBurst = 3000
	// streamDelay exceeds the time in which the map stream brings a commit to every server.
	streamDelay = 2 * time.Second
)

// exchangePacer decides whether a round exchanges with a random peer. It is not safe for concurrent use.
type exchangePacer struct {
	entryLimiter *rate.Limiter
	// digest and cursor are those of the latest round, and the times are those of their latest changes.
	digest                             uint64
	cursor                             clustermap.Cursor
	digestChangeTime, cursorChangeTime time.Time
}

func newExchangePacer() *exchangePacer {
	return &exchangePacer{entryLimiter: rate.NewLimiter(exchangedEntryRate, exchangedEntryBurst)}
}

// recordRound takes the digest of the address book and the cursor of the map.
func (p *exchangePacer) recordRound(digest uint64, cursor clustermap.Cursor, now time.Time) {
	if digest != p.digest {
		p.digest, p.digestChangeTime = digest, now
	}
	if cursor != p.cursor {
		p.cursor, p.cursorChangeTime = cursor, now
	}
}

// allowExchange returns false while the map stream is delivering changes of the address book, because almost all
// digests then differ by entries that the stream is about to deliver.
func (p *exchangePacer) allowExchange(entryCount int, now time.Time) bool {
	isStreaming := now.Sub(p.digestChangeTime) < streamDelay && now.Sub(p.cursorChangeTime) < streamDelay
	return !isStreaming && p.entryLimiter.AllowN(now, min(entryCount, exchangedEntryBurst))
}
