package photoservice

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// This file keeps congestion from turning the read of a live owner into a reconstruction, whose 10 ranges would wait in the
// same queues and lengthen them. A reader with few reads cannot tell congestion from a fault. See journal/congestion-collapse.md.

// congestedLagFactor times the queueing delay of a typical round trip is the lag of a read whose owner has the longest queues.
const congestedLagFactor = 16

var (
	errCongestedBarrier = errcode.Overloaded.Errorf("the server is overloaded: the polls of a read barrier are late in congested queues")
	errCongestedSources = errcode.Overloaded.Errorf("the sources are congested: a reconstruction would be no faster than the attempt that it hedges")
)

func (s *Service) registerQueueingDelay() {
	promauto.With(s.node.Metrics).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "bellstore_queueing_delay_seconds", Help: "Median time that a poll's round trip waits for links and CPUs."},
		func() float64 { return s.node.Client.Peers.GetQueueingDelay().Seconds() })
}

// isBarrierCongested reports whether queueing may have caused barrierErr.
func (r *photoRead) isBarrierCongested(barrierErr error) bool {
	return errors.Is(barrierErr, errcode.NotSynced) && r.node.Client.Peers.GetQueueingDelay() > admission.TargetDelay
}

// isLagCongestion reports whether the read is a hedge, and queueing explains the lag of the attempt that it would replace.
func (r *photoRead) isLagCongestion() bool {
	lag := r.request.MaxDuration
	return lag > 0 && congestedLagFactor*r.node.Client.Peers.GetQueueingDelay() > max(lag, planner.StallTimeout)
}
