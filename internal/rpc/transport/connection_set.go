package transport

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	maxConnectionCount = 1 << 17
	// closeTimeout bounds the wait of a shutdown for a sendfile from a hung disk.
	closeTimeout = time.Second
)

type connectionState int32

const (
	stateIdle connectionState = iota
	stateClientRequest
	// stateNodeRequest is never evicted.
	stateNodeRequest
)

// connectionSet holds the RPC and HTTP connections of a server, and bounds their number and their memory.
type connectionSet struct {
	limit     int
	memory    *admission.ConnectionMemory
	startTime time.Time

	mutex   sync.Mutex
	members map[*serverConnection]struct{}
}

// newConnectionSet leaves half of the descriptors to files and outgoing connections.
func newConnectionSet(controller *admission.Controller) *connectionSet {
	return &connectionSet{
		limit:     int(min(getDescriptorLimit()/2, maxConnectionCount)),
		memory:    controller.GetConnectionMemory(),
		startTime: time.Now(),
		members:   make(map[*serverConnection]struct{}),
	}
}

func (s *connectionSet) getAge() time.Duration { return time.Since(s.startTime) }

func (c *serverConnection) getState() connectionState { return connectionState(c.state.Load()) }

// setState counts as progress.
func (s *connectionSet) setState(member *serverConnection, state connectionState) {
	age := s.getAge()
	if member.account.progressTime.Store(int64(age)); state == stateIdle {
		member.account.transferredSize.Store(0)
	}
	if previous := connectionState(member.state.Swap(int32(state))); previous == stateNodeRequest || state == stateNodeRequest {
		member.nodeUseDeadline.Store(int64(age + evictionGracePeriod))
	}
}

func (s *connectionSet) recordHTTPState(member *serverConnection, state http.ConnState) {
	switch state {
	case http.StateNew, http.StateIdle:
		s.setState(member, stateIdle)
	case http.StateActive:
		s.setState(member, stateClientRequest)
	case http.StateHijacked, http.StateClosed:
		s.removeConnection(member)
	}
}

// addConnection opens the account of accepted, and evicts other connections if the set is full. Only the accept loop calls it.
func (s *connectionSet) addConnection(accepted *serverConnection) (wasAdded bool) {
	accepted.account = &memoryAccount{set: s}
	accepted.ctx, accepted.cancel = context.WithCancel(context.Background())
	if s.countConnections() >= s.limit && !s.evictForDescriptor() {
		return false
	}
	s.setState(accepted, stateIdle)
	s.mutex.Lock()
	s.members[accepted] = struct{}{}
	s.mutex.Unlock()
	return accepted.account.chargeMemory(connectionCharge) == nil
}

func (s *connectionSet) countConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.members)
}

func (s *connectionSet) removeConnection(member *serverConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deleteMember(member)
}

// deleteMember needs s.mutex.
func (s *connectionSet) deleteMember(member *serverConnection) {
	member.account.close()
	member.cancel()
	delete(s.members, member)
}

func (s *connectionSet) closeConnection(member *serverConnection) {
	member.abort()
	s.removeConnection(member)
}

// closeFinished closes the idle connections, and those that have made no progress for maxLag.
func (s *connectionSet) closeFinished(maxLag time.Duration) (remainingCount int) {
	var selected []*serverConnection
	s.mutex.Lock()
	age := s.getAge()
	for member := range s.members {
		if member.getState() == stateIdle || member.account.getLag(age) >= maxLag {
			selected = append(selected, member)
			s.deleteMember(member)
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
