package lifecycle

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func (f *fixture) requireAttachments(expected, expectedMerged clustermap.Attachment) {
	f.t.Helper()
	require.Equal(f.t, [2]clustermap.Attachment{expected, expectedMerged}, [2]clustermap.Attachment{f.record.Placement.Attachment, f.record.Placement.MergedAttachment})
	f.reportSyncs(f.record.Placement.Members[:]...)
}

func TestAttachMergesThePeersTombstonesEvenWithTenMembers(t *testing.T) {
	f := newLostFixture(t, clustermap.ParityShardCount)
	f.record.Placement.Attachment, f.record.Placement.MergedAttachment, f.environment.Attachment = 1, 1, 3
	f.planAfter(0)
	f.requireAttachments(3, 1)
	require.True(t, f.runJob(protocol.JobMergeJournals, protocol.JobStatus{}).IsFromPeer)
	f.planAfter(0)
	f.requireAttachments(3, 3)
}

func TestFailingMergeLetsARepairRun(t *testing.T) {
	f := newLostFixture(t, 3)
	f.record.Placement.Attachment, f.environment.Attachment = 1, 1
	failNextJob := func(delay time.Duration) protocol.JobKind {
		job := f.planAfter(delay).Job
		require.NotNil(t, job)
		f.planner.StartJob(job, f.reports)
		f.planner.FinishJob(nil, errors.New("unreachable"), f.environment.Now)
		return job.Kind
	}
	require.Equal(t, protocol.JobMergeJournals, failNextJob(time.Hour))
	require.Equal(t, protocol.JobRebuild, failNextJob(0))
	require.Nil(t, f.planAfter(0).Job)
	require.Equal(t, protocol.JobMergeJournals, failNextJob(time.Minute))
}

func TestDetachCancelsTheRunningJob(t *testing.T) {
	f := newFixture(t, clustermap.Sealing)
	f.record.Placement.Attachment, f.record.Placement.MergedAttachment, f.environment.Attachment = 1, 1, 1
	f.planner.StartJob(f.planAfter(0).Job, f.reports)
	require.False(t, f.planAfter(0).CancelsJob)
	f.environment.Attachment = 2
	require.True(t, f.planAfter(0).CancelsJob)
	f.planner.FinishJob(nil, errors.New("canceled"), f.environment.Now)
	f.planAfter(0)
	f.requireAttachments(2, 2)
}
