package scheduler

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func newMove(placement *clustermap.Placement, slot int, target clustermap.ServerID) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationMove, Volumes: []clustermap.VolumeID{placement.Volume}, ShardIndex: slot, Server: target.String()}
}

func TestMoveEndsWithItsSourceDropped(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		for _, state := range []clustermap.State{clustermap.Sealed, clustermap.Writable} {
			volume := c.listPlacements(state)[0].Volume
			for slot := range clustermap.ShardCount {
				placement, startTime := c.getPlacement(volume), time.Now()
				target := findNonMember(placement)
				c.requireOperation(newMove(placement, slot, target))
				assert.Less(t, time.Since(startTime), time.Second, "a step waited for a retry timer")
				assert.Equal(t, target, c.getPlacement(volume).Members[slot])
				c.editVolume(placement.Members[slot], volume, func(source *fakeVolume) { assert.True(t, source.IsEmpty()) })
			}
		}
	})
}

func TestMoveFailsWithTheReason(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Sealed)[0]
		target := findNonMember(placement)
		c.editServer(target, func(server *fakeServer) { server.jobErr = errcode.OutOfSpace.Errorf("disk is full") })
		assert.Contains(t, c.waitForOperation(c.startOperation(newMove(placement, 0, target))).Failure, "disk is full")
		c.editServer(target, func(server *fakeServer) { server.isPaused = true })
		assert.Contains(t, c.waitForOperation(c.startOperation(newMove(placement, 0, target))).Failure, "is down")
		assert.Equal(t, placement, c.getPlacement(placement.Volume))
	})
}

func TestRebalanceSurvivesAFailingTargetAndLeaderChanges(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		c.editServer(1, func(server *fakeServer) { server.jobErr = errcode.OutOfSpace })
		id := c.startOperation(protocol.Operation{Kind: protocol.OperationRebalance, Fraction: 0.5})
		for index := range 5 {
			time.Sleep(time.Duration(1010+index*17) * time.Millisecond)
			c.startLeader(c.stopLeader(), false)
		}
		assert.Equal(t, &protocol.OperationStatus{IsDone: true, DoneCount: 70, TotalCount: 70}, c.waitForOperation(id))
		c.waitUntilClean(2 * time.Second)
	})
}

func TestDrainEmptiesAServer(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		drained := c.listPlacements(clustermap.Writable)[0].Replicas[0]
		c.requireOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: drained.String()})
		c.requireOperation(protocol.Operation{Kind: protocol.OperationSeal, All: true})
		assert.Zero(t, c.leader.Load().state.GetLoad(drained))
		c.editServer(drained, func(server *fakeServer) {
			for _, volume := range server.volumes {
				assert.True(t, volume.IsEmpty())
			}
		})
	})
}

func TestAutomaticRebalanceFillsANewServerUnlessAnOperatorMoved(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		added := c.addServer("")
		time.Sleep(3 * rebalanceInterval)
		assert.Greater(t, c.leader.Load().state.GetLoad(added).SlotCount, 4)
		copyCount := c.countJobs(protocol.JobCopy)
		time.Sleep(3 * rebalanceInterval)
		assert.Equal(t, copyCount, c.countJobs(protocol.JobCopy), "rebalancing has not stopped")

		placement := c.listPlacements(clustermap.Sealed)[0]
		c.requireOperation(newMove(placement, 0, findNonMember(placement)))
		c.addServer("")
		time.Sleep(3 * rebalanceInterval)
		assert.Equal(t, copyCount+1, c.countJobs(protocol.JobCopy))
	})
}

