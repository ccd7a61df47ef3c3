package router

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
)

// routeRefresh holds the searches of one operation for a new route. The zero value has made none.
type routeRefresh struct {
	// task is nil between searches.
	task       *resolver.Task
	startCount int
	// dueTime is the earliest start of the next search, and err the result of the last.
	dueTime time.Time
	err     error
}

// startIfDue starts a search unless one is running. If it is too early, it passes the due time to wakeBy.
func (r *routeRefresh) startIfDue(routes *resolver.Resolver, volume clustermap.VolumeID, failed *clustermap.Placement, wakeBy func(time.Time)) {
	switch now := time.Now(); {
	case r.task != nil:
	case now.Before(r.dueTime):
		wakeBy(r.dueTime)
	default:
		r.task, r.dueTime = routes.StartRefresh(volume, failed), now.Add(resolver.RetryInterval)
		r.startCount++
	}
}

func (r *routeRefresh) isFirstRunning() bool { return r.task != nil && r.startCount == 1 }

// getDone returns nil between searches.
func (r *routeRefresh) getDone() <-chan struct{} {
	if r.task == nil {
		return nil
	}
	return r.task.Done
}

// checkEnd reports whether a search has ended since the last call, and then sets err.
func (r *routeRefresh) checkEnd() (hasEnded bool) {
	if r.task == nil || !r.task.IsDone() {
		return false
	}
	// The first new route may be outdated too, and is then replaced at once.
	if r.err, r.task = r.task.Err, nil; r.err == nil && r.startCount == 1 {
		r.dueTime = time.Time{}
	}
	return true
}
