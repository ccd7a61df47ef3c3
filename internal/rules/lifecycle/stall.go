package lifecycle

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// stallTimeout is how long work may make no progress before the volume's status reports it.
const stallTimeout = time.Minute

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
