package peertable

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// Peer is the entry of one address. The transport reports each call to it. Its times are on the table's clock.
type Peer struct {
	table   *Table
	address string

	wasUsed      atomic.Bool
	callCount    atomic.Int64
	lastByteTime atomic.Int64
	datagramTime atomic.Int64
	// baseRoundTrip is the least recent delay. It includes calls, so that the polls of an idle server measure it before a load arrives.
	baseRoundTrip recentMinimum
	// silenceTime is the start of the last silence, and returnTime its end.
	silenceTime, returnTime atomic.Int64

	isUnresponsive, isProbing atomic.Bool
	// isWatched keeps the probes going until no call is in flight.
	isWatched atomic.Bool
	// isInDemand is set if a caller has found the peer unresponsive since the last probe started.
	isInDemand atomic.Bool
	// demandTime is when isInDemand or isUnresponsive was last set.
	demandTime atomic.Int64
	// failureTime is that of the last failed call or probe.
	failureTime atomic.Int64
	// probeTime is the start of the first probe that is neither answered nor refused, or zero.
	probeTime atomic.Int64

	mutex sync.Mutex
	// delay is that of the calls that need no disk, such as polls and lookups, and of ranges.
	delay planner.Delay
	// answeredSendTime is the latest time at which such a call, or a probe, was sent that has had its reply.
	answeredSendTime time.Duration
	windows          [planner.ClassCount]planner.Window[*Transfer]
	// byteTime is the average number of nanoseconds per byte of a body, as of byteTimeTime.
	byteTime     float64
	byteTimeTime time.Duration
	// latestByteTime is that of the latest body, complete or not, as of latestBodyTime.
	latestByteTime float64
	latestBodyTime time.Duration
}

func newPeer(table *Table, address string) *Peer {
	return &Peer{table: table, address: address, baseRoundTrip: recentMinimum{periodDuration: basePeriod}}
}

// StartCall counts a call until FinishCall.
func (p *Peer) StartCall() { p.callCount.Add(1) }

// FinishCall ends a call of StartCall. If the last one ends without a reply, its wait becomes a sample of the delay.
func (p *Peer) FinishCall() {
	if p.callCount.Add(-1) > 0 {
		return
	}
	if p.isWatched.Load() {
		p.isWatched.Store(false)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.delay.EndWait(p.table.getTime())
}

// IsUnresponsive is Table.IsUnresponsive, without counting as a demand for probes.
func (p *Peer) IsUnresponsive() bool { return p.isUnresponsive.Load() }

// IsRecovering reports whether the peer is unresponsive, or was so within the time of one read.
func (p *Peer) IsRecovering() bool {
	return p.IsUnresponsive() || p.table.getTime()-time.Duration(p.returnTime.Load()) < planner.ReadTimeout
}

// RecordBytes is called whenever a part of a reply arrives.
func (p *Peer) RecordBytes() { p.lastByteTime.Store(int64(p.table.getTime())) }

// RecordReply is called at the start of each reply of the expected node.
func (p *Peer) RecordReply() {
	p.RecordBytes()
	if !p.isUnresponsive.Load() {
		return
	}
	now := p.table.getTime()
	if p.returnTime.Store(int64(now)); p.isUnresponsive.Swap(false) {
		p.mutex.Lock()
		p.delay.LimitWait(minSilenceTimeout, now)
		for class := range p.windows {
			p.windows[class].RecordReturn(now-time.Duration(p.silenceTime.Load()), minSilenceTimeout, now)
			grantSlots(&p.windows[class], now)
		}
		p.mutex.Unlock()
		p.table.recordReturn(now)
	}
}
