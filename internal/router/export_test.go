package router

import (
	"time"
)

// DrainHedgeBudget empties the budget for the rest of a test.
func (r *Router) DrainHedgeBudget() { r.planner.Budget.Spend(1 << 40) }

// RecordDelay adds a sample to the estimate of address.
func (r *Router) RecordDelay(address string, delay time.Duration) {
	peer := r.planner.Peers.GetPeer(address)
	peer.RecordDelay(peer.RecordRequest() - delay)
}
