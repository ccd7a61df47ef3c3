package lifecycle

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestCompactOperationWithoutGarbageWaitsForAnOldShard(t *testing.T) {
	for _, isDropped := range []bool{false, true} {
		f := newFixture(t, clustermap.Sealed)
		f.installShard(Holder{5, 4}, 1)
		f.planAfter(0)
		f.planAfter(dropTimeout)
		f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationCompact}}
		f.planAfter(0)
		f.planAfter(reportDelay)
		require.Empty(t, f.outcomes)
		if isDropped {
			f.editReport(5).Shards = f.editReport(5).Shards[:1]
		}
		f.planAfter(intentTimeout)
		require.Len(t, f.outcomes, 1)
		if isDropped {
			require.Empty(t, f.outcomes[0].Failure)
		} else {
			require.Contains(t, f.outcomes[0].Failure, "has not dropped its obsolete files")
		}
	}
}

func TestCompactionKeepsAMemberWhoseTransfersFailDuringARestart(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.addExpiredGarbage()
	for failureCount := range maxInPlaceFailureCount + 1 {
		job := f.planAfter(minRetryDelay << failureCount / 2).Job
		require.NotNil(t, job)
		require.Equal(t, protocol.JobEncode, job.Kind)
		f.planner.StartJob(job, f.reports)
		f.planner.FinishJob(&protocol.JobStatus{FailedTargets: []clustermap.ServerID{5}}, syscall.ECONNREFUSED, f.environment.Now)
	}
	f.stopServers(5)
	f.planAfter(0)
	delete(f.downTimes, 5)
	require.Equal(t, protocol.JobEncode, f.planAfter(f.environment.RepairDelay/2).Job.Kind)
}

func TestCompactionMovesASlotOnlyToARackWithFewerShards(t *testing.T) {
	for spareRack, isMoved := range map[string]bool{"b": false, "c": true} {
		f := newFixture(t, clustermap.Sealed)
		f.racks, f.fullServers = map[clustermap.ServerID]string{spareServer: spareRack}, []clustermap.ServerID{1}
		for slot, rack := range "aaaaabbbbbcccc" {
			f.racks[f.record.Placement.Members[slot]] = string(rack)
		}
		f.addExpiredGarbage()
		job := f.planAfter(0).Job
		require.Equal(t, isMoved, job != nil && job.Kind == protocol.JobCopy, "spare server in rack %s", spareRack)
	}
}

func TestCompactOperationFailsWhileAStoppedMemberHasAnOldShard(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.installShard(Holder{5, 4}, 1)
	f.stopServers(5)
	f.environment.ChooseTarget = func(*clustermap.Placement, int, ...clustermap.ServerID) (clustermap.ServerID, error) {
		return 0, errors.New("no spare server")
	}
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationCompact}}
	for range 2 * intentTimeout / reportDelay {
		f.planAfter(reportDelay)
	}
	require.Len(t, f.outcomes, 1)
	require.NotEmpty(t, f.outcomes[0].Failure)
}
