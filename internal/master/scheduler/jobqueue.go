package scheduler

import (
	"cmp"
	"container/heap"
	"context"

	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// maxJobStartRate, per second, bounds the leader's CPU use however short the jobs are. Jobs on shards
// of 3 GB reach a tenth of it. See journal/scaling.md.
const maxJobStartRate = 400

// task is a queued or running job.
type task struct {
	volume    *volume
	job       *lifecycle.Job
	resources []jobResource
	// shardSize is the estimated number of bytes that the job writes on each of its targets.
	shardSize int64
	// heapIndex is the position in jobLane.ready, or -1.
	heapIndex int
	// blockingResource is the key in jobQueue.blocked, or zero.
	blockingResource jobResource
	// cancel and status are set once the task runs.
	cancel context.CancelCauseFunc
	status protocol.TaskStatus
}

func newTask(entry *volume, job *lifecycle.Job) *task {
	size := entry.status.NeedleBytes
	if job.Imports {
		size = max(size, job.Placement.SizeLimit)
	}
	return &task{volume: entry, job: job, resources: listResources(job), shardSize: size / clustermap.DataShardCount}
}

// isBefore puts the most endangered volume first, and then the hottest. Background jobs recur, so any fixed order
// could starve some: they start in the order in which they became due.
func (t *task) isBefore(other *task) bool {
	return cmp.Or(
		cmp.Compare(t.job.Priority, other.job.Priority),
		t.job.DueTime.Compare(other.job.DueTime),
		cmp.Compare(t.job.FailureTolerance, other.job.FailureTolerance),
		cmp.Compare(other.volume.reconstructionCount, t.volume.reconstructionCount),
		// A stable order finishes the jobs of one volume before it starts those of the next.
		cmp.Compare(t.volume.id, other.volume.id),
	) < 0
}

func (t *task) setHeapIndex(index int) { t.heapIndex = index }

// jobLane holds tasks that share the limits of the whole cluster.
type jobLane struct {
	ready        indexedHeap[*task]
	runningCount int
	maxCounts    []int
}

// jobQueue orders tasks and enforces the job limits. A task that meets a busy resource waits in that
// resource's set, so it is not examined again until a job releases the resource.
type jobQueue struct {
	// Scrubs are long, cheap and as many as the disks, so they have their own lane.
	scrubs, others jobLane
	blocked        map[jobResource]map[*task]struct{}
	running        map[*task]struct{}
	resourceCounts map[jobResource]int
	// rebuildCounts holds the number of queued and running rebuilds that target each server.
	rebuildCounts map[clustermap.ServerID]int
	// pendingBytes is the space that the running jobs take on each server.
	pendingBytes map[clustermap.ServerID]int64
	startLimiter *rate.Limiter
	// taskCount counts queued and running tasks.
	taskCount int
}

func newJobQueue() jobQueue {
	return jobQueue{
		scrubs:         jobLane{maxCounts: maxScrubCounts[:]},
		others:         jobLane{maxCounts: maxJobCounts[:]},
		blocked:        map[jobResource]map[*task]struct{}{},
		running:        map[*task]struct{}{},
		resourceCounts: map[jobResource]int{},
		rebuildCounts:  map[clustermap.ServerID]int{},
		pendingBytes:   map[clustermap.ServerID]int64{},
		startLimiter:   rate.NewLimiter(maxJobStartRate, maxJobCounts[lifecycle.PriorityRedundancy]),
	}
}

func (q *jobQueue) getLane(queued *task) *jobLane {
	if queued.job.Kind == protocol.JobScrub {
		return &q.scrubs
	}
	return &q.others
}

func (q *jobQueue) countTask(counted *task, increment int) {
	q.taskCount += increment
	if counted.job.Kind == protocol.JobRebuild {
		for _, target := range counted.job.Targets {
			q.rebuildCounts[target.Server] += increment
		}
	}
}

func (q *jobQueue) addTask(queued *task) {
	q.countTask(queued, 1)
	heap.Push(&q.getLane(queued).ready, queued)
}

// removeTask removes a queued task.
func (q *jobQueue) removeTask(queued *task) {
	q.countTask(queued, -1)
	delete(q.blocked[queued.blockingResource], queued)
	if queued.heapIndex >= 0 {
		heap.Remove(&q.getLane(queued).ready, queued.heapIndex)
	}
}

func (q *jobQueue) updatePriority(changed *task) {
	if changed != nil && changed.heapIndex >= 0 {
		heap.Fix(&q.getLane(changed).ready, changed.heapIndex)
	}
}

// takeRunnableTask returns the first task within the limits, or nil. Pass it to startTask or removeTask.
func (q *jobQueue) takeRunnableTask(getServer func(clustermap.ServerID) lifecycle.ServerState) *task {
	for _, lane := range []*jobLane{&q.others, &q.scrubs} {
		for len(lane.ready) > 0 && lane.runningCount < lane.maxCounts[lane.ready[0].job.Priority] && q.startLimiter.Tokens() >= 1 {
			next := heap.Pop(&lane.ready).(*task)
			resource, isBlocked := q.findBlockingResource(next, getServer)
			if next.blockingResource = resource; !isBlocked {
				return next
			}
			if q.blocked[resource] == nil {
				q.blocked[resource] = map[*task]struct{}{}
			}
			q.blocked[resource][next] = struct{}{}
		}
	}
	return nil
}

func (q *jobQueue) startTask(started *task) {
	q.startLimiter.Reserve()
	q.running[started] = struct{}{}
	q.getLane(started).runningCount++
	for _, resource := range started.resources {
		q.resourceCounts[resource]++
	}
	for _, target := range started.job.Targets {
		q.pendingBytes[target.Server] += started.shardSize
	}
}

func (q *jobQueue) finishTask(finished *task) {
	q.countTask(finished, -1)
	delete(q.running, finished)
	q.getLane(finished).runningCount--
	for _, resource := range finished.resources {
		q.resourceCounts[resource]--
		q.unblockTasks(resource)
	}
	for _, target := range finished.job.Targets {
		q.pendingBytes[target.Server] -= finished.shardSize
		q.unblockTasks(jobResource{server: target.Server, kind: spaceResource})
	}
}

func (q *jobQueue) unblockTasks(resource jobResource) {
	for waiting := range q.blocked[resource] {
		waiting.blockingResource = jobResource{}
		heap.Push(&q.getLane(waiting).ready, waiting)
	}
	delete(q.blocked, resource)
}
