package lifecycle

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const testShardSize = 1 << 20

// runFor plans once per second, and returns the jobs that succeeded. getError gives the result of each job.
// The servers obey drop orders, except unreachable.
func (f *fixture) runFor(duration time.Duration, unreachable clustermap.ServerID, getError func(*Job) error) (succeeded []*Job) {
	for range duration / time.Second {
		for _, server := range f.record.Placement.Holders() {
			f.reportSyncs(server)
		}
		decision := f.planAfter(time.Second)
		require.False(f.t, decision.Change != nil && decision.Job != nil)
		for _, order := range listOrders(decision, OrderDrop) {
			if order.Server != unreachable {
				f.dropFiles(order)
			}
		}
		job := decision.Job
		if job == nil {
			continue
		}
		f.planner.StartJob(job, f.reports)
		err := getError(job)
		if job.Executor == unreachable || containsServer(job.Sources, unreachable) {
			err = errcode.Unreachable
		}
		if err == nil {
			succeeded = append(succeeded, job)
			f.installTargets(job)
		}
		f.planner.FinishJob(&protocol.JobStatus{}, err, f.environment.Now)
	}
	return succeeded
}

func (f *fixture) dropFiles(order Order) {
	report := f.editReport(order.Server)
	report.Shards = slices.DeleteFunc(report.Shards, func(shard protocol.ShardReport) bool { return slices.Contains(order.Shards, shard.ShardCopy) })
	if order.Replica {
		report.Replica = nil
	}
	if order.Journal {
		f.reports = slices.DeleteFunc(f.reports, func(report Report) bool { return report.Server == order.Server })
	}
}

func (f *fixture) installTargets(job *Job) {
	for _, target := range job.Targets {
		f.installShard(target, job.Generation)
		shards := f.editReport(target.Server).Shards
		shard := &shards[len(shards)-1]
		shard.NeedleBytes = clustermap.DataShardCount * testShardSize
		if job.Kind == protocol.JobEncode {
			shard.ExcludedBytes = f.editReport(job.Executor).DeletedBytes
		}
	}
}

// limitSpace sets the free bytes of servers. It returns the result of jobs whose shards exceed their estimate by 1 byte.
func (f *fixture) limitSpace(freeBytes int64, servers ...clustermap.ServerID) func(*Job) error {
	getServer := f.environment.GetServer
	f.environment.GetServer = func(id clustermap.ServerID) ServerState {
		state := getServer(id)
		if slices.Contains(servers, id) {
			state.FreeBytes = freeBytes
		}
		return state
	}
	return func(job *Job) error {
		targets := slices.DeleteFunc(slices.Clone(job.Targets), func(target Holder) bool {
			return f.environment.GetServer(target.Server).FreeBytes <= testShardSize+1
		})
		if len(job.Targets)-len(targets) > job.SkippableTargetCount {
			return errcode.OutOfSpace
		}
		job.Targets = targets
		return nil
	}
}

func newFixtureWithGarbage(t *testing.T) *fixture {
	f := newFixture(t, clustermap.Sealed)
	for index := range f.reports {
		f.reports[index].DeletedBytes, f.reports[index].Shards[0].NeedleBytes = 5*testShardSize, clustermap.DataShardCount*testShardSize
	}
	return f
}

func returnNoError(*Job) error { return nil }

func countJobs(jobs []*Job, kind protocol.JobKind) int {
	return len(slices.DeleteFunc(slices.Clone(jobs), func(job *Job) bool { return job.Kind != kind }))
}

func TestUnreachableMemberDoesNotBlockTheScrubsOfOthers(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.environment.RepairDelay = 3 * f.environment.ScrubInterval
	f.setFault(5, protocol.FaultUnreachable)
	jobs := f.runFor(f.environment.ScrubInterval*5/2, 5, returnNoError)
	assert.Equal(t, 2*(clustermap.ShardCount-1), countJobs(jobs, protocol.JobScrub))
}

