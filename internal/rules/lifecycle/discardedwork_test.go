package lifecycle

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// runWork plans each second for duration, and returns the decisions. Each job succeeds after jobDuration.
// Unless isCommittable is set, no move target syncs and no encoded shard is reported.
func (f *fixture) runWork(duration, jobDuration time.Duration, isCommittable bool) (decisions []Decision) {
	var job *Job
	var jobEndTime time.Time
	for endTime := f.environment.Now.Add(duration); f.environment.Now.Before(endTime) || job != nil; {
		if job != nil && !f.environment.Now.Before(jobEndTime) {
			for _, target := range job.Targets {
				if isCommittable || job.Kind != protocol.JobEncode {
					f.editReport(target.Server).Shards = nil
					f.installShard(target, job.Generation)
				}
			}
			f.planner.FinishJob(&protocol.JobStatus{}, nil, f.environment.Now)
			job = nil
		}
		f.reportSyncs(f.record.Placement.Members[:]...)
		if target := f.record.Placement.MoveTarget; target != 0 && isCommittable {
			f.reportSyncs(target)
		}
		decision := f.planAfter(time.Second)
		if decisions = append(decisions, decision); decision.Job != nil {
			job, jobEndTime = decision.Job, f.environment.Now.Add(jobDuration)
			f.planner.StartJob(job, f.reports)
		}
	}
	return decisions
}

func TestWorkThatIsAlwaysDiscardedIsStalledUntilItIsCommitted(t *testing.T) {
	const jobDuration = 2 * stallTimeout
	for name, test := range map[string]struct {
		state          clustermap.State
		stoppedServers []clustermap.ServerID
		expectedReason string
	}{
		"seal":                         {clustermap.Sealing, nil, "was discarded"},
		"repair of a sealed volume":    {clustermap.Sealed, []clustermap.ServerID{5}, "has not synced"},
		"repair of an unsealed volume": {clustermap.Writable, []clustermap.ServerID{5}, "has not synced"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.state)
			f.environment.ScrubInterval = 24 * time.Hour
			f.stopServers(test.stoppedServers...)
			decisions := f.runWork(10*jobDuration, jobDuration, false)
			firstIndex := slices.IndexFunc(decisions, func(decision Decision) bool { return decision.Status.IsStalled })
			require.Greater(t, firstIndex, int(stallTimeout.Seconds()))
			// An alert needs the state without a gap.
			for _, decision := range decisions[firstIndex:] {
				require.True(t, decision.Status.IsStalled)
				require.Contains(t, decision.WaitReason, test.expectedReason)
			}
			decisions = f.runWork(stallTimeout, time.Second, true)
			require.False(t, decisions[len(decisions)-1].Status.IsStalled)
		})
	}
}

func TestCanceledMovesAreNoStallOnceTheMemberHasReturned(t *testing.T) {
	f := newFixture(t, clustermap.Writable)
	f.stopServers(5)
	decisions := f.runWork(5*stallTimeout, 0, false)
	require.True(t, decisions[len(decisions)-1].Status.IsStalled)
	clear(f.downTimes)
	f.runWork(joinTimeout+time.Second, 0, false)
	f.stopServers(6) // The planner keeps its history while the volume waits.
	decisions = f.runWork(f.environment.RepairDelay-joinTimeout, 0, false)
	require.False(t, decisions[len(decisions)-1].Status.IsStalled)
}
