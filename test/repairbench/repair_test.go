// Package repairbench measures the repair rate of any release beside reads, on real processes. See docs/scaling.md.
package repairbench

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
)

var (
	program        = flag.String("bellstore", "bellstore", "program to measure")
	basePort       = flag.Int("base-port", 21000, "first port of the cluster")
	serverCount    = flag.Int("servers", 30, "number of servers")
	rackCount      = flag.Int("racks", 15, "number of racks")
	shardMegabytes = flag.Int("shard-mb", 30, "size of a shard, in MB")
	volumeCount    = flag.Int("volumes", 30, "number of volumes")
	readRate       = flag.Int("read-rate", 1000, "reads per second, over HTTP")
	jobShare       = flag.Int("job-share", 0, "argument of the job-share command before the repairs; 0 omits the command")
)

const (
	photoSize       = 300_000
	healthyDuration = 5 * time.Second
)

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}, Timeout: 10 * time.Second}

type photo struct {
	ID      string
	content []byte
}

// uploadPhotos fills about volumeCount volumes.
func (c *cluster) uploadPhotos(volumeCount int) []*photo {
	pool := make([]byte, 100*photoSize)
	_, _ = cryptorand.Read(pool) // It never fails.
	// The last uploads would start new volumes.
	photos := make([]*photo, volumeCount**shardMegabytes*10e6/photoSize*95/100)
	for index := range photos {
		photos[index] = &photo{content: pool[rand.IntN(len(pool)-photoSize):][:photoSize]}
	}
	require.NoError(c.b, parallel.RunAll(photos, 32, func(uploaded *photo) error {
		response, err := httpClient.Post("http://"+c.servers[rand.IntN(len(c.servers))].Address+"/v1/photos", "image/jpeg", bytes.NewReader(uploaded.content))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(uploaded)
	}))
	return slices.DeleteFunc(photos, func(uploaded *photo) bool { return uploaded.ID == "" })
}

func readPhoto(server *localcluster.Node, expected *photo) (isCorrect bool) {
	response, err := httpClient.Get("http://" + server.Address + "/v1/photos/" + expected.ID)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var part [32 << 10]byte
	for remainder := expected.content; len(remainder) > 0; {
		count, err := io.ReadFull(response.Body, part[:min(len(part), len(remainder))])
		if err != nil || !bytes.Equal(part[:count], remainder[:count]) {
			return false
		}
		remainder = remainder[count:]
	}
	return true
}

// measureP99 reads in an open loop while run runs. It returns the p99, in milliseconds, of the reads that were
// scheduled after the time that run returns. A failed read counts as infinitely slow.
func (c *cluster) measureP99(servers []*localcluster.Node, photos []*photo, run func() (startTime time.Time)) float64 {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var readers sync.WaitGroup
	var mutex sync.Mutex
	samples := map[time.Time]float64{}
	readers.Go(func() {
		for dueTime := time.Now(); ctx.Err() == nil; dueTime = dueTime.Add(time.Second / time.Duration(*readRate)) {
			time.Sleep(time.Until(dueTime))
			scheduledTime := dueTime
			readers.Go(func() {
				latency := math.Inf(1)
				if readPhoto(servers[rand.IntN(len(servers))], photos[rand.IntN(len(photos))]) {
					latency = time.Since(scheduledTime).Seconds() * 1000
				}
				mutex.Lock()
				defer mutex.Unlock()
				samples[scheduledTime] = latency
			})
		}
	})
	startTime := run()
	cancel()
	readers.Wait()
	maps.DeleteFunc(samples, func(scheduledTime time.Time, _ float64) bool { return scheduledTime.Before(startTime) })
	latenciesBySecond := make([][]float64, time.Since(startTime)/time.Second+1)
	for scheduledTime, latency := range samples {
		second := scheduledTime.Sub(startTime) / time.Second
		latenciesBySecond[second] = append(latenciesBySecond[second], latency)
	}
	var timeline []string
	for _, latencies := range latenciesBySecond {
		if len(latencies) > 0 {
			timeline = append(timeline, fmt.Sprintf("%.1f/%.1f", computePercentile(latencies, 50), computePercentile(latencies, 99)))
		}
	}
	c.b.Logf("p50/p99 of each second, in ms: %v", timeline)
	return computePercentile(slices.Collect(maps.Values(samples)), 99)
}

func computePercentile(samples []float64, percent int) float64 {
	slices.Sort(samples)
	return samples[(len(samples)-1)*percent/100]
}

func (c *cluster) measureHealthyReads(readers []*localcluster.Node, photos []*photo) {
	c.b.ReportMetric(c.measureP99(readers, photos, func() time.Time {
		time.Sleep(2 * healthyDuration)
		return time.Now().Add(-healthyDuration)
	}), "healthy-p99-ms")
}

// measureRepair calls injectFault, and times the rebuild of victim's shards from its first temporary file.
func (c *cluster) measureRepair(name string, readers []*localcluster.Node, photos []*photo, victim *localcluster.Node, injectFault func() error) {
	lost, pattern := listShards(victim.Directory), filepath.Join(c.directory, "server-*")
	var rebuiltBytes int64
	var duration time.Duration
	targetCounts := map[string]int{}
	p99 := c.measureP99(readers, photos, func() time.Time {
		time.Sleep(2 * time.Second)
		require.NoError(c.b, injectFault())
		require.NoError(c.b, os.Rename(victim.Directory, filepath.Join(c.directory, "lost-"+victim.Name())))
		c.waitUntil(func() error {
			if paths, _ := filepath.Glob(filepath.Join(pattern, "shards", "*.tmp")); len(paths) == 0 {
				return fmt.Errorf("no rebuild has started")
			}
			return nil
		})
		startTime := time.Now()
		c.waitUntil(func() error {
			time.Sleep(100 * time.Millisecond)
			for name, file := range listShards(pattern) {
				if _, isLost := lost[name]; isLost {
					delete(lost, name)
					rebuiltBytes += file.size
					targetCounts[file.path]++
				}
			}
			if len(lost) > 0 {
				return fmt.Errorf("%d shards are still lost", len(lost))
			}
			return nil
		})
		duration = time.Since(startTime)
		return startTime
	})
	c.b.ReportMetric(float64(rebuiltBytes)/1e6/duration.Seconds(), name+"-MB/s")
	c.b.ReportMetric(p99, name+"-p99-ms")
	c.b.Logf("%s: %d MB in %s; shards per target: %v", name, rebuiltBytes/1e6, duration.Round(time.Millisecond), slices.Sorted(maps.Values(targetCounts)))
	c.waitUntilIdle()
}

// BenchmarkRepair loses a disk with all shards of one server, and then another server.
func BenchmarkRepair(b *testing.B) {
	c := startCluster(b)
	photos := c.uploadPhotos(*volumeCount)
	c.runOperation("seal", "--all")
	slices.SortFunc(c.servers, func(first, second *localcluster.Node) int {
		return cmp.Compare(len(listShards(second.Directory)), len(listShards(first.Directory)))
	})
	diskVictim, serverVictim, readers := c.servers[0], c.servers[1], c.servers[2:]
	c.addEmptyDirectory(diskVictim)
	c.waitUntilIdle()
	if *jobShare != 0 {
		_, err := c.runCommand("job-share", fmt.Sprint(*jobShare))
		require.NoError(b, err)
	}
	c.measureHealthyReads(readers, photos)
	c.measureRepair("disk", readers, photos, diskVictim, func() error { return nil })
	c.measureRepair("server", readers, photos, serverVictim, func() error { return syscall.Kill(serverVictim.PID, syscall.SIGKILL) })
}
