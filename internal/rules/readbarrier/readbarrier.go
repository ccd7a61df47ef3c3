// Package readbarrier holds the decisions of the protocol that keeps reads from returning deleted photos (docs/deletes.md).
//
// Its two state machines, Member and Deletion, do no I/O, read no clock and are deterministic.
// Neither is safe for concurrent use. Boot decides which of the processes with one server ID is current.
package readbarrier

import (
	"math"
	"time"
)

const (
	// LegacyLeaseDuration is the longest time for which a primary of release f728bdf takes uploads without a sync.
	LegacyLeaseDuration = 2 * time.Second
	// PollTimeout is the time after which the caller must fail an unanswered Poll.
	PollTimeout = time.Second

	// joinTimeout is the time after its first full sync for which a new volume waits for its slow members.
	// After that long, a data directory counts as hung.
	joinTimeout = time.Minute
)

// Instant is a reading of one process's monotonic clock. It is never negative.
type Instant = time.Duration

// Never is a wake time that does not arrive.
const Never Instant = math.MaxInt64
