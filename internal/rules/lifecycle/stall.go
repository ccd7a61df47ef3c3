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
	// A scrub is overdue once it is late by the scrub interval over scrubDelayDivisor.
	scrubDelayDivisor = 10
)

func (p *pass) isOverdue(kind protocol.JobKind) bool {
	if kind == protocol.JobScrub {
		// A scrub that keeps failing gains nothing from a larger share.
		return len(p.scrubErrors) == 0 && p.hasReached(p.toMonotonic(p.record.ScrubTime).Add(p.ScrubInterval).Add(p.ScrubInterval/scrubDelayDivisor))
	}
	return kind == protocol.JobEncode && !p.isSealed() && p.hasReached(p.freezeTime.Add(maxSealDelay))
}

// reportStall marks a volume whose job keeps failing, whose encode lacks targets, or whose obsolete files stay.
func (p *pass) reportStall() {
	isRetry := func(job *Job) bool { return job != nil && job.Kind == p.failures.kind }
	isRetrying := isRetry(p.runningJob) || isRetry(p.decision.Job) || p.isBackingOff
	undroppedIndex := slices.IndexFunc(p.undroppedServers, func(server clustermap.ServerID) bool {
		order := p.buildDropOrder(p.getReport(server))
		return order.hasFiles()
	})
	switch hasLackedTargets := p.hasLasted(p.lacksTargets, &p.noTargetsTime, stallTimeout); {
	case hasLackedTargets:
	case isRetrying && p.failures.consecutiveCount >= maxInPlaceFailureCount && p.hasReached(p.failures.startTime.Add(stallTimeout)):
		p.decision.WaitReason = p.failures.message
	case undroppedIndex >= 0 && p.hasReached(p.dropTime.Add(stallTimeout)):
		p.waitForDropOn(p.undroppedServers[undroppedIndex])
	default:
		return
	}
	p.decision.Status.IsStalled = true
}
