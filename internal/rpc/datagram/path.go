package datagram

import (
	"net/netip"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// silenceTimeout is the time without a reply after which the caller must also use TCP. The peer may be down,
	// of an older release, or behind a firewall that passes only TCP.
	silenceTimeout = 200 * time.Millisecond
	// probeInterval bounds the rate of the probes of one peer.
	probeInterval = 500 * time.Millisecond
)

// path is what an endpoint knows of the datagrams to one peer.
type path struct {
	address netip.AddrPort
	// hasReplied is set once the peer has answered on address.
	hasReplied bool
	// requestTime is that of the first request since the last reply, or zero.
	requestTime time.Time
	probeTime   time.Time
}

func (p *path) isOpen(now time.Time) bool {
	return p.hasReplied && (p.requestTime.IsZero() || now.Sub(p.requestTime) < silenceTimeout)
}

// RecordAddress is called when peer has answered over TCP on address. It sends a probe unless peer answers datagrams there.
func (e *Endpoint) RecordAddress(peer clustermap.ServerID, address netip.AddrPort) {
	if e == nil {
		return
	}
	probes, now := e.NewBatch(), time.Now()
	defer probes.Send()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	known := e.paths[peer]
	if known == nil || known.address != address {
		known = &path{address: address}
		e.paths[peer] = known
	}
	if !known.isOpen(now) && address.IsValid() && now.Sub(known.probeTime) >= probeInterval {
		known.probeTime = now
		probes.addRequest(peer, address, nil)
	}
}

// startRequest returns the address of peer if it has ever answered there, and else the zero value.
func (e *Endpoint) startRequest(peer clustermap.ServerID, now time.Time) (_ netip.AddrPort, isOpen bool) {
	if e == nil {
		return netip.AddrPort{}, false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	known := e.paths[peer]
	if known == nil || !known.hasReplied {
		return netip.AddrPort{}, false
	}
	if known.requestTime.IsZero() {
		known.requestTime = now
	}
	return known.address, known.isOpen(now)
}

func (e *Endpoint) recordReply(peer clustermap.ServerID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if known := e.paths[peer]; known != nil {
		known.hasReplied, known.requestTime = true, time.Time{}
	}
}