func TestUnreachableFormerMemberDoesNotBlockMaintenance(t *testing.T) {
	f := newFixtureWithGarbage(t)
	f.reportSyncs(spareServer)
	f.setFault(spareServer, protocol.FaultUnreachable)
	jobs := f.runFor(f.environment.ScrubInterval*3/2, spareServer, returnNoError)
	assert.Equal(t, 1, countJobs(jobs, protocol.JobEncode))
	assert.Equal(t, clustermap.ShardCount, countJobs(jobs, protocol.JobScrub))
}

func TestUnreachableMemberIsReplacedAndDropsItsShard(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.setFault(5, protocol.FaultUnreachable)
	assert.Empty(t, f.runFor(f.environment.RepairDelay-time.Second, 0, returnNoError))
	f.runFor(time.Minute, 0, returnNoError)
	assert.False(t, f.record.Placement.HasMember(5))
	assert.True(t, f.editReport(5).IsEmpty())
}

func TestUnreachableLogDoesNotBlockTheChecksOfOthers(t *testing.T) {
	for _, isIncomplete := range []bool{false, true} {
		f := newFixture(t, clustermap.Sealing)
		f.runJob(protocol.JobEncode, protocol.JobStatus{})
		f.reports[0].Shards[0].IsIncomplete = isIncomplete
		f.setFault(2, protocol.FaultUnreachable)
		f.runFor(f.environment.RepairDelay/2, 0, returnNoError)
		assert.True(t, f.editReport(1).hasLog(), "the logs stay until the repair")
		f.runFor(15*time.Minute, 0, returnNoError)
		assert.Empty(t, f.record.Placement.Replicas)
		assert.False(t, f.editReport(1).hasLog())
		assert.Equal(t, isIncomplete, f.editReport(2).hasLog(), "only the drop of a log that cannot complete the index is left to its server's verification")

		delete(f.downTimes, 2)
		f.runFor(2*time.Minute, 0, returnNoError)
		assert.False(t, f.editReport(2).hasLog())
	}
}

func TestRequestedCompactionFailsWhileALogCannotBeChecked(t *testing.T) {
	f := newFixtureWithGarbage(t)
	f.reportSyncs(spareServer)
	for _, server := range []clustermap.ServerID{1, spareServer} {
		f.editReport(server).Replica = &protocol.ReplicaReport{NeedleCount: 1}
	}
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationCompact, IsCommitted: true}}
	f.runFor(time.Minute, spareServer, returnNoError)
	require.True(t, f.editReport(1).hasLog())
	require.Len(t, f.outcomes, 1)
	assert.NotEmpty(t, f.outcomes[0].Failure, "the logs still hold the deleted photos")

	f.setFault(spareServer, protocol.FaultUnreachable)
	f.runFor(15*time.Minute, spareServer, returnNoError)
	assert.False(t, f.editReport(1).hasLog())
}

func TestUnwritableMemberIsReplacedWithoutTheRepairDelay(t *testing.T) {
	f := newFixture(t, clustermap.Writable)
	f.setFault(5, protocol.FaultUnwritable)
	f.runFor(5*time.Second, 0, returnNoError)
	assert.False(t, f.record.Placement.HasMember(5))
}

func TestFullMemberCausesNoRepair(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.fullServers = []clustermap.ServerID{5}
	assert.Empty(t, f.runFor(10*f.environment.RepairDelay, 0, returnNoError))
	assert.Equal(t, protocol.Healthy, f.planAfter(0).Status.Health)
}

func TestIsolatedServerStaysASource(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.setFault(5, protocol.FaultIsolated)
	for index := range clustermap.ParityShardCount {
		f.reports[index].Shards = nil
	}
	rebuild := f.runJob(protocol.JobRebuild, protocol.JobStatus{})
	assert.Contains(t, rebuild.Sources, Holder{5, 4}, "the live members have only 9 shards")
	assert.False(t, containsServer(rebuild.Targets, 5))

	f = newFixture(t, clustermap.Sealing)
	f.stopServers(1, 2)
	f.setFault(3, protocol.FaultIsolated)
	f.runFor(time.Minute, 0, returnNoError)
	assert.Equal(t, clustermap.Sealed, f.record.Placement.State, "the only log was not encoded")
}

