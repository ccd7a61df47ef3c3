// Package saturation tests the read path on servers of limited and uneven capacity, in simulated time.
// See journal/congestion.md.
package saturation

import (
	"flag"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
)

// normalRate is the reads per second and server at which the slowest healthy server is about 40% busy.
const normalRate = 55

var serverCount = flag.Int("servers", 30, "number of simulated servers")

// runSimulation runs scenario on servers without a reconstruction cache.
func runSimulation(t *testing.T, scenario func(*testing.T, *cluster)) {
	runConfiguredSimulation(t, *serverCount, photoservice.Config{}, scenario)
}

func skipUnderRaceDetector(t *testing.T) {
	if buildInfo, _ := debug.ReadBuildInfo(); slices.Contains(buildInfo.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("a simulation copies gigabytes, which takes minutes under the race detector")
	}
}

func runConfiguredSimulation(t *testing.T, serverCount int, config photoservice.Config, scenario func(*testing.T, *cluster)) {
	skipUnderRaceDetector(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, serverCount, 1, config)
		c.runOpenLoop(normalRate, 3*time.Second).waitForResult()
		scenario(t, c)
	})
}

func requireNormalService(t *testing.T, measured result) {
	t.Helper()
	t.Log(measured)
	require.Zero(t, measured.missedCount)
	require.Less(t, measured.p99, 500*time.Millisecond)
}

func TestBadDayFailsNoRead(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*server){"killed": killServer, "paused": pauseServer} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, c *cluster) {
				c.injectFault(fault)
				requireNormalService(t, c.runOpenLoop(1.4*normalRate, 5*time.Second).waitForResult())
			})
		})
	}
}

func TestPopularPhotoLeavesItsSaturatedOwner(t *testing.T) {
	// The photo gets a third of its owner's reads, so it is not viral, but it needs 80% of the owner's link.
	requirePopularPhotoIsServed(t, time.Second/35, 8*time.Second)
}

func TestPopularPhotoThatExceedsItsOwnersLinkFailsNoRead(t *testing.T) {
	requirePopularPhotoIsServed(t, time.Second/70, 4*time.Second)
}

func (c *cluster) findLargestPhotoOfSlowServer() photoid.ID {
	slowServer := c.servers[1].node.ID
	return c.photos[slices.IndexFunc(c.photos, func(id photoid.ID) bool {
		isLargest := int(id.Key.Sequence()) == len(photoKilobytes)-1
		return isLargest && c.volumes[id.Volume].placement.Members[id.Key.ShardIndex()] == slowServer
	})]
}

// startPopularReads has one reader read id once per readInterval for duration, and does not wait.
func (c *cluster) startPopularReads(id photoid.ID, readInterval, duration time.Duration) *phase {
	popular, endTime := c.newPhase(duration)
	popular.reads.Go(func() {
		for ; time.Now().Before(endTime); time.Sleep(readInterval) {
			popular.reads.Go(func() { c.readPhoto(popular, c.readers[0], id) })
		}
	})
	return popular
}

func requirePopularPhotoIsServed(t *testing.T, readInterval, duration time.Duration) {
	runConfiguredSimulation(t, *serverCount, photoservice.Config{ReconstructionCacheSize: 16 << 20}, func(t *testing.T, c *cluster) {
		c.injectFault(killServer)
		popular := c.startPopularReads(c.findLargestPhotoOfSlowServer(), readInterval, duration)
		requireNormalService(t, c.runOpenLoop(1.4*normalRate, duration).waitForResult())
		measured := popular.waitForResult()
		t.Log(measured)
		require.Zero(t, measured.missedCount)
		require.Less(t, measured.p50, 300*time.Millisecond)
	})
}

// The photo's reads need 97 MB/s, which any two members can send, so maxCopyCount leaves a factor of two.
func TestPopularPhotoIsReconstructedByFewMembers(t *testing.T) {
	const maxCopyCount, duration = 4, 2 * time.Second
	runConfiguredSimulation(t, *serverCount, photoservice.Config{ReconstructionCacheSize: 16 << 20}, func(t *testing.T, c *cluster) {
		id := c.findLargestPhotoOfSlowServer()
		countReconstructions := func() (count uint64) {
			for _, s := range c.servers {
				count += s.service.TakeTraffic().ReconstructionCounts[id.Volume]
			}
			return count
		}
		c.injectFault(killServer)
		countReconstructions()
		// The servers count reconstructions per volume, so the other reads avoid that of the photo.
		c.photos = slices.DeleteFunc(c.photos, func(other photoid.ID) bool { return other.Volume == id.Volume })
		popular := c.startPopularReads(id, time.Second/70, duration)
		t.Log(c.runOpenLoop(1.4*normalRate, duration).waitForResult(), "\n", popular.waitForResult())
		count := countReconstructions()
		t.Log(count, "reconstructions")
		require.LessOrEqual(t, count, uint64(maxCopyCount))
	})
}

func TestDegradedClusterRecoversFromSaturationUnderLoad(t *testing.T) {
	runSimulation(t, func(t *testing.T, c *cluster) {
		c.injectFault(killServer)
		burst := c.runOpenLoop(8*normalRate, 3*time.Second)
		recovery := c.runOpenLoop(normalRate, 6*time.Second)
		requireNormalService(t, c.runOpenLoop(normalRate, 3*time.Second).waitForResult())
		t.Log(burst.waitForResult(), "\n", recovery.waitForResult())
		require.Greater(t, burst.waitForResult().p99, readDeadline, "the burst must exceed the capacity")
	})
}

func TestSaturatedServersCauseFewHedges(t *testing.T) {
	runSimulation(t, func(t *testing.T, c *cluster) {
		measured := c.runClosedLoop(6, 4*time.Second)
		t.Log(measured)
		require.Zero(t, measured.missedCount)
		var hedgeCount, requestCount uint64
		for _, source := range c.readers {
			counters := source.GetCounters()
			hedgeCount, requestCount = hedgeCount+counters.HedgeCount, requestCount+counters.RequestCount
		}
		t.Logf("%d hedges in %d requests", hedgeCount, requestCount)
		require.Less(t, hedgeCount, requestCount/100)
	})
}

func TestReaderSkipsAPausedOwnerThatOnlyPollsHaveFound(t *testing.T) {
	runSimulation(t, func(t *testing.T, c *cluster) {
		source, paused := c.readers[0], c.servers[0]
		hasPausedOwner := func(id photoid.ID) bool {
			return c.volumes[id.Volume].placement.Members[id.Key.ShardIndex()] == paused.node.ID
		}
		pauseServer(paused)
		reads, endTime := c.newPhase(2 * time.Second)
		// A read polls only the fastest members, so the paused one is found through some owners and not through others.
		for others := slices.DeleteFunc(slices.Clone(c.photos), hasPausedOwner); time.Now().Before(endTime); {
			c.readPhoto(reads, source, others[c.random.IntN(len(others))])
		}
		previousCount := source.GetCounters().RequestCount
		c.readPhoto(reads, source, c.photos[slices.IndexFunc(c.photos, hasPausedOwner)])
		require.NoError(t, reads.lastErr)
		require.Equal(t, previousCount+1, source.GetCounters().RequestCount)
	})
}
