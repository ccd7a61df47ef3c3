package hedge

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/transport"
)

const (
	// PollInterval is the period at which a slow operation checks the suspect marks of its peers.
	PollInterval = 10 * time.Millisecond

	// probeTimeout is short enough for a read to pass 4 silent servers in turn within 2 seconds.
	probeTimeout = 200 * time.Millisecond
	// minProbeInterval bounds the probe rate of one address.
	minProbeInterval = 50 * time.Millisecond
)

// Prober marks silent addresses as suspect. A slow request alone never marks an address: skipping a
// server that is only busy would turn each of its reads into 10.
type Prober struct {
	client *transport.Client
	// active holds the addresses that are being probed.
	active         sync.Map
	hedgingFanOuts *semaphore.Weighted
}

// NewProber returns a prober that sets the marks of client.
func NewProber(client *transport.Client) *Prober {
	return &Prober{client: client, hedgingFanOuts: semaphore.NewWeighted(maxHedgingFanOutCount)}
}

// IsSuspect reports whether address has failed, or has missed a probe, and has not replied since.
func (p *Prober) IsSuspect(address string) bool { return p.client.IsSuspect(address) }

func (p *Prober) areAllSuspect(peers map[transport.Peer]struct{}) bool {
	for peer := range peers {
		if !p.IsSuspect(peer.Address) {
			return false
		}
	}
	return true
}

// StartProbe checks address in the background, and sets or clears its mark.
func (p *Prober) StartProbe(address string) {
	if _, isActive := p.active.LoadOrStore(address, nil); isActive {
		return
	}
	go func() {
		if p.client.Probe(context.Background(), address, probeTimeout) != nil {
			p.client.MarkSuspect(address)
		}
		time.AfterFunc(minProbeInterval, func() { p.active.Delete(address) })
	}()
}

// SortSuspectsLast returns peers in their order, except that suspect ones come last.
func (p *Prober) SortSuspectsLast(peers []transport.Peer) []transport.Peer {
	sorted := make([]transport.Peer, 0, len(peers))
	var suspects []transport.Peer
	for _, peer := range peers {
		if p.IsSuspect(peer.Address) {
			suspects = append(suspects, peer)
		} else {
			sorted = append(sorted, peer)
		}
	}
	return append(sorted, suspects...)
}
