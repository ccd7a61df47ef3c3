// Package peertable holds what a process knows of each address that it calls: whether it is unresponsive, and
// how soon it would complete a request. See docs/read-path.md.
package peertable

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// Table is safe for concurrent use.
type Table struct {
	// ctx ends the probes.
	ctx       context.Context
	sendProbe func(ctx context.Context, address string) error
	startTime time.Time
	// peers maps an address to its *Peer.
	peers sync.Map
	// local has the windows of the work in this process.
	local *Peer
	// returnProbeTime is when the end of a silence last had the other unresponsive peers probed.
	returnProbeTime atomic.Int64
	// returnCount counts the calls of notifyReturn that have had no notification, or whose interval still runs.
	returnCount atomic.Int64
	// changed is closed and replaced when a peer becomes unresponsive or replies again.
	changed atomic.Pointer[chan struct{}]

	// typicalReadDelay is separate, because the polls of a server outnumber its reads, and wait for no disk.
	typicalDelay, typicalReadDelay, typicalByteTime, typicalLinkDuration median
	leastDelay                                                           recentMinimum
	queueing                                                             queueingEstimate
}

// New returns an empty table. sendProbe returns nil if a node on address has replied.
func New(ctx context.Context, sendProbe func(ctx context.Context, address string) error) *Table {
	// The offset keeps every time on the table's clock above zero, which means "never".
	table := &Table{ctx: ctx, sendProbe: sendProbe, startTime: time.Now().Add(-time.Hour)}
	table.local, table.typicalByteTime.idleValue = newPeer(table, ""), defaultByteTime
	table.leastDelay.periodDuration = planner.HalfLife
	table.queueing.latestExcess.periodDuration = latestPeriod
	table.changed.Store(new(make(chan struct{})))
	return table
}

func (t *Table) getTime() time.Duration { return time.Since(t.startTime) }

func (t *Table) findPeer(address string) *Peer {
	value, _ := t.peers.Load(address)
	peer, _ := value.(*Peer)
	return peer
}

// GetProbedPeer returns the entry of address. Unlike GetPeer, it does not keep it from expiring.
func (t *Table) GetProbedPeer(address string) *Peer {
	if peer := t.findPeer(address); peer != nil {
		return peer
	}
	value, _ := t.peers.LoadOrStore(address, newPeer(t, address))
	return value.(*Peer)
}

// GetPeer returns the entry of address.
func (t *Table) GetPeer(address string) *Peer {
	peer := t.GetProbedPeer(address)
	setFlag(&peer.wasUsed)
	return peer
}

// RemoveUnused removes the entries that nothing has used since its last call, which ends their probes.
func (t *Table) RemoveUnused() {
	for address, value := range t.peers.Range {
		if peer := value.(*Peer); !peer.wasUsed.Swap(false) && peer.callCount.Load() == 0 {
			t.peers.CompareAndDelete(address, peer)
		}
	}
}

// Changed returns a channel that is closed when IsUnresponsive or planner.PeerState.HasJustReturned next changes for any address.
func (t *Table) Changed() <-chan struct{} { return *t.changed.Load() }

func (t *Table) notifyChange() { close(*t.changed.Swap(new(make(chan struct{})))) }

// CountCalls returns the number of calls in flight to address.
func (t *Table) CountCalls(address string) int {
	if peer := t.findPeer(address); peer != nil {
		return int(peer.callCount.Load())
	}
	return 0
}

// setFlag writes only on a change, so that the cache line of a busy peer stays shared between cores.
func setFlag(flag *atomic.Bool) {
	if !flag.Load() {
		flag.Store(true)
	}
}
