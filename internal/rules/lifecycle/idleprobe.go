package lifecycle

import (
	"errors"
	"math"
	"math/rand/v2"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// IdleProbe plans volumes that need no work, without a change to any shared state. Each goroutine needs its own.
type IdleProbe struct {
	environment Environment
	// hasUsedSharedState is set by every callback of environment but GetServer.
	hasUsedSharedState bool
}

// NewIdleProbe requires that environment.GetServer is safe for concurrent use.
func NewIdleProbe(environment *Environment) *IdleProbe {
	p := &IdleProbe{environment: *environment}
	p.environment.Random = rand.New(probeSource{p})
	p.environment.FindFailedDirectory = func() string { return recordUse(p, "") }
	p.environment.AdmitsEpoch = func(*clustermap.Placement, Priority) bool { return recordUse(p, false) }
	p.environment.IsBusyTarget = func(clustermap.ServerID) bool { return recordUse(p, false) }
	p.environment.ChooseTarget = func(*clustermap.Placement, int, ...clustermap.ServerID) (clustermap.ServerID, error) {
		return 0, recordUse(p, errProbedTarget)
	}
	return p
}

var errProbedTarget = errors.New("an idle probe chooses no target")

type probeSource struct{ probe *IdleProbe }

func (s probeSource) Uint64() uint64 { return recordUse(s.probe, uint64(math.MaxUint64)) }

func recordUse[Result any](probe *IdleProbe, result Result) Result {
	probe.hasUsedSharedState = true
	return result
}

// PlanIfIdle returns the result of planner.Plan if that leaves the planner idle and has no order. Otherwise the
// caller must call Plan.
func (p *IdleProbe) PlanIfIdle(planner *Planner, record *Record, reports []Report) (decision Decision, isIdle bool) {
	if planner.progress != nil {
		return Decision{}, false
	}
	var trial Planner
	p.hasUsedSharedState = false
	decision = trial.Plan(&p.environment, record, reports)
	return decision, trial.progress == nil && !p.hasUsedSharedState && len(decision.Orders) == 0
}
