package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestSizeIsUnknownWithoutALiveShardOrCompleteLog(t *testing.T) {
	f := newFixtureWithPhotos(t)
	f.editReport(clustermap.ShardCount).HasUploadMark = true
	f.stopServers(1, 2)
	require.False(t, f.planAfter(0).Status.IsSizeUnknown)
	f.stopServers(3)
	require.True(t, f.planAfter(0).Status.IsSizeUnknown)

	f = newFixture(t, clustermap.Writable)
	f.stopServers(1, 2, 3)
	require.False(t, f.planAfter(0).Status.IsSizeUnknown, "a quorum knows of no upload")

	f = newFixture(t, clustermap.Sealed)
	f.stopServers(f.record.Placement.Members[1:]...)
	require.False(t, f.planAfter(0).Status.IsSizeUnknown)
	f.stopServers(1)
	require.True(t, f.planAfter(0).Status.IsSizeUnknown)
}

func TestStopOfAnAcknowledgedLogWaitsForANewCheck(t *testing.T) {
	for _, isRecoverable := range []bool{false, true} {
		f := newFixtureWithLateLog(t)
		f.editReport(clustermap.ShardCount).HasUploadMark = true
		f.record.AcknowledgedGeneration = f.record.Placement.Generation
		f.encodeLateLog()
		renewCheck := func(server clustermap.ServerID) bool {
			return f.planner.RenewLogCheck(map[clustermap.ServerID]bool{server: true}, f.environment.Now)
		}
		require.False(t, renewCheck(1), "the server has no log")
		require.True(t, renewCheck(spareServer))
		require.Negative(t, f.getToleranceAfterStop(spareServer))

		f.environment.Now = f.environment.Now.Add(time.Minute)
		f.runJob(protocol.JobCheckReplica, protocol.JobStatus{MissingNeedleCount: 1, IsRecoverable: isRecoverable})
		require.False(t, renewCheck(spareServer), "a repeated call gets the result of a slow check")
		require.Equal(t, isRecoverable, f.getToleranceAfterStop(spareServer) < 0)

		f.environment.Now = f.environment.Now.Add(renewedCheckLifetime)
		require.True(t, renewCheck(spareServer))
	}
}
