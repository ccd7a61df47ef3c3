package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestRecoveryPlanPrefersServersThatEndOutages(t *testing.T) {
	type servers = []clustermap.ServerID
	assert.Equal(t,
		[]protocol.RecoveryStep{{Server: 9, UnreadableCount: 3}, {Server: 7, UnreadableCount: 2}, {Server: 1, UnreadableCount: 2}, {Server: 2, UnreadableCount: 1}},
		planRecovery([]volumeOutage{
			{members: servers{1, 2, 3}, missingCount: 2},
			{members: servers{1, 9}, missingCount: 1},
			{members: servers{5, 9}, missingCount: 1},
			{members: servers{4, 9}, missingCount: 1},
			{members: servers{6, 7, 8}, replicas: servers{7, 8}, needsReplica: true},
			{members: servers{3}, missingCount: 2},
		}))
}

func TestRecoveryStepsMakeEveryVolumeReadable(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		c.killServers(1, 2, 3, 4, 5, 6, 7, 8, 9)
		time.Sleep(30 * time.Second)
		steps := c.getStatus().RecoverySteps
		require.NotEmpty(t, steps)
		assert.Less(t, len(steps), 9)
		assert.Zero(t, steps[len(steps)-1].UnreadableCount)
		for _, step := range steps {
			require.Equal(t, protocol.Unreadable, c.getStatus().Health)
			c.restartServers(step.Server)
			c.waitUntil(10*time.Second, "predicted count", func() bool { return c.getStatus().VolumeCounts.Unreadable <= step.UnreadableCount })
		}
	})
}

func TestRepairStartsAtTheReportedTime(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		member := c.listPlacements(clustermap.Sealed)[0].Members[0]
		c.killServers(member)
		time.Sleep(20 * time.Second)
		servers := c.getStatus().Servers
		repairTime := servers[slices.IndexFunc(servers, func(server protocol.ServerStatus) bool { return server.ID == member })].RepairTime
		time.Sleep(time.Until(repairTime) - time.Second)
		assert.Zero(t, c.countJobs(protocol.JobRebuild))
		time.Sleep(2 * time.Second)
		assert.Positive(t, c.countJobs(protocol.JobRebuild))
	})
}

func TestNoRepairIsAnnouncedForUnreadableVolumes(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		c.killServers(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
		time.Sleep(20 * time.Second)
		server := c.getServerStatus(1)
		assert.Positive(t, server.UnreadableVolumeCount)
		assert.Zero(t, server.RepairTime)
	})
}
