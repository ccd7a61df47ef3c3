package peertable

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// Peer is the entry of one address. The transport reports each call to it. Its times are on the table's clock.
type Peer struct {
	table   *Table
	address string

	wasUsed      atomic.Bool
	callCount    atomic.Int64
	lastByteTime atomic.Int64

	isSilent, isProbing atomic.Bool
	// isInDemand is set if a caller has found the peer silent since the last probe started.
	isInDemand atomic.Bool
	// failureTime is that of the last failed call or probe.
	failureTime atomic.Int64
	// probeTime is the start of the first probe that is neither answered nor refused, or zero.
	probeTime atomic.Int64

	mutex     sync.Mutex
	slotCount int
	// slotWaiters holds a chan struct{} for each call that waits for the congestion window, the oldest first.
	slotWaiters list.List
	// newestFirstEndTime is the time until which they are served in reverse order.
	newestFirstEndTime time.Duration
	// delay is the average time from a request to the start of its reply, as of delayTime.
	delay, delayTime time.Duration
	// byteTime is the average number of nanoseconds per byte of a body, as of byteTimeTime.
	byteTime     float64
	byteTimeTime time.Duration
	// latestByteTime is that of the latest body, complete or not, as of latestBodyTime.
	latestByteTime float64
	latestBodyTime time.Duration
	// requestTime is the send time of the first sampled request since the last sampled reply, or zero.
	requestTime time.Duration
}

func newPeer(table *Table, address string) *Peer {
	return &Peer{table: table, address: address}
}

// StartCall counts a call until FinishCall.
func (p *Peer) StartCall() { p.callCount.Add(1) }

// FinishCall ends a call of StartCall. If the last one ends without a reply, its wait becomes a sample of the delay.
func (p *Peer) FinishCall() {
	if p.callCount.Add(-1) > 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.requestTime != 0 {
		p.addDelaySample(p.requestTime, p.table.getTime())
	}
}

// IsSilent is Table.IsSilent, without counting as a demand for probes.
func (p *Peer) IsSilent() bool { return p.isSilent.Load() }

// RecordBytes is called whenever a part of a reply arrives.
func (p *Peer) RecordBytes() { p.lastByteTime.Store(int64(p.table.getTime())) }

// RecordReply is called at the start of each reply of the expected node.
func (p *Peer) RecordReply() {
	p.RecordBytes()
	if p.isSilent.Load() && p.isSilent.Swap(false) {
		// Requests from before the silence may be in TCP's retransmission backoff. Their wait no longer describes the peer.
		// A part of it stays, so that the backlog starts with a few calls and not with a dial for each.
		p.mutex.Lock()
		if p.requestTime != 0 {
			p.requestTime = max(p.requestTime, p.table.getTime()-minSilenceTimeout)
		}
		p.grantSlots()
		p.mutex.Unlock()
		p.table.notifyChange()
	}
}
