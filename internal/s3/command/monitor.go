package command

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bellhaven-photos/bellstore/internal/s3/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const probeInterval = time.Second

// monitor probes the index and the store, so that the callers of /readyz and /metrics cause no queries.
type monitor struct {
	store                                     *objectstore.Store
	isReady                                   atomic.Bool
	reachability                              *prometheus.GaugeVec
	attemptCount, garbageCount, retainedCount prometheus.Gauge
}

func newMonitor(store *objectstore.Store, registry prometheus.Registerer) *monitor {
	factory := promauto.With(registry)
	return &monitor{
		store: store,
		reachability: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "bellstore_s3_backend_reachable", Help: "1 if the last probe of the index or of the store succeeded.",
		}, []string{"backend"}),
		attemptCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "bellstore_s3_uncommitted_photos", Help: "Upload attempts of all gateways that are neither committed nor abandoned, up to 10,000.",
		}),
		garbageCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "bellstore_s3_queued_deletions", Help: "Entries in the deletion queue of all gateways, up to 10,000.",
		}),
		retainedCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "bellstore_s3_retained_versions", Help: "Overwritten versions that stay until the backup, the peer site and the index's archive cover the overwrite, up to 10,000.",
		}),
	}
}

func (m *monitor) runProbes(ctx context.Context) {
	for isFirst := true; ; isFirst = false {
		_, storeErr := m.store.Client.FetchClusterID(ctx)
		err := errors.Join(m.recordProbe("store", storeErr), m.recordProbe("index", m.probeIndex(ctx)))
		if hasChanged := m.isReady.Swap(err == nil) != (err == nil) || isFirst; hasChanged && err == nil {
			m.store.Logger.Info("the gateway is ready")
		} else if hasChanged && ctx.Err() == nil {
			m.store.Logger.Warn("the gateway is not ready", "cluster_id", m.store.Index.GetClusterID(), "error", err)
		}
		if !wait.Sleep(ctx, probeInterval) {
			return
		}
	}
}

func (m *monitor) probeIndex(ctx context.Context) error {
	attemptCount, garbageCount, err := m.store.Index.CountBacklog(ctx)
	if err != nil {
		return err
	}
	m.attemptCount.Set(float64(attemptCount))
	m.garbageCount.Set(float64(garbageCount))
	retainedCount, err := m.store.Index.CountReplaced(ctx)
	if err == nil {
		m.retainedCount.Set(float64(retainedCount))
	}
	return err
}

func (m *monitor) recordProbe(backend string, err error) error {
	if gauge := m.reachability.WithLabelValues(backend); err == nil {
		gauge.Set(1)
	} else {
		gauge.Set(0)
	}
	return err
}
