package lifecycle

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func newFixtureWithPhotos(t *testing.T) *fixture {
	f := newFixture(t, clustermap.Writable)
	for _, replica := range f.record.Placement.Replicas {
		f.editReport(replica).HasUploadMark, f.editReport(replica).Replica.NeedleCount = true, 10
	}
	return f
}

func (f *fixture) getProvenTolerance() int {
	return f.planner.GetToleranceAfterStop(&f.environment, f.record, f.reports, nil)
}

func TestOnlyCompleteLogsCount(t *testing.T) {
	for name, editReport := range map[string]func(*Report){
		"catching up": func(report *Report) { report.Replica.IsCaughtUp = false },
		"marked":      func(report *Report) { report.Replica.IsCaughtUp, report.Replica.IsMarked = false, true },
		"damaged":     func(report *Report) { report.Replica.IsDamaged = true },
		"stalled":     func(report *Report) { report.HasStalledFile = true },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithPhotos(t)
			editReport(f.editReport(1))
			decision := f.planAfter(0)
			require.Equal(t, protocol.Degraded, decision.Status.Health)
			require.Equal(t, 2, decision.Status.ReplicaCount)
			require.Equal(t, 1, decision.Status.FailureTolerance)
			require.Contains(t, decision.WaitReason, clustermap.ServerID(1).String())

			f.stopServers(2)
			require.Zero(t, f.getProvenTolerance())
			f.planAfter(0)
			require.Equal(t, clustermap.Sealing, f.record.Placement.State, "the last complete log gets no grace period")
			f.stopServers(3)
			require.Negative(t, f.getProvenTolerance())
		})
	}
}

func TestShardCountsOnlyOnAServingMember(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.editReport(1).SyncedEpoch, f.editReport(2).HasStalledFile = clustermap.Epoch{}, true
	status := f.planAfter(0).Status
	require.Equal(t, protocol.Degraded, status.Health)
	require.Equal(t, 2, status.FailureTolerance)
	require.Equal(t, 2, f.getProvenTolerance())
}

func TestUnreportedVolumeIsHealthyOnlyWhileItIsNew(t *testing.T) {
	f := newFixture(t, clustermap.Writable)
	f.reports, f.record.Placement.Epoch.Counter = nil, 1
	require.Equal(t, protocol.Healthy, f.planAfter(0).Status.Health)
	f.environment.Incarnation++
	require.Equal(t, protocol.Unreadable, f.planAfter(0).Status.Health, "the record may come from a backup")
	f.environment.Incarnation--
	require.Equal(t, protocol.Unreadable, f.planAfter(catchUpTimeout).Status.Health)
}

func TestReportOfAFirstUploadBeforeTheOtherReportsLeavesANewVolumeHealthy(t *testing.T) {
	f := newFixture(t, clustermap.Writable)
	f.reports, f.record.Placement.Epoch.Counter = nil, 1
	f.reportSyncs(1)
	f.editReport(1).HasUploadMark, f.editReport(1).Replica = true, &protocol.ReplicaReport{IsCaughtUp: true, NeedleCount: 1}
	f.editReport(4).HasDamagedJournal = true
	require.Equal(t, protocol.Healthy, f.planAfter(0).Status.Health)
	require.Negative(t, f.getProvenTolerance(), "check-stop counts only reported copies")

	f.reportSyncs(f.record.Placement.Members[:]...)
	f.editReport(2).Replica = &protocol.ReplicaReport{IsDamaged: true}
	require.Equal(t, protocol.Degraded, f.planAfter(0).Status.Health)

	f.editReport(2).Replica = &protocol.ReplicaReport{NeedleCount: 1}
	require.Equal(t, protocol.Healthy, f.planAfter(0).Status.Health)
	require.Equal(t, protocol.Degraded, f.planAfter(catchUpTimeout).Status.Health)
}

func TestUnfinishedScrubDegradesItsVolumeUntilItIsRepeated(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationScrub}}
	runScrubs := func(failingServer clustermap.ServerID) (decision Decision) {
		for range 200 {
			if decision = f.planAfter(time.Second); decision.Job != nil {
				var err error
				if decision.Job.Executor == failingServer {
					err = errors.New("input/output error")
				}
				f.planner.StartJob(decision.Job, f.reports)
				f.planner.FinishJob(&protocol.JobStatus{}, err, f.environment.Now)
			}
		}
		return decision
	}
	decision := runScrubs(5)
	require.Contains(t, f.outcomes[0].Failure, "input/output error")
	require.Equal(t, protocol.Degraded, decision.Status.Health)
	require.Contains(t, decision.WaitReason, "input/output error")
	f.planner = Planner{}
	require.Equal(t, protocol.Degraded, runScrubs(5).Status.Health, "a new leader repeats the scrub")
	require.Equal(t, protocol.Healthy, runScrubs(0).Status.Health)
}
