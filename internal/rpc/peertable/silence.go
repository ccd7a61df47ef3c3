package peertable

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// A probed peer is unresponsive after silenceFactor times its delay without a byte, within these bounds. The
	// lower one lets a read pass 4 unresponsive servers in turn within 2 seconds.
	minSilenceTimeout = 200 * time.Millisecond
	maxSilenceTimeout = 900 * time.Millisecond
	silenceFactor     = 4
	// returnPeriod is that of planner.PeerState.HasJustReturned. The first reply of a peer follows its backlog of requests,
	// so the others may take as long as any attempt may lag.
	returnPeriod = planner.StallTimeout
	// Each notification makes every waiting read survey its members, and an outage ends with one return per server.
	returnNotificationInterval = minSilenceTimeout / 2
	// A peer that has sent a byte within QuietTime needs no probe.
	QuietTime = 25 * time.Millisecond
	// An unresponsive peer is probed every ProbeInterval while callers ask about it, and otherwise at most every
	// idleProbeInterval. That exceeds the interval of polls, whose failures then replace the probes.
	ProbeInterval     = 500 * time.Millisecond
	idleProbeInterval = 3 * ProbeInterval
	ProbeTimeout      = 2 * ProbeInterval
	// That interval grows to idleBackoffFactor times the time without a demand. All idle clients would otherwise
	// dial all servers in the second in which an outage ends.
	idleBackoffFactor = 4
)

// IsUnresponsive reports whether address has failed a call, or has left a probe unanswered, and has not replied since.
// A slow request alone never makes a peer unresponsive: skipping a busy server would turn each of its reads into 10.
func (t *Table) IsUnresponsive(address string) bool {
	peer := t.findPeer(address)
	return peer != nil && peer.checkSilence()
}

// checkSilence counts as a demand for probes. It starts one if the last failure is too old to describe the peer.
func (p *Peer) checkSilence() (isUnresponsive bool) {
	if !p.isUnresponsive.Load() {
		return false
	}
	setFlag(&p.wasUsed)
	if !p.isInDemand.Load() && !p.isInDemand.Swap(true) {
		now := p.table.getTime()
		if p.demandTime.Store(int64(now)); now-time.Duration(p.failureTime.Load()) > idleProbeInterval {
			p.failureTime.Store(int64(now))
			p.startProbe()
		}
	}
	return true
}

// GetSilenceDuration returns the time for which probes of address have had neither a reply nor a refusal.
// A server that shuts down refuses them, and still finishes its requests.
func (t *Table) GetSilenceDuration(address string) time.Duration {
	if peer := t.findPeer(address); peer != nil {
		return peer.getSilenceDuration(t.getTime())
	}
	return 0
}

func (p *Peer) getSilenceDuration(now time.Duration) time.Duration {
	if probeTime := p.probeTime.Load(); probeTime > p.lastByteTime.Load() {
		return now - time.Duration(probeTime)
	}
	return 0
}

// GetSilenceTimeout returns the time without a byte after which a probed address is unresponsive.
func (t *Table) GetSilenceTimeout(address string) time.Duration {
	now := t.getTime()
	delay, distance := t.getTypicalDelay(now), time.Duration(0)
	if peer := t.findPeer(address); peer != nil {
		peer.mutex.Lock()
		delay = max(delay, peer.delay.GetAverage(now), peer.windows[planner.DirectCall].GetAverage(now))
		peer.mutex.Unlock()
		// The distance does not vary, so it counts once, unless the call may need the round trips of a dial.
		if now-time.Duration(peer.lastByteTime.Load()) < planner.HalfLife {
			distance = t.leastDelay.getValue(now)
		}
	}
	return min(distance+max(silenceFactor*(delay-distance), minSilenceTimeout), maxSilenceTimeout)
}

// MarkFailed makes address unresponsive until it replies to a probe or to any other call.
func (t *Table) MarkFailed(address string) {
	peer := t.GetPeer(address)
	peer.recordFailure()
	peer.startProbes()
}

// StartProbe finds out in the background whether address is unresponsive, and reports whether that costs a new probe.
func (t *Table) StartProbe(address string) (hasStartedProbe bool) {
	return t.GetQuietDuration(address) >= QuietTime && t.GetPeer(address).startProbes()
}

