package lifecycle

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// getDueTime returns Job.DueTime. A failed job becomes due again at its retry, so that it cannot keep a server's job slot.
func (p *pass) getDueTime(job *Job) time.Time {
	var dueTime time.Time
	switch {
	case job.Priority != PriorityBackground:
		return time.Time{}
	case job.Kind == p.failures.kind && (p.failures.consecutiveCount > 0 || len(p.scrubErrors) > 0):
		dueTime = p.failures.retryTime
	case job.Kind == protocol.JobScrub:
		dueTime = p.toMonotonic(p.record.ScrubTime).Add(p.ScrubInterval)
	case p.isGarbageExpired():
		dueTime = p.toMonotonic(p.record.GarbageTime).Add(p.MaxGarbageAge)
	default:
		dueTime = p.thresholdTime.Add(compactionDelay)
	}
	if dueTime.After(p.Now) {
		// A wrong clock stored the time, so the job may have been due for any duration.
		return time.Time{}
	}
	return dueTime
}
