package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestUrgentRebuildReplacesARunningOne(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.stopServers(1)
	f.planner.StartJob(f.planAfter(f.environment.RepairDelay).Job, f.reports)
	f.stopServers(2)
	assert.False(t, f.planAfter(0).CancelsJob)
	f.stopServers(3)
	assert.True(t, f.planAfter(0).CancelsJob)
	f.planner.FinishJob(nil, assert.AnError, f.environment.Now)

	job := f.planAfter(minRetryDelay).Job
	assert.Equal(t, PriorityUrgent, job.Priority)
	assert.Len(t, job.Targets, 3)
	f.planner.StartJob(job, f.reports)
	f.stopServers(4)
	assert.False(t, f.planAfter(0).CancelsJob)
}
