package sites

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const (
	roundTrip      = 60 * time.Millisecond
	benchPhotoSize = 100_000
	failedDuration = time.Duration(math.MaxInt64)
)

// startDistantSites returns two clusters of 30 servers that are not attached, with roundTrip between their nodes.
func startDistantSites(b *testing.B) (first, second *harness.Cluster) {
	config := localcluster.Config{ServerCount: 30, MasterCount: 1, RackCount: 10, VolumeSize: 128 << 20, Binary: buildDistantNode(b, "")}
	return harness.StartSites(b, config)
}

// samples is sorted. A failed call has failedDuration.
type samples []time.Duration

func (s samples) getMilliseconds(quantile float64) float64 {
	return s[int(quantile*float64(len(s)-1))].Seconds() * 1000
}

func (s samples) countFailures() float64 {
	index, _ := slices.BinarySearch(s, failedDuration)
	return float64(len(s) - index)
}

// runOpenLoop starts callsPerSecond calls for duration. Each may replace the scheduled time from which it is measured.
func runOpenLoop(b *testing.B, callsPerSecond int, duration time.Duration, call func(index int, startTime *time.Time) error) samples {
	results, loopStartTime := make(samples, callsPerSecond*int(duration.Seconds())), time.Now()
	var calls sync.WaitGroup
	var firstFailure sync.Once
	for index := range results {
		startTime := loopStartTime.Add(time.Duration(index) * time.Second / time.Duration(callsPerSecond))
		time.Sleep(time.Until(startTime))
		calls.Go(func() {
			if err := call(index, &startTime); err != nil {
				results[index] = failedDuration
				firstFailure.Do(func() { b.Log(err) })
			} else {
				results[index] = time.Since(startTime)
			}
		})
	}
	calls.Wait()
	slices.Sort(results)
	return results
}

func measureHTTPReads(b *testing.B, site *harness.Cluster, servers []*localcluster.Node, photos []*harness.Photo, rate int, duration time.Duration) samples {
	return runOpenLoop(b, rate, duration, func(index int, _ *time.Time) error {
		return site.CheckHTTPRead(servers[index%len(servers)], photos[rand.IntN(len(photos))])
	})
}

// measureMirrorLag takes the time from the acknowledgement of each upload until mirror serves it without its peer.
func measureMirrorLag(b *testing.B, origin, mirror *harness.Cluster, duration time.Duration) samples {
	return runOpenLoop(b, 20, duration, func(_ int, startTime *time.Time) error {
		photo, err := origin.TryUpload(benchPhotoSize)
		if *startTime = time.Now(); err != nil {
			return err
		}
		for ; time.Since(*startTime) < time.Minute; time.Sleep(50 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(b.Context(), 250*time.Millisecond)
			_, err = mirror.Client.GetMetadata(ctx, photo.ID)
			if cancel(); err == nil {
				break
			}
		}
		return err
	})
}

// BenchmarkMirrorLag measures both directions for 60 s. After 10 s, the second site loses 2 servers and moves 5% of its shards.
func BenchmarkMirrorLag(b *testing.B) {
	for _, fault := range []string{"none", "killed", "paused"} {
		b.Run(fault, func(b *testing.B) {
			first, second := startDistantSites(b)
			first.UploadPhotos(2000)
			first.SealAll()
			second.RunCommand("site", "attach", "--wait")
			waitForLocalCopies(second, first.ListPhotos()...)
			var inbound, outbound samples
			var loops sync.WaitGroup
			loops.Go(func() { inbound = measureMirrorLag(b, first, second, time.Minute) })
			loops.Go(func() { outbound = measureMirrorLag(b, second, first, time.Minute) })
			if time.Sleep(10 * time.Second); fault != "none" {
				second.Apply(map[string]func(*localcluster.Node) error{"killed": second.Kill, "paused": second.Pause}[fault], second.Servers()[:2]...)
				second.RunCommand("rebalance", "--fraction", "0.05")
			}
			loops.Wait()
			for name, lags := range map[string]samples{"to-bad-day": inbound, "from-bad-day": outbound} {
				b.ReportMetric(lags.getMilliseconds(0.5), name+"-p50-ms")
				b.ReportMetric(lags.getMilliseconds(0.99), name+"-p99-ms")
				b.ReportMetric(lags.getMilliseconds(1), name+"-max-ms")
			}
		})
	}
}

