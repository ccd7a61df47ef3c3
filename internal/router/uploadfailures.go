package router

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// uploadFailures counts, for each server, the failed attempts on its volumes since the last success on
// one. An error does not prove which replica caused it, so each is charged, and only the cause keeps its count.
type uploadFailures struct {
	mutex   sync.Mutex
	servers map[clustermap.ServerID]serverFailures
}

type serverFailures struct {
	count    int
	lastTime time.Time
}

// isReplicaFault is false for the errors that concern the request or the volume, such as a full log or a joining member.
func isReplicaFault(err error) bool {
	return errors.Is(err, errcode.Unauthorized) ||
		!isFinal(err) && !errors.Is(err, errcode.TooLarge) && !errors.Is(err, errcode.Conflict) && !errors.Is(err, errcode.Moved)
}

// canExplainFailures reports whether up to maxCount servers, none of which is in healthy, include one of each of replicaSets.
func canExplainFailures(replicaSets [][]clustermap.ServerID, healthy []clustermap.ServerID, maxCount int) bool {
	if len(replicaSets) == 0 {
		return true
	}
	return maxCount > 0 && slices.ContainsFunc(replicaSets[0], func(suspect clustermap.ServerID) bool {
		hasSuspect := func(replicas []clustermap.ServerID) bool { return slices.Contains(replicas, suspect) }
		return !hasSuspect(healthy) && canExplainFailures(slices.DeleteFunc(slices.Clone(replicaSets), hasSuspect), healthy, maxCount-1)
	})
}

func (f *uploadFailures) recordAttempt(replicas []clustermap.ServerID, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, server := range replicas {
		switch {
		case err == nil:
			delete(f.servers, server)
		case isReplicaFault(err):
			f.servers[server] = serverFailures{f.servers[server].count + 1, time.Now()}
		}
	}
}

// sumCounts omits the servers whose last failure is older than maxAge.
func (f *uploadFailures) sumCounts(replicas []clustermap.ServerID, maxAge time.Duration) (sum int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, server := range replicas {
		if failures, found := f.servers[server]; found && time.Since(failures.lastTime) < maxAge {
			sum += failures.count
		}
	}
	return sum
}
