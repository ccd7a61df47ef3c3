package peertable

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// An incomplete body is a sample of a rate after minBodyDuration, and any sample counts for rateSampleLifetime.
	minBodyDuration    = 50 * time.Millisecond
	rateSampleLifetime = time.Second
	// A peer is much faster than a transfer if it has more than fasterRateFactor times its rate.
	fasterRateFactor = 4
)

// recordLatestRate ignores an empty body.
func (p *Peer) recordLatestRate(size int64, duration time.Duration) {
	if size == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latestByteTime, p.latestBodyTime = float64(duration)/float64(size), p.table.getTime()
}

// CheckLinkLimit records the rate of transfer from address, and reports whether the link of this process limits it.
// It does if more peers than a volume may lose are about as slow, and they are over two thirds of those that have lately
// sent a body. Complete bodies alone would show a full link only after the seconds that they then take.
func (t *Table) CheckLinkLimit(address string, transfer *Transfer) (isLimited bool) {
	receivedBytes := transfer.receivedBytes.Load()
	duration := time.Since(transfer.StartTime) - time.Duration(transfer.headerAge.Load())
	if receivedBytes == 0 || duration < minBodyDuration {
		return false
	}
	t.GetPeer(address).recordLatestRate(receivedBytes, duration)
	now, byteTime := t.getTime(), float64(duration)/float64(receivedBytes)
	var slowPeers []*Peer
	fastCount := 0
	for _, value := range t.peers.Range {
		peer := value.(*Peer)
		peer.mutex.Lock()
		switch {
		case now-peer.latestBodyTime > rateSampleLifetime:
		case fasterRateFactor*peer.latestByteTime < byteTime:
			fastCount++
		default:
			slowPeers = append(slowPeers, peer)
		}
		peer.mutex.Unlock()
	}
	if len(slowPeers) <= max(clustermap.ParityShardCount, 2*fastCount) {
		return false
	}
	// The transfers that follow need no new proof, which would take hedges if the process has few.
	for _, peer := range slowPeers {
		peer.mutex.Lock()
		peer.latestBodyTime = now
		peer.mutex.Unlock()
	}
	t.typicalLinkDuration.addSample(byteTime*float64(transfer.size.Load()), now)
	return true
}

// GetLinkDuration returns the typical time of a whole body that the link of this process limits. It decays to zero.
func (t *Table) GetLinkDuration() time.Duration {
	return time.Duration(t.typicalLinkDuration.getValue(t.getTime()))
}
