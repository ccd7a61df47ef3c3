package backup_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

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
	benchmarkPhotoCount = 10_000
	benchmarkVolumeSize = 2 << 30
	readInterval        = 2 * time.Millisecond
)

func startLoaded(b *testing.B, url string, config localcluster.Config) (cluster, []client.ID) {
	loaded, content := startCluster(b, url, config), harness.GenerateContent(benchmarkPhotoSize)
	ids := make([]client.ID, benchmarkPhotoCount)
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

// BenchmarkReadsBesideABackup reports the read p99 beside a seal, and before, during and after a first backup. Run it with -benchtime 1x.
func BenchmarkReadsBesideABackup(b *testing.B) {
	source, ids := startLoaded(b, "file://"+b.TempDir(), localcluster.Config{VolumeSize: benchmarkVolumeSize})
	b.ReportMetric(source.measureReads(ids, source.SealAll), "seal-p99-ms")
	sleep := func() { time.Sleep(5 * time.Second) }
	source.measureReads(ids, sleep)
	b.ReportMetric(source.measureReads(ids, sleep), "before-p99-ms")
	startTime := time.Now()
	b.ReportMetric(source.measureReads(ids, func() { source.RunCommand("backup", "--initialize", "--wait") }), "during-p99-ms")
	b.ReportMetric(benchmarkPhotoSize*benchmarkPhotoCount/1e6/time.Since(startTime).Seconds(), "backup-MB/s")
	b.ReportMetric(source.measureReads(ids, sleep), "after-p99-ms")
}

// BenchmarkCopyRates reports the rates of a seal, a first backup, a verification and a restore of the same photos.
// Each is the time of its whole command. Run it with -benchtime 1x.
func BenchmarkCopyRates(b *testing.B) {
	b.Run("directory", func(b *testing.B) { measureRates(b, "file://"+b.TempDir(), nil) })
	b.Run("bucket", func(b *testing.B) { measureRates(b, bucketURL, s3test.Start(b)) })
}

func measureRates(b *testing.B, url string, environment []string) {
	config := localcluster.Config{Environment: environment, VolumeSize: benchmarkVolumeSize}
	measureRate := func(name string, c cluster, arguments ...string) {
		startTime := time.Now()
		c.RunCommand(arguments...)
		b.ReportMetric(benchmarkPhotoSize*benchmarkPhotoCount/1e6/time.Since(startTime).Seconds(), name+"-MB/s")
	}
	source, _ := startLoaded(b, url, config)
	measureRate("seal", source, "seal", "--all", "--wait")
	measureRate("backup", source, "backup", "--initialize", "--wait")
	measureRate("verify", source, "backup", "verify")
	source.destroy()
	measureRate("restore", startCluster(b, url, config), restoreArguments...)
}
