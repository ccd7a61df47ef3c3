// Package readbarrier holds the decisions of the sync, lease and delete protocol (docs/deletes.md).
//
// Its two state machines, Member and Deletion, do no I/O, read no clock and are deterministic.
// Neither is safe for concurrent use. Boot decides which of the processes with one server ID is current.
package readbarrier

import (
	"time"
)

const (
	// Duration is the time after which a grant has expired on every clock.
	Duration = 2 * time.Second
	// Margin is subtracted by the holder of a grant, to allow for clock drift and skew.
	Margin = 250 * time.Millisecond
	// PollTimeout is the time after which the caller must fail an unanswered poll.
	PollTimeout = time.Second
	// WidenDelay is the time for which a read waits for the grants of a minimal quorum.
	WidenDelay = 10 * time.Millisecond

	grantLifetime = Duration - Margin
	// joinTimeout is the time after its first lease for which a new volume waits for its slow members.
	// After that long, a data directory counts as hung.
	joinTimeout = time.Minute
)

// Instant is a reading of one process's monotonic clock. It is never negative.
type Instant = time.Duration
