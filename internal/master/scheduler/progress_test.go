package scheduler

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestDrainReportsProgressAndEndsAsDrained(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		member := c.listPlacements(clustermap.Sealed)[0].Members[0]
		isDrained := func() bool {
			return slices.ContainsFunc(c.getStatus().Servers, func(server protocol.ServerStatus) bool { return server.IsDrained })
		}
		c.mutex.Lock()
		c.jobDuration = 10 * time.Second
		c.mutex.Unlock()
		id := c.startOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: member.String()})
		var progress protocol.OperationProgress
		c.waitUntil(time.Minute, "estimate", func() bool {
			progress = c.getStatus().Operations[0]
			return progress.RemainingSeconds > 0
		})
		assert.Equal(t, member, progress.Server)
		assert.False(t, isDrained())
		assert.Equal(t, c.waitForOperation(id).DoneCount, progress.TotalCount)
		assert.Empty(t, c.getStatus().Operations)
		assert.True(t, isDrained())
	})
}

func TestVolumePagesCoverTheMatchingVolumesInOrder(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		var expected, actual []clustermap.VolumeID
		for _, placement := range slices.Concat(c.listPlacements(clustermap.Sealed), c.listPlacements(clustermap.Writable)) {
			if placement.HasMember(1) {
				expected = append(expected, placement.Volume)
			}
		}
		slices.Sort(expected)
		getPage := func(query protocol.VolumeQuery) *protocol.ClusterStatus {
			status, err := c.leader.Load().GetStatus(t.Context(), &protocol.StatusRequest{MaxVolumeCount: 2, Volumes: query})
			require.NoError(t, err)
			return status
		}
		for offset := 0; offset < 30; offset += 2 {
			status := getPage(protocol.VolumeQuery{Server: 1, Order: protocol.OrderByID, Offset: offset})
			assert.Equal(t, len(expected), status.MatchingVolumeCount)
			for _, volume := range status.Volumes {
				assert.Equal(t, c.getPlacement(volume.Volume).Members[:], volume.Members)
				actual = append(actual, volume.Volume)
			}
		}
		assert.Equal(t, expected, actual)
		assert.Equal(t, 1, getPage(protocol.VolumeQuery{IDPart: expected[0].String()}).MatchingVolumeCount)
	})
}

func TestEstimateEndsOnceItsTimeHasPassedWithoutProgress(t *testing.T) {
	startTime := time.Unix(1e9, 0)
	baseline := operationBaseline{firstTime: startTime, latestTime: startTime.Add(10 * time.Second), latestDoneCount: 10}
	assert.EqualValues(t, 5, baseline.estimateRemainingSeconds(5, baseline.latestTime))
	assert.Zero(t, baseline.estimateRemainingSeconds(5, baseline.latestTime.Add(6*time.Second)))
}

func TestBlockedDrainShowsItsReasonAndThenItsFailure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, outsiders := newClusterWithASealedVolume(t, clustermap.ShardCount+1)
		member := c.listPlacements(clustermap.Sealed)[0].Members[0]
		c.killServers(outsiders...)
		id := c.startOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: member.String()})
		time.Sleep(25 * time.Second)
		status := c.getStatus()
		assert.Zero(t, status.Operations[0].RemainingSeconds)
		assert.NotEmpty(t, status.Operations[0].WaitReason)
		leader := c.leader.Load()
		leader.mutex.Lock()
		leader.operationBaselines[id] = operationBaseline{firstTime: time.Now().Add(-time.Hour), latestTime: time.Now().Add(-waitReasonDelay), latestDoneCount: 1}
		leader.mutex.Unlock()
		estimated := c.getStatus().Operations[0]
		assert.Positive(t, estimated.RemainingSeconds)
		assert.NotEmpty(t, estimated.WaitReason, "after earlier progress")
		assert.True(t, slices.ContainsFunc(status.Servers, func(server protocol.ServerStatus) bool { return server.LacksRepairTarget }))

		failure := c.waitForOperation(id).Failure
		status, err := c.leader.Load().GetStatus(t.Context(), &protocol.StatusRequest{MaxEventCount: 10})
		require.NoError(t, err)
		assert.Equal(t, failure, status.FailedOperations[0].Failure)
		assert.True(t, slices.ContainsFunc(status.Events, func(event protocol.Event) bool {
			return event.Message == "the drain operation of server "+member.String()+" has failed"
		}))
	})
}
