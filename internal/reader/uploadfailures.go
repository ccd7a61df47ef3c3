package reader

import (
	"errors"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// uploadFailures counts, for each server, the failed attempts on its volumes since the last success on
// one. An error does not prove which replica caused it, so each is charged, and only the cause keeps its count.
type uploadFailures struct {
	mutex  sync.Mutex
	counts map[clustermap.ServerID]int
}

// recordAttempt ignores the errors that concern the request or the volume, such as a full log.
func (f *uploadFailures) recordAttempt(replicas []clustermap.ServerID, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, server := range replicas {
		switch {
		case err == nil:
			delete(f.counts, server)
		case !isFinal(err) && !errors.Is(err, errcode.TooLarge) && !errors.Is(err, errcode.Conflict) && !errors.Is(err, errcode.Moved):
			f.counts[server]++
		}
	}
}

func (f *uploadFailures) sumCounts(replicas []clustermap.ServerID) (sum int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, server := range replicas {
		sum += f.counts[server]
	}
	return sum
}
