package transport

import (
	"cmp"
	"context"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	maxConnectionCount = 1 << 17
	// evictionSampleSize is the number of connections that compete for one eviction.
	evictionSampleSize = 64
	// evictionGracePeriod outlasts the handshakes of a new connection, and the time between the syncs of two nodes.
	evictionGracePeriod = 2 * time.Second
	// closeTimeout bounds the wait of a shutdown for a sendfile from a hung disk.
	closeTimeout = time.Second
)

// connectionState orders connections for eviction, the lowest first. The states leave room for a time.
type connectionState int64

const (
	stateIdle connectionState = iota << stateShift
	stateClientRequest
	// stateNodeRequest is never evicted.
	stateNodeRequest

	stateShift = 61
)

// connectionSet holds the RPC and HTTP connections of a server and bounds their number.
type connectionSet struct {
	limit     int
	startTime time.Time

	mutex   sync.Mutex
	members map[*serverConnection]struct{}
}

// newConnectionSet leaves half of the descriptors to files and outgoing connections.
func newConnectionSet() *connectionSet {
	return &connectionSet{
		limit:     int(min(getDescriptorLimit()/2, maxConnectionCount)),
		startTime: time.Now(),
		members:   make(map[*serverConnection]struct{}),
	}
}

func (s *connectionSet) setState(member *serverConnection, state connectionState) {
	now := time.Since(s.startTime)
	if previous := member.evictionRank.Swap(int64(state) + now.Microseconds()); previous >= int64(stateNodeRequest) || state == stateNodeRequest {
		member.nodeUseDeadline.Store(int64(now + evictionGracePeriod))
	}
}

// getProtection orders connections for eviction before their state does. A handshake and the pooled connection of
// a node are idle, but their eviction would fail a node's next call.
func (s *connectionSet) getProtection(member *serverConnection, now time.Time) int {
	switch {
	case int64(now.Sub(s.startTime)) < member.nodeUseDeadline.Load():
		return 2
	case now.Sub(member.acceptTime) < evictionGracePeriod:
		return 1
	}
	return 0
}

func (s *connectionSet) recordHTTPState(accepted net.Conn, state http.ConnState) {
	switch member := accepted.(*serverConnection); state {
	case http.StateNew, http.StateIdle:
		s.setState(member, stateIdle)
	case http.StateActive:
		s.setState(member, stateClientRequest)
	case http.StateHijacked, http.StateClosed:
		s.removeConnection(member)
	}
}

// addConnection adds accepted, and evicts another connection if the set is full. Only the accept loop calls it.
func (s *connectionSet) addConnection(accepted *serverConnection) (wasAdded bool) {
	if s.countConnections() >= s.limit && !s.evictConnection() {
		return false
	}
	accepted.acceptTime = time.Now()
	s.setState(accepted, stateIdle)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.members[accepted] = struct{}{}
	return true
}

func (s *connectionSet) countConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.members)
}

func (s *connectionSet) removeConnection(member *serverConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.members, member)
}

func (s *connectionSet) closeConnection(member *serverConnection) {
	member.abort()
	s.removeConnection(member)
}

// evictConnection closes, of the least protected connections of a sample, the longest-idle one or else the oldest client request.
// Sampling spares requests the lock that an LRU list would need.
func (s *connectionSet) evictConnection() (wasEvicted bool) {
	var selected *serverConnection
	now, lowestProtection, lowestRank, sampleCount := time.Now(), math.MaxInt, int64(0), 0
	s.mutex.Lock()
	for member := range s.members {
		protection, rank := s.getProtection(member, now), member.evictionRank.Load()
		if rank < int64(stateNodeRequest) && cmp.Or(cmp.Compare(protection, lowestProtection), cmp.Compare(rank, lowestRank)) < 0 {
			selected, lowestProtection, lowestRank = member, protection, rank
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	s.mutex.Unlock()
	if selected != nil {
		// The accept loop must not wait for a sendfile from a hung disk.
		selected.startAbort()
		s.removeConnection(selected)
	}
	return selected != nil
}

// closeUpTo closes the connections whose state is at most maxState.
func (s *connectionSet) closeUpTo(maxState connectionState) (remainingCount int) {
	var selected []*serverConnection
	s.mutex.Lock()
	for member := range s.members {
		if member.evictionRank.Load()>>stateShift <= int64(maxState)>>stateShift {
			selected = append(selected, member)
			delete(s.members, member)
		}
	}
	remainingCount = len(s.members)
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	// A connection that outlasts closeTimeout is closed when its system call returns.
	_, _ = wait.CallBlocking(ctx, 0, func() ([]error, error) {
		return parallel.Map(selected, func(member *serverConnection) error { return member.socket.Close() }), nil
	})
	return remainingCount
}
