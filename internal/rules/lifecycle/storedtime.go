package lifecycle

import "time"

// toMonotonic gives a committed time the monotonic reading of p.Now, so that deadlines keep their order after a clock step.
func (p *pass) toMonotonic(storedTime time.Time) time.Time { return p.Now.Add(storedTime.Sub(p.Now)) }

// hasElapsed is hasReached for duration after storedTime, which a leader has read from its wall clock and committed.
// If storedTime is more than duration ahead, one of the two clocks was wrong, and the true time is unknown. The result
// is then true, so it suits only work that is safe to start early.
func (p *pass) hasElapsed(storedTime time.Time, duration time.Duration) bool {
	return storedTime.Sub(p.Now) > duration || p.hasReached(p.toMonotonic(storedTime).Add(duration))
}
