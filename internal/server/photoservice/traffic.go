package photoservice

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// latencyBucketCount covers reads of up to 2 minutes in protocol.TrafficReport.ReadLatencyCounts.
const latencyBucketCount = 28

// traffic counts requests twice: in totals for Prometheus, and since the last heartbeat for the master.
type traffic struct {
	degradedReads, reconstructions, cacheHits, shardReadBytes, servedBytes prometheus.Counter
	readDuration                                                           prometheus.Histogram

	latencyCounts [latencyBucketCount]atomic.Uint64
	deleteCount   atomic.Uint64

	mutex                sync.Mutex
	reconstructionCounts map[clustermap.VolumeID]uint64
}

func newTraffic(registerer prometheus.Registerer) *traffic {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &traffic{
		degradedReads:   newCounter("bellstore_degraded_reads_total", "Reads that asked a coordinator in place of the owner. Hedges of photos up to 4 MiB are not counted."),
		reconstructions: newCounter("bellstore_reconstructions_total", "Photos decoded from 10 shards for reads."),
		cacheHits:       newCounter("bellstore_reconstruction_cache_hits_total", "Reads answered from the reconstruction cache."),
		shardReadBytes:  newCounter("bellstore_shard_read_bytes_total", "Bytes of shards and logs read for reads and reconstructions."),
		servedBytes:     newCounter("bellstore_served_bytes_total", "Bytes of needle records returned to readers."),
		readDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "bellstore_read_duration_seconds",
			Help:    "Time from the arrival of a successful read until its reply is ready to send.",
			Buckets: prometheus.ExponentialBuckets(25e-6, 4, 9),
		}),
		reconstructionCounts: map[clustermap.VolumeID]uint64{},
	}
}

func (t *traffic) recordRead(duration time.Duration, size int64) {
	t.servedBytes.Add(float64(size))
	t.readDuration.Observe(duration.Seconds())
	t.latencyCounts[min(bits.Len64(uint64(duration.Microseconds())), latencyBucketCount-1)].Add(1)
}

func (t *traffic) recordReconstruction(volume clustermap.VolumeID) {
	t.reconstructions.Inc()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reconstructionCounts[volume]++
}

// TakeTraffic returns the counts since its last call. UploadCount is zero.
func (s *Service) TakeTraffic() protocol.TrafficReport {
	t := s.traffic
	report := protocol.TrafficReport{DeleteCount: t.deleteCount.Swap(0)}
	counts := make([]uint64, latencyBucketCount)
	for index := range counts {
		if counts[index] = t.latencyCounts[index].Swap(0); counts[index] > 0 {
			report.ReadCount += counts[index]
			report.ReadLatencyCounts = counts[:index+1]
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	report.ReconstructionCounts, t.reconstructionCounts = t.reconstructionCounts, map[clustermap.VolumeID]uint64{}
	return report
}