// BenchmarkLocalReads alternates between an attached site and a cluster without a peer, which have the same photos.
func BenchmarkLocalReads(b *testing.B) {
	attached, peer := startDistantSites(b)
	single := harness.Start(b, localcluster.Config{ServerCount: 30, MasterCount: 1, RackCount: 10, VolumeSize: 128 << 20, KeyFile: harness.GenerateKeyFile(b)})
	peer.RunCommand("site", "attach", "--wait")
	results := map[*harness.Cluster]samples{}
	for _, site := range []*harness.Cluster{attached, single} {
		site.UploadPhotos(2000)
		site.SealAll()
		measureHTTPReads(b, site, site.Servers(), site.ListPhotos(), 500, 5*time.Second)
	}
	for range 6 {
		for _, site := range []*harness.Cluster{attached, single} {
			results[site] = append(results[site], measureHTTPReads(b, site, site.Servers(), site.ListPhotos(), 500, 5*time.Second)...)
		}
	}
	for name, site := range map[string]*harness.Cluster{"attached": attached, "single": single} {
		slices.Sort(results[site])
		b.ReportMetric(results[site].getMilliseconds(0.5), name+"-p50-ms")
		b.ReportMetric(results[site].getMilliseconds(0.99), name+"-p99-ms")
	}
}

// BenchmarkSiteFailures measures the refill, deletes and both-sites uploads, and then stops ever more of the first site.
func BenchmarkSiteFailures(b *testing.B) {
	first, second := startDistantSites(b)
	photos := first.UploadPhotos(6000)
	first.SealAll()
	startTime, totalBytes := time.Now(), 0
	second.RunCommand("site", "attach", "--wait")
	second.RunCommand("restore", "--from", "peer", "--all", "--wait")
	for _, photo := range photos {
		totalBytes += len(photo.Content)
	}
	b.ReportMetric(float64(totalBytes)/1e6/time.Since(startTime).Seconds(), "refill-MB/s")

	deletes := runOpenLoop(b, 50, 20*time.Second, func(index int, _ *time.Time) error { return first.TryDelete(photos[index]) })
	b.ReportMetric(deletes.getMilliseconds(0.5)/(roundTrip.Seconds()*1000), "delete-p50-round-trips")
	b.ReportMetric(deletes.getMilliseconds(0.99)/(roundTrip.Seconds()*1000), "delete-p99-round-trips")
	uploads := runOpenLoop(b, 20, 15*time.Second, func(index int, _ *time.Time) error {
		if photo, status := uploadToBothSites(first, first.Servers()[index%30], benchPhotoSize); photo == nil {
			return fmt.Errorf("upload has status %d", status)
		}
		return nil
	})
	b.ReportMetric(uploads.getMilliseconds(0.5), "both-sites-p50-ms")
	b.ReportMetric(uploads.getMilliseconds(0.99), "both-sites-p99-ms")

	members, volume := first.ListMembers(photos[0]), getVolume(photos[0])
	volumePhotos := slices.DeleteFunc(slices.Clone(photos), func(photo *harness.Photo) bool { return getVolume(photo) != volume })
	for _, lost := range [][]*localcluster.Node{members[:5], members[5:]} {
		first.KillNodes(lost...)
		reads := measureHTTPReads(b, first, first.ListServersExcept(members...), volumePhotos, 100, 8*time.Second)
		name := fmt.Sprintf("%d-down", slices.Index(members, lost[len(lost)-1])+1)
		b.ReportMetric(reads.countFailures(), name+"-failed-reads")
		b.ReportMetric(reads.getMilliseconds(0.99), name+"-p99-ms")
	}

	var reads samples
	var readLoop sync.WaitGroup
	readLoop.Go(func() {
		reads = measureHTTPReads(b, second, second.Servers(), first.ListPhotos()[1000:], 200, 15*time.Second)
	})
	first.KillNodes(append(first.Masters(), first.ListServersExcept(members...)...)...)
	startTime = time.Now()
	second.RunCommand("site", "detach", "--peer-is-stopped")
	second.WaitUntil(func() error { return second.TryDelete(photos[1000]) })
	b.ReportMetric(time.Since(startTime).Seconds(), "detach-to-delete-s")
	readLoop.Wait()
	b.ReportMetric(reads.countFailures(), "survivor-failed-reads")
	b.ReportMetric(reads.getMilliseconds(0.99), "survivor-p99-ms")
}
