package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// The fake servers do not pass placements on, so this depends on the pushes.
func TestBusyLeaderReachesEveryMember(t *testing.T) {
	const busyJobCount = 64
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		for range 3 * busyJobCount {
			c.addServer("")
		}
		c.waitUntil(time.Minute, "a full pool", func() bool { return c.getStatus().VolumeCounts.AcceptingUploads > 100 })
		c.requireOperation(protocol.Operation{Kind: protocol.OperationSeal, All: true})
		c.waitUntilClean(time.Minute)
		c.jobDuration = 10 * time.Second
		id := c.startOperation(protocol.Operation{Kind: protocol.OperationRebalance, Fraction: 0.2})
		c.waitUntil(time.Minute, "busy leader", func() bool { return c.leader.Load().getCycleGap() > busyJobCount*cycleGapPerJob })
		require.Empty(t, c.waitForOperation(id).Failure)
		c.waitUntilClean(time.Minute)
	})
}