// recordReturn has the other unresponsive peers probed if they are in demand, because servers return together as they fail together.
func (t *Table) recordReturn(now time.Duration) {
	t.notifyReturn()
	time.AfterFunc(returnPeriod, t.notifyReturn)
	if previous := t.returnProbeTime.Load(); now-time.Duration(previous) < ProbeInterval || !t.returnProbeTime.CompareAndSwap(previous, int64(now)) {
		return
	}
	for _, value := range t.peers.Range {
		if peer := value.(*Peer); peer.IsUnresponsive() && now-time.Duration(peer.demandTime.Load()) < ProbeTimeout {
			peer.startProbe()
		}
	}
}

// notifyReturn is notifyChange, at most once per returnNotificationInterval.
func (t *Table) notifyReturn() {
	if t.returnCount.Add(1) == 1 {
		t.flushReturns()
	}
}

func (t *Table) flushReturns() {
	count := t.returnCount.Load()
	t.notifyChange()
	time.AfterFunc(returnNotificationInterval, func() {
		if t.returnCount.Add(-count) > 0 {
			t.flushReturns()
		}
	})
}

// ProbeWhileCalling is Watch, repeated until no call to address is in flight.
func (t *Table) ProbeWhileCalling(address string) {
	peer := t.GetPeer(address)
	peer.isWatched.Store(true)
	peer.startProbes()
}

func (p *Peer) recordFailure() {
	p.failureTime.Store(int64(p.table.getTime()))
	p.markUnresponsive()
}

func (p *Peer) markUnresponsive() {
	if !p.isUnresponsive.Swap(true) {
		now := int64(p.table.getTime())
		p.silenceTime.Store(now)
		p.demandTime.Store(now)
		p.table.notifyChange()
	}
}

func (p *Peer) startProbes() (hasStarted bool) {
	if hasStarted = !p.isProbing.Load() && !p.isProbing.Swap(true); hasStarted {
		go p.runProbes()
	}
	return hasStarted
}

// runProbes is the one probe loop. It ends when the peer is not unresponsive, or has expired. It also runs in an
// idle process, whose next operation would otherwise avoid a server that returned long ago.
func (p *Peer) runProbes() {
	t := p.table
	if !p.isUnresponsive.Load() {
		if t.getTime()-time.Duration(p.lastByteTime.Load()) >= QuietTime {
			p.startProbe()
		}
		// A pause of this process, in which it reads no reply, uses up only one of the steps.
		step := t.GetSilenceTimeout(p.address) / silenceFactor
		for range silenceFactor {
			wait.Sleep(t.ctx, step)
		}
		if t.ctx.Err() == nil && p.getSilenceDuration(t.getTime()) > 0 {
			p.markUnresponsive()
		}
	}
	// The first interval is short, because callers avoid a server that failed only once until it replies.
	for interval := QuietTime; p.isUnresponsive.Load() && wait.Sleep(t.ctx, interval); interval = ProbeInterval {
		if t.findPeer(p.address) != p {
			return
		}
		failureTime := time.Duration(p.failureTime.Load())
		idleInterval := max(idleBackoffFactor*(failureTime-time.Duration(p.demandTime.Load())), idleProbeInterval)
		isDue := p.isInDemand.Swap(false) || interval == QuietTime || t.getTime()-failureTime >= idleInterval
		if isDue && p.isUnresponsive.Load() {
			p.failureTime.Store(int64(t.getTime()))
			p.startProbe()
		}
	}
	if p.isProbing.Store(false); t.ctx.Err() == nil && (p.isUnresponsive.Load() || p.isWatched.Load() && p.callCount.Load() > 0) {
		p.startProbes()
	}
}

// startProbe does not wait for the result, so a probe that a partition swallows does not delay the next.
func (p *Peer) startProbe() {
	now := p.table.getTime()
	if p.getSilenceDuration(now) == 0 {
		p.probeTime.Store(int64(now))
	}
	go func() {
		ctx, cancel := context.WithTimeout(p.table.ctx, ProbeTimeout)
		defer cancel()
		if err := p.table.sendProbe(ctx, p.address); err == nil {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.answeredSendTime = max(p.answeredSendTime, now)
		} else if !errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			p.probeTime.Store(0)
			p.recordFailure()
			p.startProbes()
		}
	}()
}

// GetQuietDuration returns the time since the last byte from address.
func (t *Table) GetQuietDuration(address string) time.Duration {
	return t.getTime() - time.Duration(t.GetPeer(address).lastByteTime.Load())
}

// HasReplyWithin reports whether any peer has sent a byte in the last duration.
func (t *Table) HasReplyWithin(duration time.Duration) bool {
	for _, value := range t.peers.Range {
		if t.getTime()-time.Duration(value.(*Peer).lastByteTime.Load()) < duration {
			return true
		}
	}
	return false
}
