package photoservice

import (
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// latencyBucketCount covers reads of up to 2 minutes in protocol.TrafficReport.ReadLatencyCounts.
const latencyBucketCount = 28

// traffic counts requests twice: in totals for Prometheus, and since the last heartbeat for the master.
type traffic struct {
	directReplies, degradedReads, degradedReplies, reconstructions, partialSums, copies, cacheHits, shardReadBytes, servedBytes prometheus.Counter
	readDuration                                                                                                                prometheus.Histogram

	failedAttempts, failedHTTPReads failureCounter
	latencyCounts                   [latencyBucketCount]atomic.Uint64
	degradedReplyCount, deleteCount atomic.Uint64

	mutex                sync.Mutex
	reconstructionCounts map[clustermap.VolumeID]uint64
}

type failureCounter struct {
	durations prometheus.Observer
	mutex     sync.Mutex
	report    protocol.FailureReport
}

func (c *failureCounter) recordFailure(duration time.Duration) {
	c.durations.Observe(duration.Seconds())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.AddReport(protocol.FailureReport{Count: 1, Duration: duration})
}

// takeReport returns the failures since its last call.
func (c *failureCounter) takeReport() protocol.FailureReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	report := c.report
	c.report = protocol.FailureReport{}
	return report
}

func newTraffic(registerer prometheus.Registerer) *traffic {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	failedDurations := httpapi.RegisterFailedReadDurations(registerer)
	return &traffic{
		directReplies:   newCounter("bellstore_direct_replies_total", "Reads that asked an owner or a replica for its own copy, and succeeded."),
		degradedReads:   newCounter("bellstore_degraded_reads_total", "Reads that asked a coordinator in place of the owner. Hedges are not counted."),
		degradedReplies: newCounter("bellstore_degraded_replies_total", "Degraded reads that succeeded, cache hits included."),
		reconstructions: newCounter("bellstore_reconstructions_total", "Photos decoded from 10 shards for reads."),
		partialSums:     newCounter("bellstore_partial_sums_total", "Sums of ranges computed for the reconstructions of other servers."),
		copies:          newCounter("bellstore_reconstruction_copies_total", "Photos copied from another server's cache in place of a reconstruction."),
		cacheHits:       newCounter("bellstore_reconstruction_cache_hits_total", "Reads answered from the reconstruction cache."),
		shardReadBytes:  newCounter("bellstore_shard_read_bytes_total", "Bytes of shards and logs read for reads and reconstructions."),
		servedBytes:     newCounter("bellstore_served_bytes_total", "Bytes of needle records returned to readers."),
		readDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "bellstore_read_duration_seconds",
			Help:    "Time from the arrival of a successful read until its reply is ready to send.",
			Buckets: prometheus.ExponentialBuckets(25e-6, 4, 9),
		}),
		failedAttempts:       failureCounter{durations: failedDurations.WithLabelValues("attempt")},
		failedHTTPReads:      failureCounter{durations: failedDurations.WithLabelValues("http")},
		reconstructionCounts: map[clustermap.VolumeID]uint64{},
	}
}

// recordRead counts one reply to request, with a record of size bytes or with err.
func (t *traffic) recordRead(request *protocol.ReadRequest, duration time.Duration, size int64, err error, isFailure bool) {
	isDegraded := request.Reconstruct && !request.IsOptional() && !errors.Is(err, errcode.Busy)
	if isDegraded {
		t.degradedReads.Inc()
	}
	if err != nil {
		if isFailure {
			t.failedAttempts.recordFailure(duration)
		}
		return
	}
	t.servedBytes.Add(float64(size))
	t.readDuration.Observe(duration.Seconds())
	t.latencyCounts[min(bits.Len64(uint64(duration.Microseconds())), latencyBucketCount-1)].Add(1)
	if !request.Reconstruct {
		t.directReplies.Inc()
	}
	if isDegraded {
		t.degradedReplies.Inc()
		t.degradedReplyCount.Add(1)
	}
}

// RecordHTTPReadError counts an HTTP read that ended with err after duration, unless err is the fault of the request.
func (s *Service) RecordHTTPReadError(duration time.Duration, err error) {
	if httpapi.IsReadFailure(err) {
		s.traffic.failedHTTPReads.recordFailure(duration)
	}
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
	report := protocol.TrafficReport{DeleteCount: t.deleteCount.Swap(0), DegradedReadCount: t.degradedReplyCount.Swap(0)}
	report.FailedAttempts, report.FailedHTTPReads = t.failedAttempts.takeReport(), t.failedHTTPReads.takeReport()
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
