package scheduler

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// FindServer implements protocol.FindServer.
func (s *Scheduler) FindServer(ctx context.Context, name *string) (*transport.Peer, error) {
	if err := s.WaitUntilSettled(ctx); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	server, err := s.findServer(*name)
	if err != nil {
		return nil, err
	}
	return &transport.Peer{ID: server.Entry.ID, Address: server.Entry.Address}, nil
}
