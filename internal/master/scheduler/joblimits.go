package scheduler

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// A job starts only while the running jobs of all priorities are below the limits of its own. The
// lower limits keep capacity free for the higher priorities. Scrubs count only against each other.
var (
	maxJobCounts       = [...]int{lifecycle.PriorityUrgent: 2048, lifecycle.PriorityRedundancy: 1024, lifecycle.PriorityRequested: 512, lifecycle.PriorityBackground: 256}
	maxServerJobCounts = [...]int{lifecycle.PriorityUrgent: 8, lifecycle.PriorityRedundancy: 4, lifecycle.PriorityRequested: 2, lifecycle.PriorityBackground: 1}
	maxScrubCounts     = [...]int{lifecycle.PriorityUrgent: 4096, lifecycle.PriorityRedundancy: 4096, lifecycle.PriorityRequested: 4096, lifecycle.PriorityBackground: 3600}
)

const (
	// A server gets one more job for every two disks, up to maxExtraJobCount, except at lifecycle.PriorityBackground.
	maxExtraJobCount = 6
	// A server runs one rebuild of each priority per disk, up to maxRebuildCount. A rebuild uses 11 disks, so more
	// would only queue at the disks, and all finish later.
	maxRebuildCount = 4
	// maxDiskCopyCount bounds the wait of a copy for its source, after which it would decode the shard instead.
	maxDiskCopyCount = 2
)

// jobResource is something of a server that only some jobs may use at once.
type jobResource struct {
	server clustermap.ServerID
	kind   resourceKind
	// index is the priority of rebuildResource, and the directory of scrubResource and copyResource.
	index int
}

type resourceKind uint8

const (
	serverResource resourceKind = iota
	rebuildResource
	scrubResource
	copyResource
	spaceResource
)

// listResources returns what job counts against.
func listResources(job *lifecycle.Job) []jobResource {
	resources := []jobResource{{server: job.Executor}}
	switch {
	case job.Kind == protocol.JobScrub:
		return []jobResource{{job.Executor, scrubResource, job.DirectoryIndex}}
	case job.Kind == protocol.JobCopy && len(job.Sources) > 0:
		source := job.Sources[0].Server
		return append(resources, jobResource{server: source}, jobResource{source, copyResource, job.DirectoryIndex})
	case job.Kind == protocol.JobRebuild:
		for _, target := range job.Targets {
			if target.Server != job.Executor {
				resources = append(resources, jobResource{server: target.Server})
			}
		}
		return append(resources, jobResource{job.Executor, rebuildResource, int(job.Priority)})
	}
	return resources
}

// getLimit returns the number of running jobs below which a job of priority may take r.
func (r jobResource) getLimit(priority lifecycle.Priority, directoryCount int) int {
	switch {
	case r.kind == rebuildResource:
		return min(max(directoryCount, 1), maxRebuildCount)
	case r.kind == copyResource && priority >= lifecycle.PriorityRequested:
		return maxDiskCopyCount
	case r.kind == scrubResource || priority == lifecycle.PriorityBackground:
		return maxServerJobCounts[priority]
	}
	return maxServerJobCounts[priority] + min(directoryCount/2, maxExtraJobCount)
}

// findBlockingResource returns a resource whose running jobs leave no room for queued.
func (q *jobQueue) findBlockingResource(queued *task, getServer func(clustermap.ServerID) lifecycle.ServerState) (resource jobResource, found bool) {
	job := queued.job
	for _, resource := range slices.Backward(queued.resources) {
		if count := q.resourceCounts[resource]; count > 0 && count >= resource.getLimit(job.Priority, getServer(resource.server).DirectoryCount) {
			return resource, true
		}
	}
	// A periodic scrub leaves the disks' time to a repair, for as long as its deadline allows.
	for priority := range lifecycle.PriorityRequested {
		resource := jobResource{job.Executor, rebuildResource, int(priority)}
		if job.Priority == lifecycle.PriorityBackground && !job.IsOverdue && q.resourceCounts[resource] > 0 {
			return resource, true
		}
	}
	// Jobs that together overfilled a disk would all fail, and could keep a full cluster from compacting.
	for _, target := range job.Targets {
		if pendingBytes := q.pendingBytes[target.Server]; pendingBytes > 0 && pendingBytes+queued.shardSize > getServer(target.Server).FreeBytes {
			return jobResource{server: target.Server, kind: spaceResource}, true
		}
	}
	return jobResource{}, false
}
