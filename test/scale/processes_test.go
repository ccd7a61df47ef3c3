package scale

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const (
	// settlingDuration lets the gossip of a start, or the polls of an epoch, end.
	settlingDuration = 8 * time.Second
	// idleDuration covers one idle poll of every peer.
	idleDuration = 30 * time.Second
)

// BenchmarkIdleCluster measures real server processes that hold the writable pool and get no requests.
func BenchmarkIdleCluster(b *testing.B) {
	for _, serverCount := range []int{300, 1000} {
		b.Run(fmt.Sprint("servers=", serverCount), func(b *testing.B) {
			startTime := time.Now()
			cluster := harness.Start(b, localcluster.Config{ServerCount: serverCount, RackCount: rackCount, BasePort: *basePort})
			b.ReportMetric(time.Since(startTime).Seconds(), "start-s")
			var pids []int
			for _, server := range cluster.Servers() {
				pids = append(pids, server.PID)
			}
			measureIdleServers(b, pids)
		})
	}
}

func measureIdleServers(b *testing.B, pids []int) {
	time.Sleep(settlingDuration)
	measurePhase(b, "idle", pids, func() { time.Sleep(idleDuration) })
	var totalBytes, maxBytes, maxDescriptorCount float64
	for _, pid := range pids {
		usage := readUsage(b, pid)
		totalBytes += usage.residentBytes
		maxBytes, maxDescriptorCount = max(maxBytes, usage.residentBytes), max(maxDescriptorCount, usage.descriptorCount)
	}
	b.ReportMetric(totalBytes/float64(len(pids))/1e6, "idle-mean-MB")
	b.ReportMetric(maxBytes/1e6, "idle-max-MB")
	b.ReportMetric(maxDescriptorCount, "idle-max-descriptors")
}

// BenchmarkWrongReaders fills the caches of 50,000 readers, moves every shard, and then starts one read
// on each reader at the same time. Latency counts from that time, so it includes the wait in this process.
func BenchmarkWrongReaders(b *testing.B) {
	const readerCount, workerCount, photoCount, photoSize = 50_000, 256, 1000, 4000
	cluster := harness.Start(b, localcluster.Config{ServerCount: 60, RackCount: rackCount, BasePort: *basePort})
	for range photoCount {
		_, err := cluster.TryUpload(photoSize)
		require.NoError(b, err)
	}
	photos := cluster.ListPhotos()
	cluster.RunCommand("seal", "--all", "--wait")
	parent := cluster.NewClient(cluster.Masters()[0].Address)
	readers := make([]*client.Client, readerCount)
	for index := range readers {
		readers[index] = parent.Clone()
	}
	countMasterLookups := func() float64 { return cluster.SumCounter("bellstore_master_lookups_total", cluster.Masters()...) }
	measureReads := func(name string) {
		initial, initialMasterLookupCount := parent.GetCounters(), countMasterLookups()
		latencies, startTime := make([]time.Duration, readerCount), time.Now()
		var workers errgroup.Group
		for firstIndex := range workerCount {
			workers.Go(func() (err error) {
				for index := firstIndex; index < readerCount && err == nil; index += workerCount {
					err = cluster.CheckClientRead(readers[index], photos[index%len(photos)])
					latencies[index] = time.Since(startTime)
				}
				return err
			})
		}
		require.NoError(b, workers.Wait())
		final := parent.GetCounters()
		requestCount := final.RequestCount + final.LookupCount - initial.RequestCount - initial.LookupCount
		reportLatencies(b, name, latencies)
		b.ReportMetric(float64(requestCount)/readerCount, name+"-requests/read")
		b.ReportMetric(float64(final.RedirectCount-initial.RedirectCount)/readerCount, name+"-redirects/read")
		b.ReportMetric(float64(final.MapBytes-initial.MapBytes)/readerCount, name+"-map-B/read")
		b.ReportMetric(countMasterLookups()-initialMasterLookupCount, name+"-master-lookups")
	}
	measureReads("cold")
	cluster.RunCommand("rebalance", "--fraction", "1", "--wait")
	measureReads("wrong")
	measureReads("corrected")
}
