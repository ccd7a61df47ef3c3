package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func (f *fixture) getToleranceAfterStop(server clustermap.ServerID) int {
	f.stopServers(server)
	defer delete(f.downTimes, server)
	return f.planner.GetToleranceAfterStop(&f.environment, f.record, f.reports, map[clustermap.ServerID]bool{server: true})
}

func TestStopOfTheLastCopyOfOmittedPhotosIsUnsafe(t *testing.T) {
	const retained = 5
	for name, files := range map[string]protocol.VolumeReport{
		"log":                 {Replica: &protocol.ReplicaReport{NeedleCount: 10}},
		"damaged log":         {Replica: &protocol.ReplicaReport{NeedleCount: 10, IsDamaged: true}},
		"unreadable log":      {HasUnreadableLog: true},
		"irreplaceable shard": {Shards: []protocol.ShardReport{{ShardCopy: protocol.ShardCopy{Generation: 1}, IsIrreplaceable: true}}},
		"retained shard":      {Shards: []protocol.ShardReport{{ShardCopy: protocol.ShardCopy{Generation: retained}}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, clustermap.Sealed)
			f.editReport(spareServer).VolumeReport = files
			f.editReport(clustermap.ShardCount).HasUploadMark = true
			require.Equal(t, clustermap.ParityShardCount, f.getToleranceAfterStop(spareServer), "the index is complete")
			for _, member := range f.record.Placement.Members {
				shard := &f.editReport(member).Shards[0]
				shard.IsIncomplete, shard.RetainedGenerations = true, []clustermap.Generation{retained}
			}
			f.editReport(1).Replica = &protocol.ReplicaReport{IsMarked: true}
			require.Negative(t, f.getToleranceAfterStop(spareServer))
			require.Zero(t, f.getToleranceAfterStop(1), "the log of server 1 is empty")

			f.record.AcknowledgedGeneration = f.record.Placement.Generation
			require.Equal(t, files.Replica != nil, f.getToleranceAfterStop(spareServer) < 0, "the loss is acknowledged")
			f.record.AcknowledgedGeneration = 0

			f.editReport(1).Replica = &protocol.ReplicaReport{IsCaughtUp: true, NeedleCount: 10}
			require.Zero(t, f.getToleranceAfterStop(spareServer), "a complete log remains")
		})
	}
}

func TestStopOfAServerWithoutAnInventoryIsUnsafeWhilePhotosAreMissing(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	getServer := f.environment.GetServer
	f.environment.GetServer = func(id clustermap.ServerID) ServerState {
		state := getServer(id)
		state.HasUnknownFiles = id == spareServer
		return state
	}
	require.Equal(t, clustermap.ParityShardCount, f.getToleranceAfterStop(spareServer), "the index is complete")
	for _, member := range f.record.Placement.Members {
		f.editReport(member).Shards[0].IsIncomplete = true
	}
	require.Equal(t, clustermap.ParityShardCount, f.getToleranceAfterStop(spareServer), "the volume never took an upload")
	f.editReport(clustermap.ShardCount).HasUploadMark = true
	require.Negative(t, f.getToleranceAfterStop(spareServer))
	f.record.AcknowledgedGeneration = f.record.Placement.Generation
	require.Equal(t, clustermap.ParityShardCount, f.getToleranceAfterStop(spareServer), "the loss is acknowledged")
}

// newFixtureWithLateLog returns an incomplete volume whose only log, on spareServer, is damaged and awaits its encode.
func newFixtureWithLateLog(t *testing.T) *fixture {
	f := newFixture(t, clustermap.Sealed)
	f.markIncomplete()
	f.editReport(spareServer).Replica = &protocol.ReplicaReport{NeedleCount: 10, IsDamaged: true}
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{MissingNeedleCount: 10})
	return f
}

func (f *fixture) markIncomplete() {
	for _, member := range f.record.Placement.Members {
		for index := range f.editReport(member).Shards {
			f.editReport(member).Shards[index].IsIncomplete = true
		}
	}
}

// encodeLateLog leaves one corrupt needle in the log.
func (f *fixture) encodeLateLog() {
	f.runJob(protocol.JobEncode, protocol.JobStatus{})
	f.markIncomplete()
	f.planAfter(0)
	f.reportSyncs(f.record.Placement.Members[:]...)
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{MissingNeedleCount: 1})
	f.planAfter(0)
}

