package gossip

import (
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rules/permit"
)

// predecessorTimeout outlasts every upload permit, with a margin for the drift of the clocks.
const predecessorTimeout = permit.MaxDuration + time.Minute

// Predecessor tracks whether an earlier boot on another address or location may still run with upload permits, as the
// original of a copy does in a partition. It is safe for concurrent use.
type Predecessor struct {
	mutex          sync.Mutex
	mayHavePermits bool
	// firstResponseTime is zero until a leader has heard of this boot, and so renews no permit of an earlier one.
	firstResponseTime time.Time
}

// MayHavePermits returns protocol.HeartbeatRequest.HasPredecessor.
func (p *Predecessor) MayHavePermits() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.mayHavePermits
}

// RecordLeaderResponse must be called for each response to a heartbeat.
func (p *Predecessor) RecordLeaderResponse() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.firstResponseTime.IsZero() {
		p.firstResponseTime = time.Now()
	}
	p.mayHavePermits = p.mayHavePermits && time.Since(p.firstResponseTime) < predecessorTimeout
}

func (p *Predecessor) assumePermits() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.mayHavePermits, p.firstResponseTime = true, time.Time{}
}
