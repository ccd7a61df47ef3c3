package saturation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
)

// splitPhotos returns the photos that are readable without the failed servers, and the others.
func (c *cluster) splitPhotos(failed []*server) (readable, unreadable []photoid.ID) {
	for _, id := range c.photos {
		failedCount := 0
		for _, s := range failed {
			if c.volumes[id.Volume].placement.HasMember(s.node.ID) {
				failedCount++
			}
		}
		if failedCount <= clustermap.ParityShardCount {
			readable = append(readable, id)
		} else {
			unreadable = append(unreadable, id)
		}
	}
	return readable, unreadable
}

func TestReadsOfUnreadableVolumesStopRequestingAndDelayNoOtherRead(t *testing.T) {
	t.Parallel()
	const serverCount, failedCount, unreadableRate, duration = 20, 6, 500, 4 * time.Second
	for name, fault := range map[string]func(*server){"killed": killServer, "paused": pauseServer} {
		t.Run(name, func(t *testing.T) {
			runConfiguredSimulation(t, serverCount, photoservice.Config{}, func(t *testing.T, c *cluster) {
				for _, s := range c.servers[:failedCount] {
					fault(s)
				}
				var unreadablePhotos []photoid.ID
				c.photos, unreadablePhotos = c.splitPhotos(c.servers[:failedCount])
				c.readers = c.readers[:1]
				reader := c.readers[0]
				before := reader.GetCounters()
				unreadable, endTime := c.newPhase(2 * duration)
				unreadable.reads.Go(func() {
					for index := 0; time.Now().Before(endTime); index++ {
						unreadable.reads.Go(func() { c.readPhoto(unreadable, reader, unreadablePhotos[index*7%len(unreadablePhotos)]) })
						time.Sleep(time.Second / unreadableRate)
					}
				})
				// Until each server has found the unresponsive ones, its reconstructions transfer ranges in vain.
				time.Sleep(duration)
				requireNormalService(t, c.runOpenLoop(5, duration).waitForResult())

				failed, after := unreadable.waitForResult(), reader.GetCounters()
				require.ErrorIs(t, failed.lastErr, errcode.Unavailable)
				require.Less(t, int(after.RequestCount-before.RequestCount), 3*failed.missedCount, "a read asks the owner and one coordinator")
				require.Less(t, int(after.LookupCount-before.LookupCount), failed.missedCount/2, "the reads share their searches")
			})
		})
	}
}

func TestReadsSendFewRequestsWhileAllServersAreUnresponsiveAndResumeWithThem(t *testing.T) {
	runConfiguredSimulation(t, clustermap.ShardCount, photoservice.Config{}, func(t *testing.T, c *cluster) {
		c.readers, c.photos = c.readers[:1], c.volumes[1].photos
		c.network.SetPartition(func(sender, _ string) bool { return sender == "reader0" })
		c.runOpenLoop(5, time.Second)
		initialCount := c.readers[0].GetCounters().RequestCount
		blocked := c.runOpenLoop(5, time.Second)
		require.Less(t, int(c.readers[0].GetCounters().RequestCount-initialCount), 20, "about 70 reads have started")
		c.network.SetPartition(nil)
		require.Zero(t, blocked.waitForResult().missedCount)
	})
}