func TestCompactionMovesTheShardOfAFullMember(t *testing.T) {
	for _, freeBytes := range []int64{0, testShardSize + 1} {
		f := newFixtureWithGarbage(t)
		jobs := f.runFor(5*time.Minute, 0, f.limitSpace(freeBytes, 5))
		assert.Equal(t, 1, countJobs(jobs, protocol.JobCopy), "free bytes: %d", freeBytes)
		assert.Equal(t, 1, countJobs(jobs, protocol.JobEncode), "free bytes: %d", freeBytes)
	}
}

func TestCompactionMovesNoShardToAServerWithSpaceForOnlyOne(t *testing.T) {
	f := newFixtureWithGarbage(t)
	f.fullServers = []clustermap.ServerID{5}
	assert.Empty(t, f.runFor(5*time.Minute, 0, f.limitSpace(2*testShardSize, spareServer+4)))
}

func TestCompactionMovesNoFifthShardIntoARack(t *testing.T) {
	f := newFixtureWithGarbage(t)
	f.fullServers = []clustermap.ServerID{5}
	f.racks = map[clustermap.ServerID]string{1: "a", 2: "a", 3: "a", 4: "a", spareServer + 4: "a"}
	assert.Empty(t, f.runFor(5*time.Minute, 0, returnNoError))
	delete(f.racks, 1)
	assert.Equal(t, 1, countJobs(f.runFor(time.Minute, 0, returnNoError), protocol.JobEncode))
}

func TestRecoveryOfAnUndecodableBlockReplacesFullMembers(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	for index := range clustermap.ParityShardCount + 1 {
		f.reports[index].Shards[0].IsCorrupt = true
	}
	f.fullServers = []clustermap.ServerID{1, 14}
	jobs := f.runFor(time.Minute, 0, func(job *Job) error {
		if job.Kind == protocol.JobRebuild {
			return errcode.Unavailable
		}
		return nil
	})
	require.Equal(t, 1, countJobs(jobs, protocol.JobEncode))
	sources := jobs[len(jobs)-1].ShardHolders
	assert.Equal(t, clustermap.ShardCount, countDistinctSlots(sources), "a corrupt shard still supplies its intact blocks")
}

func TestSealReplacesMembersIfTargetsLackSpaceForTheirActualShards(t *testing.T) {
	for name, servers := range map[string]struct{ full, nearlyFull []clustermap.ServerID }{
		"a replica among 10 targets": {full: []clustermap.ServerID{11, 12, 13, 14}, nearlyFull: []clustermap.ServerID{1}},
		"5 of 14 targets":            {nearlyFull: []clustermap.ServerID{10, 11, 12, 13, 14}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, clustermap.Sealing)
			f.editReport(1).Replica.FileBytes = clustermap.DataShardCount * testShardSize
			f.fullServers = servers.full
			f.runFor(time.Minute, 0, f.limitSpace(testShardSize+1, servers.nearlyFull...))
			assert.Equal(t, clustermap.Sealed, f.record.Placement.State)
		})
	}
}

// A coordinator whose index omits a needle does not know its size, and a journal keeps the first size that it gets.
func TestTombstonesWithDifferentSizesDoNotRepeatACompaction(t *testing.T) {
	f := newFixtureWithGarbage(t)
	f.reports[1].DeletedBytes = 1
	assert.Equal(t, 1, countJobs(f.runFor(10*time.Minute, 0, returnNoError), protocol.JobEncode))
}

func TestIncompleteIndexKeepsEveryLogWhileALiveOneCannotBeChecked(t *testing.T) {
	f := newFixture(t, clustermap.Sealing)
	f.runJob(protocol.JobEncode, protocol.JobStatus{})
	f.reports[0].Shards[0].IsIncomplete = true
	f.runFor(15*time.Minute, 2, returnNoError)
	assert.NotEmpty(t, f.record.Placement.Replicas)
	assert.True(t, f.editReport(1).hasLog() && f.editReport(2).hasLog())
}
