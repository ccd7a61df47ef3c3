package peerhealth

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// PollInterval is the period at which a slow operation checks the suspect marks of its peers.
	PollInterval = 10 * time.Millisecond

	// minSilenceTimeout is short enough for a read to pass 4 silent servers in turn within 2 seconds.
	// The timeout rises toward maxSilenceTimeout only while more than 4 servers answer probes slowly.
	minSilenceTimeout = 200 * time.Millisecond
	maxSilenceTimeout = 900 * time.Millisecond
	probeTimeout      = time.Second
	// probesPerTimeout bounds the probes of one address per silence timeout.
	probesPerTimeout = 4
	// These bound the burst and the rate of the probes that hints cause to responsive servers. In an overload
	// every reply has such hints.
	maxWrongHintCount   = 64
	wrongHintsPerSecond = 2
)

// Prober marks silent addresses as suspect. A slow request alone never marks an address: skipping a
// server that is only busy would turn each of its reads into 10.
type Prober struct {
	client *transport.Client
	// active holds the addresses that are being probed.
	active         sync.Map
	roundTrips     roundTripTable
	hedgingFanOuts *semaphore.Weighted
	hintBudget     *FailureBudget
}

// NewProber returns a prober that sets the marks of client.
func NewProber(client *transport.Client) *Prober {
	return &Prober{
		client: client, hedgingFanOuts: semaphore.NewWeighted(maxHedgingFanOutCount),
		hintBudget: NewFailureBudget(maxWrongHintCount, wrongHintsPerSecond),
	}
}

// IsSuspect reports whether address has failed, or was silent during a probe, and has not replied since.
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
	if _, isActive := p.active.LoadOrStore(address, nil); !isActive {
		go p.probeAddress(address)
	}
}

// VerifyHint probes an address, which may be empty, that another process has found to be late.
func (p *Prober) VerifyHint(address string) {
	if _, isActive := p.active.Load(address); isActive || address == "" || p.IsSuspect(address) || !p.hintBudget.StartAttempt() {
		return
	}
	_, isActive := p.active.LoadOrStore(address, nil)
	go func() {
		if isActive || !p.probeAddress(address) {
			p.hintBudget.RefundAttempt()
		}
	}()
}

func (p *Prober) finishProbe(address string) {
	time.AfterFunc(p.GetSilenceTimeout()/probesPerTimeout, func() { p.active.Delete(address) })
}

// probeAddress marks address if the probe fails, or if no call receives a byte from it for the silence
// timeout. The probe stays open after that: a late reply clears the mark and keeps the connection.
func (p *Prober) probeAddress(address string) (hasReplied bool) {
	defer p.finishProbe(address)
	startTime, wasSuspect := time.Now(), p.IsSuspect(address)
	result := make(chan error, 1)
	go func() { result <- p.client.Probe(context.Background(), address, probeTimeout) }()
	for {
		receivedBytes := p.client.GetReceivedBytes(address)
		select {
		case err := <-result:
			if err == nil && !wasSuspect {
				p.roundTrips.recordRoundTrip(address, time.Since(startTime))
			} else if err != nil && !errors.Is(err, context.DeadlineExceeded) {
				p.client.MarkSuspect(address)
			}
			return err == nil
		case <-time.After(p.GetSilenceTimeout()):
			if p.client.GetReceivedBytes(address) == receivedBytes {
				p.client.MarkSuspect(address)
			}
		}
	}
}

// GetSilenceTimeout returns the time without a byte after which a probed address is suspect.
func (p *Prober) GetSilenceTimeout() time.Duration {
	return min(max(outlierFactor*p.roundTrips.getSharedDelay(), minSilenceTimeout), maxSilenceTimeout)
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
