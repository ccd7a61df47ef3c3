package httpapi

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bellhaven-photos/bellstore/internal/router/fallback"
)

// RegisterPeerReads adds no metric if peer is nil.
func RegisterPeerReads(registry prometheus.Registerer, peer *fallback.Peer) {
	if peer != nil {
		promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{
			Name: "bellstore_peer_site_reads_total", Help: "HTTP reads that were sent to the peer site.",
		}, func() float64 { return float64(peer.CountReads()) })
	}
}
