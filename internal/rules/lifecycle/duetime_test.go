package lifecycle

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestBackgroundJobKeepsItsDueTimeUntilItFails(t *testing.T) {
	for kind, makeDue := range map[protocol.JobKind]func(*fixture){
		protocol.JobScrub:  func(f *fixture) { f.record.ScrubTime = f.environment.Now.Add(-f.environment.ScrubInterval) },
		protocol.JobEncode: (*fixture).addExpiredGarbage,
	} {
		f := newFixture(t, clustermap.Sealed)
		makeDue(f)
		dueTime := f.environment.Now
		job := f.planAfter(time.Minute).Job
		require.Equal(t, kind, job.Kind)
		require.WithinDuration(t, dueTime, job.DueTime, 0)

		failureTime := f.environment.Now
		f.planner.StartJob(job, f.reports)
		f.planner.FinishJob(nil, syscall.EIO, failureTime)
		job = f.planAfter(time.Minute).Job
		require.Equal(t, kind, job.Kind)
		require.False(t, job.DueTime.Before(failureTime), kind)
	}
}
