// Package readbench measures each kind of healthy read on real processes.
package readbench

import (
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/autotune"
	"github.com/bellhaven-photos/bellstore/internal/bench/fault"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/tlstest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const concurrency = 32

func TestMain(m *testing.M) { harness.Main(m) }

type dataset struct {
	name             string
	photoCount       int
	minSize, maxSize int
	usesTLS          bool
}

var (
	typicalPhotos = dataset{name: "300KB", photoCount: 3000, minSize: 50_000, maxSize: 550_000}
	allDatasets   = []dataset{
		{name: "2KB", photoCount: 3000, minSize: 2000, maxSize: 2000},
		typicalPhotos,
		{name: "300KB-TLS", photoCount: 3000, minSize: 50_000, maxSize: 550_000, usesTLS: true},
		{name: "20MB", photoCount: 40, minSize: 20_000_000, maxSize: 20_000_000},
	}
)

// fixture is a cluster that holds a sealed dataset.
type fixture struct {
	*harness.Cluster
	photos        []*harness.Photo
	httpTransport *http.Transport
}

func startFixture(b *testing.B, selected dataset) *fixture {
	var config localcluster.Config
	if selected.usesTLS {
		path := tlstest.CreatePEMFile(b)
		var err error
		config.TLS, err = transport.LoadTLS(transport.TLSFiles{CA: path})
		require.NoError(b, err)
		config.Environment = []string{"BELLSTORE_TLS_CERT=" + path, "BELLSTORE_TLS_KEY=" + path, "BELLSTORE_TLS_CA=" + path}
	}
	cluster := harness.Start(b, config)
	runConcurrently(b, selected.photoCount, func(int) error {
		_, err := cluster.TryUpload(selected.minSize + rand.IntN(selected.maxSize-selected.minSize+1))
		return err
	})
	cluster.RunCommand("seal", "--all", "--wait")
	httpTransport := &http.Transport{TLSClientConfig: config.TLS, MaxIdleConnsPerHost: concurrency}
	b.Cleanup(httpTransport.CloseIdleConnections)
	return &fixture{Cluster: cluster, photos: cluster.ListPhotos(), httpTransport: httpTransport}
}

// runConcurrently calls action for each index below count, in a closed loop.
func runConcurrently(b *testing.B, count int, action func(index int) error) {
	var workers errgroup.Group
	var startedCount atomic.Int64
	for range concurrency {
		workers.Go(func() (err error) {
			for err == nil {
				index := int(startedCount.Add(1)) - 1
				if index >= count {
					break
				}
				err = action(index)
			}
			return err
		})
	}
	require.NoError(b, workers.Wait())
}

func (f *fixture) evictShards(b *testing.B) {
	for _, server := range f.Servers() {
		for _, path := range fault.ListShardPaths(server) {
			file, err := vfs.OS.Open(path)
			require.NoError(b, err)
			file.DropCache()
			require.NoError(b, file.Close())
		}
	}
}

// usage holds counters since the start of the processes.
type usage struct{ serverSeconds, clientSeconds, diskBytes float64 }

func (f *fixture) readUsage(b *testing.B) usage {
	total := usage{clientSeconds: autotune.GetProcessCPUTime().Seconds()}
	for _, server := range f.Servers() {
		process, err := procfs.NewProc(server.PID)
		require.NoError(b, err)
		stat, err := process.Stat()
		require.NoError(b, err)
		counters, err := process.IO()
		require.NoError(b, err)
		total.serverSeconds += stat.CPUTime()
		total.diskBytes += float64(counters.ReadBytes)
	}
	return total
}

func (f *fixture) reportUsage(b *testing.B, initial usage, readCount int) {
	final := f.readUsage(b)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(readCount)/b.Elapsed().Seconds(), "reads/s")
	b.ReportMetric((final.serverSeconds-initial.serverSeconds)*1e6/float64(readCount), "server-µs/read")
	b.ReportMetric((final.clientSeconds-initial.clientSeconds)*1e6/float64(readCount), "client-µs/read")
	if final.diskBytes > initial.diskBytes {
		b.ReportMetric((final.diskBytes-initial.diskBytes)/1e3/float64(readCount), "disk-KB/read")
	}
}
