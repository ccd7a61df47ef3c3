package backup_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore/s3store/s3test"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/wait"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const (
	benchmarkPhotoSize  = 300_000
	benchmarkVolumeSize = 2 << 30
	readInterval        = 2 * time.Millisecond
)

var benchmarkPhotoCount = flag.Int("photo-count", 10_000, "photos of the benchmark, which needs 5 times their size on the disk")

func startLoaded(b *testing.B, url string, config localcluster.Config, photoCount int) (cluster, []client.ID) {
	loaded, content := startCluster(b, url, config), harness.GenerateContent(benchmarkPhotoSize)
	ids := make([]client.ID, photoCount)
	var uploads errgroup.Group
	uploads.SetLimit(16)
	for index := range ids {
		uploads.Go(func() (err error) {
			ids[index], err = loaded.Client.Put(b.Context(), content, "image/jpeg")
			return err
		})
	}
	require.NoError(b, uploads.Wait())
	// Jobs are paced for a second after the last upload.
	time.Sleep(2 * time.Second)
	return loaded, ids
}

// measureReads returns the p99 in milliseconds of open-loop reads of random photos while run runs.
func (c cluster) measureReads(ids []client.ID, run func()) float64 {
	var mutex sync.Mutex
	var latencies []time.Duration
	var reads sync.WaitGroup
	ctx, stop := context.WithCancel(c.T.Context())
	defer stop()
	reads.Go(func() {
		for next := time.Now(); wait.Sleep(ctx, time.Until(next)); next = next.Add(readInterval) {
			scheduledTime := next
			reads.Go(func() {
				_, err := c.Client.Get(c.T.Context(), ids[rand.N(len(ids))])
				assert.NoError(c.T, err)
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(scheduledTime))
			})
		}
	})
	run()
	stop()
	reads.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100].Seconds() * 1000
}

// measureRate reports the rate of the whole command, which moves photoCount photos.
func (c cluster) measureRate(b *testing.B, name string, photoCount int, arguments ...string) {
	startTime := time.Now()
	c.RunCommand(arguments...)
	b.ReportMetric(float64(benchmarkPhotoSize*photoCount)/1e6/time.Since(startTime).Seconds(), name+"-MB/s")
}

// reportPeakMemory reports the largest peak of the resident memory of any server since its start.
func (c cluster) reportPeakMemory(b *testing.B, name string) {
	var peakBytes uint64
	for _, server := range c.Servers() {
		process, err := procfs.NewProc(server.PID)
		require.NoError(b, err)
		status, err := process.NewStatus()
		require.NoError(b, err)
		peakBytes = max(peakBytes, status.VmHWM)
	}
	b.ReportMetric(float64(peakBytes)/(1<<20), name+"-peak-MiB")
}

// BenchmarkBackup measures each target of the backup. Run it with -benchtime 1x.
func BenchmarkBackup(b *testing.B) {
	for _, photoCount := range []int{*benchmarkPhotoCount / 4, *benchmarkPhotoCount} {
		b.Run(fmt.Sprint("directory/photos=", photoCount), func(b *testing.B) { measureRates(b, "file://"+b.TempDir(), nil, photoCount) })
	}
	b.Run("bucket", func(b *testing.B) { measureRates(b, bucketURL, s3test.Start(b), *benchmarkPhotoCount) })
	b.Run("reads", measureReadsBesideABackup)
	for _, serverCount := range []int{14, 28} {
		b.Run(fmt.Sprint("scaling/servers=", serverCount), func(b *testing.B) { measureScaling(b, serverCount) })
	}
}

func measureRates(b *testing.B, url string, environment []string, photoCount int) {
	config := localcluster.Config{Environment: environment, VolumeSize: benchmarkVolumeSize}
	source, _ := startLoaded(b, url, config, photoCount)
	source.measureRate(b, "seal", photoCount, "seal", "--all", "--wait")
	// The peak then excludes the uploads and the seal.
	source.destroy()
	source.RestartNodes(source.listNodes()...)
	source.WaitUntil(func() error {
		_, err := source.TryCommand("status")
		return err
	})
	source.measureRate(b, "backup", photoCount, "backup", "--initialize", "--wait")
	source.measureRate(b, "verify", photoCount, "backup", "verify")
	source.reportPeakMemory(b, "backup")
	source.destroy()
	target := startCluster(b, url, config)
	target.measureRate(b, "restore", photoCount, restoreArguments...)
	target.reportPeakMemory(b, "restore")
}

// measureReadsBesideABackup reports the read p99 before, during and after a first backup.
func measureReadsBesideABackup(b *testing.B) {
	source, ids := startLoaded(b, "file://"+b.TempDir(), localcluster.Config{VolumeSize: benchmarkVolumeSize}, *benchmarkPhotoCount)
	source.SealAll()
	sleep := func() { time.Sleep(5 * time.Second) }
	source.measureReads(ids, sleep)
	b.ReportMetric(source.measureReads(ids, sleep), "before-p99-ms")
	b.ReportMetric(source.measureReads(ids, func() { source.measureRate(b, "backup", len(ids), "backup", "--initialize", "--wait") }), "during-p99-ms")
	b.ReportMetric(source.measureReads(ids, sleep), "after-p99-ms")
}

// measureScaling limits each request to the store, as a distant one does, so that the shared cores do not limit the rate.
func measureScaling(b *testing.B, serverCount int) {
	// That makes several volumes for each job slot.
	const photoCount = 1200
	proxy := startProxy(b, s3test.Start(b))
	proxy.bytesPerSecond.Store(500_000)
	config := localcluster.Config{Environment: proxy.environment, ServerCount: serverCount}
	source, _ := startLoaded(b, bucketURL, config, photoCount)
	source.SealAll()
	source.measureRate(b, "backup", photoCount, "backup", "--initialize", "--wait")
	source.destroy()
	// A restore reads the needles of 10 shards at once.
	proxy.bytesPerSecond.Store(100_000)
	startCluster(b, bucketURL, config).measureRate(b, "restore", photoCount, restoreArguments...)
}