func TestDamagedLogOfAnAcknowledgedVolumeIsNeededUntilItIsEncoded(t *testing.T) {
	f := newFixtureWithLateLog(t)
	f.editReport(clustermap.ShardCount).HasUploadMark = true
	f.record.AcknowledgedGeneration = f.record.Placement.Generation
	require.Negative(t, f.getToleranceAfterStop(spareServer))
	f.encodeLateLog()
	require.Equal(t, clustermap.ParityShardCount, f.getToleranceAfterStop(spareServer))
}

func TestToleranceCoversPhotosThatOnlyALogHolds(t *testing.T) {
	f := newFixtureWithLateLog(t)
	decision := f.planAfter(0)
	require.Zero(t, decision.Status.FailureTolerance)
	require.Equal(t, clustermap.ParityShardCount, decision.Job.FailureTolerance, "the priority of a job depends on the shards")
	f.encodeLateLog()
	require.Equal(t, clustermap.ParityShardCount, f.planAfter(0).Status.FailureTolerance)
}

func TestStopOfAServerWithOnlyUnacknowledgedNeedlesIsSafe(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	for _, member := range f.record.Placement.Members {
		f.editReport(member).Shards[0].IsIncomplete = true
	}
	f.editReport(spareServer).Replica = &protocol.ReplicaReport{NeedleCount: 1}
	require.Equal(t, clustermap.ParityShardCount, f.getToleranceAfterStop(spareServer))
	f.editReport(spareServer).HasUploadMark = true
	require.Negative(t, f.getToleranceAfterStop(spareServer), "only the stopped server knows of an upload")
}

func TestLogIsEncodedAgainOnceAnOmittedNeedleIsReadable(t *testing.T) {
	for name, startCheck := range map[string]func(f *fixture){
		"interval": func(f *fixture) { f.environment.Now = f.environment.Now.Add(logCheckInterval) },
		"drop-files": func(f *fixture) {
			f.record.Intents = []Intent{{Kind: protocol.OperationAcknowledge, Generation: f.record.Placement.Generation}}
		},
		"scrub": func(f *fixture) {
			f.planner.StartJob(&Job{Kind: protocol.JobScrub, Executor: spareServer}, f.reports)
			f.planner.FinishJob(&protocol.JobStatus{}, nil, f.environment.Now)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithLateLog(t)
			f.encodeLateLog()
			startCheck(f)
			f.runJob(protocol.JobCheckReplica, protocol.JobStatus{MissingNeedleCount: 1, IsRecoverable: true})
			require.Zero(t, f.planAfter(0).Status.FailureTolerance)
			f.runJob(protocol.JobEncode, protocol.JobStatus{})
		})
	}
}

// An encode and a check may disagree, if only one executor has a cancellation.
func TestCheckThatFollowsAnEncodeStartsNoFurtherOne(t *testing.T) {
	f := newFixtureWithLateLog(t)
	f.runJob(protocol.JobEncode, protocol.JobStatus{})
	f.markIncomplete()
	f.planAfter(0)
	f.reportSyncs(f.record.Placement.Members[:]...)
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{MissingNeedleCount: 1, IsRecoverable: true})
	job := f.planAfter(0).Job
	require.True(t, job == nil || job.Kind != protocol.JobEncode)
}

func TestPeriodicScrubsDoNotRenewTheTimeoutOfAStalledOperation(t *testing.T) {
	f := newFixtureWithLateLog(t)
	f.encodeLateLog()
	f.environment.ScrubInterval = intentTimeout / 3
	f.record.Intents = []Intent{{Kind: protocol.OperationDrain, Source: spareServer, IsCommitted: true}}
	for range 4 * intentTimeout / time.Second {
		for job := f.planAfter(time.Second).Job; job != nil; job = f.planAfter(0).Job {
			f.planner.StartJob(job, f.reports)
			f.planner.FinishJob(&protocol.JobStatus{MissingNeedleCount: 1}, nil, f.environment.Now)
		}
	}
	require.Len(t, f.outcomes, 1)
	require.NotEmpty(t, f.outcomes[0].Failure)
}
