package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const testShardSize = 100

func getServerWithTwoShardsFree(clustermap.ServerID) lifecycle.ServerState {
	return lifecycle.ServerState{FreeBytes: 2 * testShardSize}
}

func TestJobQueueStartsOnlyTheJobsThatFitTogether(t *testing.T) {
	queue := newJobQueue()
	for executor := range clustermap.ServerID(3) {
		entry := &volume{status: protocol.VolumeStatus{NeedleBytes: testShardSize * clustermap.DataShardCount}}
		queue.addTask(newTask(entry, &lifecycle.Job{Kind: protocol.JobEncode, Executor: executor + 1, Targets: []lifecycle.Holder{{Server: 9}}}))
	}
	first := queue.takeRunnableTask(getServerWithTwoShardsFree)
	queue.startTask(first)
	queue.startTask(queue.takeRunnableTask(getServerWithTwoShardsFree))
	assert.Nil(t, queue.takeRunnableTask(getServerWithTwoShardsFree))
	queue.finishTask(first)
	assert.NotNil(t, queue.takeRunnableTask(getServerWithTwoShardsFree))
}

func TestJobQueueOrdersByRiskThenTrafficWithinServerLimits(t *testing.T) {
	queue := newJobQueue()
	tasks := []*task{
		newTask(&volume{id: 0}, &lifecycle.Job{Executor: 1, Priority: lifecycle.PriorityRedundancy, FailureTolerance: 3}),
		newTask(&volume{id: 1, reconstructionCount: 9}, &lifecycle.Job{Executor: 1, Priority: lifecycle.PriorityRedundancy, FailureTolerance: 3}),
		newTask(&volume{id: 2}, &lifecycle.Job{Executor: 1, Priority: lifecycle.PriorityRedundancy, FailureTolerance: 2}),
		newTask(&volume{id: 3}, &lifecycle.Job{Executor: 1, Priority: lifecycle.PriorityRedundancy, FailureTolerance: 1}),
		newTask(&volume{id: 4}, &lifecycle.Job{Executor: 1, Priority: lifecycle.PriorityRedundancy}),
		newTask(&volume{id: 5}, &lifecycle.Job{Executor: 1, Priority: lifecycle.PriorityRequested}),
		newTask(&volume{id: 6}, &lifecycle.Job{Executor: 2, Priority: lifecycle.PriorityBackground}),
	}
	for _, queued := range tasks {
		queue.addTask(queued)
	}
	startRunnable := func() (started []clustermap.VolumeID) {
		for next := queue.takeRunnableTask(getServerWithTwoShardsFree); next != nil; next = queue.takeRunnableTask(getServerWithTwoShardsFree) {
			queue.startTask(next)
			started = append(started, next.volume.id)
		}
		return started
	}
	assert.Equal(t, []clustermap.VolumeID{4, 3, 2, 1, 6}, startRunnable())
	queue.finishTask(tasks[4])
	assert.Equal(t, []clustermap.VolumeID{0}, startRunnable())
	queue.addTask(newTask(&volume{id: 7}, &lifecycle.Job{Executor: 1, Priority: lifecycle.PriorityUrgent}))
	assert.Equal(t, []clustermap.VolumeID{7}, startRunnable(), "an urgent rebuild does not wait for paced jobs")
}

func TestJobQueueRunsRebuildsOfOneServerInSequence(t *testing.T) {
	queue := newJobQueue()
	addRebuild := func(priority lifecycle.Priority, reconstructionCount uint64) *task {
		added := newTask(&volume{reconstructionCount: reconstructionCount}, &lifecycle.Job{Kind: protocol.JobRebuild, Executor: 1, Priority: priority})
		queue.addTask(added)
		return added
	}
	startOnly := func(expected *task) {
		assert.Same(t, expected, queue.takeRunnableTask(getServerWithTwoShardsFree))
		queue.startTask(expected)
		assert.Nil(t, queue.takeRunnableTask(getServerWithTwoShardsFree))
	}
	addRebuild(lifecycle.PriorityRedundancy, 2)
	last, first := addRebuild(lifecycle.PriorityRedundancy, 1), addRebuild(lifecycle.PriorityRedundancy, 3)
	startOnly(first)
	startOnly(addRebuild(lifecycle.PriorityUrgent, 0))
	last.volume.reconstructionCount = 4
	queue.finishTask(first)
	startOnly(last)
}

func TestJobQueueLimitsTheStartRateOfShortJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newJobQueue()
		for range 2000 {
			queue.addTask(newTask(&volume{}, &lifecycle.Job{}))
		}
		runJobs := func() (count int) {
			for next := queue.takeRunnableTask(getServerWithTwoShardsFree); next != nil; next = queue.takeRunnableTask(getServerWithTwoShardsFree) {
				queue.startTask(next)
				queue.finishTask(next)
				count++
			}
			return count
		}
		assert.Equal(t, maxJobCounts[lifecycle.PriorityRedundancy], runJobs())
		time.Sleep(time.Second)
		assert.Equal(t, maxJobStartRate, runJobs())
	})
}

func TestBackgroundJobsStartInTheOrderOfTheirDueTimes(t *testing.T) {
	queue, now := newJobQueue(), time.Now()
	queue.addTask(newTask(&volume{id: 1, reconstructionCount: 9}, &lifecycle.Job{Executor: 1, Priority: lifecycle.PriorityBackground, DueTime: now}))
	queue.addTask(newTask(&volume{id: 2}, &lifecycle.Job{Executor: 1, Priority: lifecycle.PriorityBackground, FailureTolerance: 4, DueTime: now.Add(-time.Second)}))
	assert.EqualValues(t, 2, queue.takeRunnableTask(getServerWithTwoShardsFree).volume.id)
}
