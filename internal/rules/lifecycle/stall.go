package lifecycle

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// stallTimeout is how long work may make no progress before the volume's status reports it.
	stallTimeout = time.Minute
	// maxSealDelay is the time from the freeze after which an encode that has not started is overdue.
	maxSealDelay = time.Hour
	// A scrub or an erasure starts at the end of its period, and has the period over deadlineDivisor to finish.
	deadlineDivisor = 10
)

// hasMissedDeadline reports whether the work that was due a period after storedTime has had its time, and at least minDelay.
func (p *pass) hasMissedDeadline(storedTime time.Time, period, minDelay time.Duration) bool {
	return p.hasReached(p.toMonotonic(storedTime).Add(period).Add(max(period/deadlineDivisor, minDelay)))
}

func (p *pass) isOverdue(kind protocol.JobKind) bool {
	if kind == protocol.JobScrub {
		// A scrub that keeps failing gains nothing from a larger share.
		return len(p.scrubErrors) == 0 && p.hasMissedDeadline(p.record.ScrubTime, p.ScrubInterval, 0)
	}
	return kind == protocol.JobEncode && !p.isSealed() && p.hasReached(p.freezeTime.Add(maxSealDelay))
}

func (p *pass) reportMissedDeadlines() {
	if p.placement.IsFenced() {
		return
	}
	status, record := &p.decision.Status, p.record
	status.IsErasureOverdue = !record.GarbageTime.IsZero() && p.hasMissedDeadline(record.GarbageTime, p.MaxGarbageAge, stallTimeout)
	status.IsScrubOverdue = p.hasMissedDeadline(record.ScrubTime, p.ScrubInterval, stallTimeout)
}

// keepsDiscardingWork reports whether several results were discarded, and a further one is due or in progress.
func (p *pass) keepsDiscardingWork() bool {
	if p.failures.discardCount < maxInPlaceFailureCount || !p.hasReached(p.failures.discardTime.Add(stallTimeout)) {
		return false
	}
	writesShards := func(job *Job) bool { return job != nil && len(job.Targets) > 0 }
	return slices.ContainsFunc([]*Job{p.decision.Job, p.runningJob, p.unreportedJob, p.encodeJob}, writesShards) ||
		len(p.prepared) > 0 || p.placement.MoveTarget != 0 || !p.hasReached(p.failures.retryTime)
}

// reportStall marks a volume whose work keeps failing or being discarded, whose encode lacks targets, or whose obsolete files stay.
func (p *pass) reportStall() {
	isRetry := func(job *Job) bool { return job != nil && job.Kind == p.failures.kind }
	isRetrying := isRetry(p.runningJob) || isRetry(p.decision.Job) || p.isBackingOff
	undroppedIndex := slices.IndexFunc(p.undroppedServers, func(server clustermap.ServerID) bool {
		order := p.buildDropOrder(p.getReport(server))
		return order.hasFiles()
	})
	switch hasLackedTargets := p.hasLasted(p.lacksTargets, &p.noTargetsTime, stallTimeout); {
	case hasLackedTargets:
	case p.keepsDiscardingWork(), isRetrying && p.failures.consecutiveCount >= maxInPlaceFailureCount && p.hasReached(p.failures.startTime.Add(stallTimeout)):
		p.decision.WaitReason = p.failures.message
	case undroppedIndex >= 0 && p.hasReached(p.dropTime.Add(stallTimeout)):
		p.waitForDropOn(p.undroppedServers[undroppedIndex])
	default:
		return
	}
	p.decision.Status.IsStalled = true
}