func TestCompactionTriggers(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		sealed := c.listPlacements(clustermap.Sealed)
		byCommand, byThreshold, byAge, writable := sealed[0], sealed[1], sealed[2], c.listPlacements(clustermap.Writable)[0]
		for placement, deletedBytes := range map[*clustermap.Placement]int64{byCommand: 1, byThreshold: 400, byAge: 1, writable: 1} {
			for _, member := range placement.Members {
				c.editVolume(member, placement.Volume, func(volume *fakeVolume) { volume.DeletedBytes = deletedBytes })
			}
		}
		listEncoded := func() (isEncoded []bool) {
			for _, placement := range []*clustermap.Placement{byCommand, byThreshold, byAge, writable, sealed[3]} {
				isEncoded = append(isEncoded, c.getPlacement(placement.Volume).Generation != placement.Generation)
			}
			return isEncoded
		}
		encodeCount := c.countJobs(protocol.JobEncode)
		c.requireOperation(protocol.Operation{Kind: protocol.OperationCompact, Volumes: []clustermap.VolumeID{byCommand.Volume, sealed[3].Volume}})
		assert.True(t, c.isClean())
		assert.Equal(t, []bool{true, false, false, false, false}, listEncoded())
		time.Sleep(3 * time.Minute)
		assert.Equal(t, []bool{true, true, false, false, false}, listEncoded())
		time.Sleep(2 * c.config.MaxGarbageAge)
		assert.Equal(t, []bool{true, true, true, true, false}, listEncoded())
		assert.Equal(t, encodeCount+4, c.countJobs(protocol.JobEncode))
	})
}

func TestScrubVisitsEveryMember(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		assert.Equal(t, 20, c.requireOperation(protocol.Operation{Kind: protocol.OperationScrub, All: true}).DoneCount)
		assert.Equal(t, 20*clustermap.ShardCount, c.countJobs(protocol.JobScrub))
		time.Sleep(c.config.ScrubInterval + time.Minute)
		assert.Equal(t, 40*clustermap.ShardCount, c.countJobs(protocol.JobScrub))
	})
}

func TestInvalidOperationsAreRefused(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Writable)[0]
		for expected, operation := range map[string]protocol.Operation{
			"unknown operation": {Kind: "shuffle"},
			"either all":        {Kind: protocol.OperationSeal},
			"does not exist":    {Kind: protocol.OperationSeal, Volumes: []clustermap.VolumeID{placement.Volume, 0}},
			"only a sealed":     {Kind: protocol.OperationCompact, Volumes: []clustermap.VolumeID{placement.Volume}},
			"fraction is NaN":   {Kind: protocol.OperationRebalance, Fraction: math.NaN()},
			"no server has":     {Kind: protocol.OperationDrain, Server: "absent:1"},
			"shard index is 14": newMove(placement, 14, findNonMember(placement)),
			"already holds":     newMove(placement, 0, placement.Members[1]),
		} {
			operation.ID = 1
			_, err := c.leader.Load().StartOperation(t.Context(), &operation)
			require.ErrorIs(t, err, errcode.InvalidArgument)
			require.ErrorContains(t, err, expected)
		}
		time.Sleep(time.Second)
		assert.Equal(t, placement, c.getPlacement(placement.Volume))
	})
}

func TestRepeatedOperationStartsNothing(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		operation := protocol.Operation{Kind: protocol.OperationSeal, All: true}
		operation.ID = c.startOperation(operation)
		expected := c.waitForOperation(operation.ID)
		status, err := c.leader.Load().StartOperation(t.Context(), &operation)
		require.NoError(t, err)
		assert.Equal(t, expected, status)
	})
}

func TestCheckStopFindsUnreadableVolumes(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		response, err := c.leader.Load().CheckStop(t.Context(), &protocol.CheckStopRequest{Racks: []string{" Rack1"}})
		require.NoError(t, err)
		assert.Equal(t, 5, response.ServerCount)
		assert.Empty(t, response.UnreadableVolumes)
		response, err = c.leader.Load().CheckStop(t.Context(), &protocol.CheckStopRequest{Racks: []string{"rack1", "rack2"}})
		require.NoError(t, err)
		assert.Len(t, response.UnreadableVolumes, 20)
	})
}
