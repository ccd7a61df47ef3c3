package saturation

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func (r result) checkNoMiss() error {
	if r.missedCount > 0 {
		return fmt.Errorf("reads missed the deadline of %v: %v", readDeadline, r)
	}
	return nil
}

// The read runs alone, so no other call shares the connection that carries the lossy member's range.
func TestPacketLossWithoutASpareMemberFailsNoRead(t *testing.T) {
	const photoSize, lossInterval = 1_000_000, 5
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, clustermap.ShardCount, 1, photoservice.Config{})
		v := c.volumes[1]
		photos := v.addStripe(t, photoSize)
		getMember := func(shardIndex int) *server {
			return c.servers[slices.IndexFunc(c.servers, func(s *server) bool { return s.node.ID == v.placement.Members[shardIndex] })]
		}
		reconstructPhoto := func(shardIndex int) result {
			p, _ := c.newPhase(time.Second)
			c.readPhoto(p, c.readers[0], photos[shardIndex])
			return p.waitForResult()
		}
		for shardIndex := range clustermap.ParityShardCount {
			killServer(getMember(shardIndex))
		}
		require.NoError(t, reconstructPhoto(0).checkNoMiss())
		getMember(clustermap.ParityShardCount).machine.LosePackets(lossInterval)
		knownbug.ExpectFailure(t, "K150", reconstructPhoto(1).checkNoMiss)
	})
}

// A handshake costs as much as 4 average reads on a slow server. At half of that, some runs miss no read.
func TestHandshakesAfterATotalPartitionFailNoRead(t *testing.T) {
	const rate, handshakeCost, partitionDuration = 140, 20 * time.Millisecond, 8 * time.Second
	runConfiguredSimulation(t, clustermap.ShardCount, photoservice.Config{}, func(t *testing.T, c *cluster) {
		require.NoError(t, c.runOpenLoop(rate, 2*time.Second).waitForResult().checkNoMiss(), "rate exceeds the capacity")
		for _, s := range c.servers {
			s.machine.SetHandshakeCost(handshakeCost)
		}
		c.network.SetPartition(func(_, _ string) bool { return true })
		defer c.runOpenLoop(rate, partitionDuration).waitForResult()
		c.network.SetPartition(nil)
		knownbug.ExpectFailure(t, "K11", c.runOpenLoop(rate, 2*time.Second).waitForResult().checkNoMiss)
	})
}
