package saturation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
)

func TestOverloadKeepsGoodputAndEndsWithTheLoad(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]struct {
		peakFactor float64
		usesHTTP   bool
	}{"clients at 2x": {2, false}, "clients at 4x": {4, false}, "servers at 2x": {2, true}, "servers at 4x": {4, true}} {
		t.Run(name, func(t *testing.T) {
			runConfiguredSimulation(t, clustermap.ShardCount, photoservice.Config{}, func(t *testing.T, c *cluster) {
				if load.usesHTTP {
					c.readers = nil
					for _, s := range c.servers {
						c.readers = append(c.readers, s.service.Reader())
					}
				}
				c.requireGoodputAndRecovery(load.peakFactor)
			})
		})
	}
}

func (c *cluster) requireGoodputAndRecovery(peakFactor float64) {
	peak := c.runClosedLoop(6, 2*time.Second)
	overload := c.runOpenLoop(peakFactor*peak.goodput, 4*time.Second)
	recovery := c.runOpenLoop(peak.goodput/4, 3*time.Second)
	requireNormalService(c.t, c.runOpenLoop(peak.goodput/4, time.Second).waitForResult())
	c.t.Log(peak, "\n", overload.waitForResult(), "\n", recovery.waitForResult())
	require.Greater(c.t, overload.waitForResult().goodput, 0.9*peak.goodput)
}

func TestReadsSucceedBehindTheBacklogOfAStallOfAllServers(t *testing.T) {
	const rate, stallDuration = 75, 5 * time.Second
	runConfiguredSimulation(t, clustermap.ShardCount, photoservice.Config{}, func(t *testing.T, c *cluster) {
		for _, s := range c.servers {
			s.machine.Stall(stallDuration)
		}
		backlog := c.runOpenLoop(rate, stallDuration)
		measured := c.runOpenLoop(rate, 4*time.Second).waitForResult()
		t.Log(backlog.waitForResult(), "\n", measured)
		require.Zero(t, measured.missedCount)
		require.Greater(t, backlog.waitForResult().goodput, rate/10.0, "a backlog must have been served beside the later reads")
	})
}
