package transport

import (
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	maxConnectionCount = 1 << 17
	// evictionSampleSize is the number of connections that compete for one eviction.
	evictionSampleSize = 64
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
	member.evictionRank.Store(int64(state) + time.Since(s.startTime).Microseconds())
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

// evictConnection closes the longest-idle connection of a sample, or else its oldest client request.
// Sampling spares requests the lock that an LRU list would need.
func (s *connectionSet) evictConnection() (wasEvicted bool) {
	var selected *serverConnection
	lowestRank, sampleCount := int64(stateNodeRequest), 0
	s.mutex.Lock()
	for member := range s.members {
		if rank := member.evictionRank.Load(); rank < lowestRank {
			selected, lowestRank = member, rank
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	s.mutex.Unlock()
	if selected != nil {
		s.closeConnection(selected)
	}
	return selected != nil
}

// closeUpTo closes the connections whose state is at most maxState.
func (s *connectionSet) closeUpTo(maxState connectionState) (remainingCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for member := range s.members {
		if member.evictionRank.Load()>>stateShift <= int64(maxState)>>stateShift {
			member.abort()
			delete(s.members, member)
		}
	}
	return len(s.members)
}
