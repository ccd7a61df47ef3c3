package transport

import (
	"cmp"
	"slices"
	"time"
)

const (
	// evictionSampleSize is the number of connections that compete for one descriptor.
	evictionSampleSize = 64
	// evictionGracePeriod outlasts the handshakes of a new connection, and the time between the syncs of two nodes.
	evictionGracePeriod = 2 * time.Second
	// stallTimeout is the time without progress after which a request no longer counts as running.
	stallTimeout = 10 * time.Second
	// minEvictionLag is added to each lag, so that a large holder cannot hide behind frequent small requests.
	minEvictionLag = 100 * time.Millisecond
	// One scan of all connections frees the limit divided by evictionBatchDivisor, so that scans are rare.
	evictionBatchDivisor = 16
)

type evictionCandidate struct {
	member                *serverConnection
	state                 connectionState
	size, transferredSize int64
	lag                   time.Duration
}

func newEvictionCandidate(member *serverConnection, age time.Duration) evictionCandidate {
	account := member.account
	return evictionCandidate{member: member, state: member.getState(), size: account.size.Load(), transferredSize: account.transferredSize.Load(), lag: account.getLag(age)}
}

func (c evictionCandidate) isRunning() bool { return c.state != stateIdle && c.lag < stallTimeout }

func (c evictionCandidate) getMemoryScore() float64 {
	return float64(c.size) * float64(c.lag+minEvictionLag)
}

// getProgressRatio grows while a transfer runs, so no flood of new requests displaces it.
func (c evictionCandidate) getProgressRatio() float64 {
	return float64(c.transferredSize) / float64(c.size)
}

// listUnprotected omits the running requests that have transferred the most for their memory, up to protectedSize. It needs s.mutex.
func (s *connectionSet) listUnprotected(protectedSize int64) []evictionCandidate {
	var running []evictionCandidate
	candidates, age := make([]evictionCandidate, 0, len(s.members)), s.getAge()
	for member := range s.members {
		switch candidate := newEvictionCandidate(member, age); {
		case candidate.size <= 0:
		case candidate.isRunning():
			running = append(running, candidate)
		default:
			candidates = append(candidates, candidate)
		}
	}
	slices.SortFunc(running, func(a, b evictionCandidate) int {
		return cmp.Or(cmp.Compare(b.getProgressRatio(), a.getProgressRatio()), cmp.Compare(a.getMemoryScore(), b.getMemoryScore()))
	})
	for _, candidate := range running {
		if candidate.size <= protectedSize {
			protectedSize -= candidate.size
		} else {
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}

// evictMember needs s.mutex. The memory of member changes hands at once, so the limit is exceeded until its goroutines have run.
func (s *connectionSet) evictMember(member *serverConnection) {
	member.account.isEvicted.Store(true)
	if member.isUploading.Load() {
		// The read of the body fails, and the handler answers with 503.
		_ = member.socket.SetReadDeadline(time.Now())
		time.AfterFunc(lingerTimeout, member.abort)
	} else {
		// No caller may wait for a sendfile from a hung disk.
		member.startAbort()
	}
	s.deleteMember(member)
}

// evictForMemory closes the connections with the greatest product of memory and time without progress. Running requests keep half of
// the limit. Other connections that pass the limit meanwhile wait for s.mutex, and so allocate nothing.
func (s *connectionSet) evictForMemory() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limit := s.memory.GetLimit()
	if s.memory.GetUsedSize() <= limit {
		return
	}
	candidates := s.listUnprotected(limit / 2)
	slices.SortFunc(candidates, func(a, b evictionCandidate) int { return cmp.Compare(b.getMemoryScore(), a.getMemoryScore()) })
	excessSize := s.memory.GetUsedSize() - limit + limit/evictionBatchDivisor
	for _, candidate := range candidates {
		if excessSize <= 0 {
			return
		}
		excessSize -= candidate.size
		s.evictMember(candidate.member)
	}
}

// getProtection orders connections for evictForDescriptor, the lowest first. A handshake and the pooled connection of a node are
// idle, but their eviction would fail a call.
func (c evictionCandidate) getProtection(age time.Duration, areRequestsAboveShare bool) int {
	switch isLagging := c.lag > evictionGracePeriod; {
	case int64(age) < c.member.nodeUseDeadline.Load():
		return 4
	case c.state == stateIdle && isLagging:
		return 0
	case c.state == stateIdle:
		return 2
	case isLagging && areRequestsAboveShare:
		return 1
	}
	return 3
}

// evictForDescriptor closes, of the least protected connections of a sample, the one with the longest time without progress. Requests
// keep a quarter of the descriptors. Sampling spares them the lock that an LRU list would need.
func (s *connectionSet) evictForDescriptor() (wasEvicted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sample, requestCount, age := make([]evictionCandidate, 0, evictionSampleSize), 0, s.getAge()
	for member := range s.members {
		candidate := newEvictionCandidate(member, age)
		if candidate.state == stateClientRequest {
			requestCount++
		}
		if candidate.state != stateNodeRequest {
			sample = append(sample, candidate)
		}
		if len(sample) == evictionSampleSize {
			break
		}
	}
	if len(sample) == 0 {
		return false
	}
	areRequestsAboveShare := requestCount > len(sample)/4
	s.evictMember(slices.MinFunc(sample, func(a, b evictionCandidate) int {
		return cmp.Or(cmp.Compare(a.getProtection(age, areRequestsAboveShare), b.getProtection(age, areRequestsAboveShare)), cmp.Compare(b.lag, a.lag))
	}).member)
	return true
}
