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

// A job starts only while the running jobs of all priorities are below the limits of its own. The
// lower limits keep capacity free for the higher priorities.
var (
	maxJobCounts       = [...]int{lifecycle.PriorityUrgent: 2048, lifecycle.PriorityRedundancy: 1024, lifecycle.PriorityRequested: 512, lifecycle.PriorityBackground: 256}
	maxServerJobCounts = [...]int{lifecycle.PriorityUrgent: 8, lifecycle.PriorityRedundancy: 4, lifecycle.PriorityRequested: 2, lifecycle.PriorityBackground: 1}
)

// maxJobStartRate, per second, bounds the leader's CPU use however short the jobs are. Jobs on shards
// of 3 GB reach a tenth of it. See journal/scaling.md.
const maxJobStartRate = 400

// task is a queued or running job.
type task struct {
	volume *volume
	job    *lifecycle.Job
	// servers are those whose job limit the task counts against.
	servers []clustermap.ServerID
	// shardSize is the estimated number of bytes that the job writes on each of its targets.
	shardSize int64
	// heapIndex is the position in jobQueue.ready, or -1.
	heapIndex int
	// blockingServer is the key in jobQueue.blocked, or zero.
	blockingServer clustermap.ServerID
	// cancel and status are set once the task runs.
	cancel context.CancelCauseFunc
	status protocol.TaskStatus
}

func newTask(entry *volume, job *lifecycle.Job) *task {
	servers := []clustermap.ServerID{job.Executor}
	switch {
	case job.Kind == protocol.JobCopy && len(job.Sources) > 0:
		servers = append(servers, job.Sources[0].Server)
	case job.Kind == protocol.JobRebuild:
		for _, target := range job.Targets {
			if target.Server != job.Executor {
				servers = append(servers, target.Server)
			}
		}
	}
	size := entry.status.NeedleBytes
	if job.Imports {
		size = max(size, job.Placement.SizeLimit)
	}
	return &task{volume: entry, job: job, servers: servers, shardSize: size / clustermap.DataShardCount}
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

// rebuildSlot admits one rebuild at a time. Paced rebuilds share one rate, so together they would all finish last.
type rebuildSlot struct {
	executor clustermap.ServerID
	priority lifecycle.Priority
}

func (t *task) getRebuildSlot() (slot rebuildSlot, isRebuild bool) {
	return rebuildSlot{t.job.Executor, t.job.Priority}, t.job.Kind == protocol.JobRebuild
}

// jobQueue orders tasks and enforces the job limits. A task that meets a busy server waits in that
// server's set, so it is not examined again until the server finishes a job.
type jobQueue struct {
	ready            indexedHeap[*task]
	blocked          map[clustermap.ServerID]map[*task]struct{}
	running          map[*task]struct{}
	serverJobCounts  map[clustermap.ServerID]int
	usedRebuildSlots map[rebuildSlot]bool
	// pendingBytes is the space that the running jobs take on each server.
	pendingBytes map[clustermap.ServerID]int64
	startLimiter *rate.Limiter
	// taskCount counts queued and running tasks.
	taskCount int
}

func newJobQueue() jobQueue {
	return jobQueue{
		blocked:          map[clustermap.ServerID]map[*task]struct{}{},
		running:          map[*task]struct{}{},
		serverJobCounts:  map[clustermap.ServerID]int{},
		usedRebuildSlots: map[rebuildSlot]bool{},
		pendingBytes:     map[clustermap.ServerID]int64{},
		startLimiter:     rate.NewLimiter(maxJobStartRate, maxJobCounts[lifecycle.PriorityRedundancy]),
	}
}

func (q *jobQueue) addTask(queued *task) {
	q.taskCount++
	heap.Push(&q.ready, queued)
}

// removeTask removes a queued task.
func (q *jobQueue) removeTask(queued *task) {
	q.taskCount--
	delete(q.blocked[queued.blockingServer], queued)
	if queued.heapIndex >= 0 {
		heap.Remove(&q.ready, queued.heapIndex)
	}
}

func (q *jobQueue) updatePriority(changed *task) {
	if changed != nil && changed.heapIndex >= 0 {
		heap.Fix(&q.ready, changed.heapIndex)
	}
}

// takeRunnableTask returns the first task within the limits, or nil. Pass it to startTask or removeTask.
func (q *jobQueue) takeRunnableTask(getServer func(clustermap.ServerID) lifecycle.ServerState) *task {
	for len(q.ready) > 0 && len(q.running) < maxJobCounts[q.ready[0].job.Priority] && q.startLimiter.Tokens() >= 1 {
		next := heap.Pop(&q.ready).(*task)
		if next.blockingServer = q.findBlockingServer(next, getServer); next.blockingServer == 0 {
			return next
		}
		if q.blocked[next.blockingServer] == nil {
			q.blocked[next.blockingServer] = map[*task]struct{}{}
		}
		q.blocked[next.blockingServer][next] = struct{}{}
	}
	return nil
}

// findBlockingServer returns a server whose running jobs leave no job slot or no space for queued, or zero.
// Jobs that together overfilled a disk would all fail, and could keep a full cluster from compacting.
func (q *jobQueue) findBlockingServer(queued *task, getServer func(clustermap.ServerID) lifecycle.ServerState) clustermap.ServerID {
	if slot, isRebuild := queued.getRebuildSlot(); isRebuild && q.usedRebuildSlots[slot] {
		return slot.executor
	}
	for _, server := range queued.servers {
		if q.serverJobCounts[server] >= maxServerJobCounts[queued.job.Priority] {
			return server
		}
	}
	for _, target := range queued.job.Targets {
		if pendingBytes := q.pendingBytes[target.Server]; pendingBytes > 0 && pendingBytes+queued.shardSize > getServer(target.Server).FreeBytes {
			return target.Server
		}
	}
	return 0
}

func (q *jobQueue) startTask(started *task) {
	q.startLimiter.Reserve()
	q.running[started] = struct{}{}
	if slot, isRebuild := started.getRebuildSlot(); isRebuild {
		q.usedRebuildSlots[slot] = true
	}
	for _, server := range started.servers {
		q.serverJobCounts[server]++
	}
	for _, target := range started.job.Targets {
		q.pendingBytes[target.Server] += started.shardSize
	}
}

func (q *jobQueue) finishTask(finished *task) {
	q.taskCount--
	delete(q.running, finished)
	if slot, isRebuild := finished.getRebuildSlot(); isRebuild {
		delete(q.usedRebuildSlots, slot)
	}
	for _, server := range finished.servers {
		q.serverJobCounts[server]--
		q.unblockTasks(server)
	}
	for _, target := range finished.job.Targets {
		q.pendingBytes[target.Server] -= finished.shardSize
		q.unblockTasks(target.Server)
	}
}

func (q *jobQueue) unblockTasks(server clustermap.ServerID) {
	for waiting := range q.blocked[server] {
		waiting.blockingServer = 0
		heap.Push(&q.ready, waiting)
	}
	delete(q.blocked, server)
}
