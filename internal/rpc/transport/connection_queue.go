package transport

import (
	"context"
	"net"
)

// connectionQueue is the net.Listener through which a server passes connections to net/http or Raft.
type connectionQueue struct {
	server  *Server
	pending chan net.Conn
	ctx     context.Context
	cancel  context.CancelFunc
}

func newConnectionQueue(server *Server) *connectionQueue {
	ctx, cancel := context.WithCancel(server.queueCtx)
	return &connectionQueue{server: server, pending: make(chan net.Conn), ctx: ctx, cancel: cancel}
}

// offerConnection reports whether Accept took offered, which is accepted or wraps it, within the progress timeout.
func (q *connectionQueue) offerConnection(accepted *serverConnection, offered net.Conn) bool {
	accepted.clearDeadlines()
	ctx, cancel := context.WithTimeout(q.ctx, q.server.progressTimeout)
	defer cancel()
	select {
	case q.pending <- offered:
		return true
	case <-ctx.Done():
		return false
	}
}

func (q *connectionQueue) Accept() (net.Conn, error) {
	select {
	case accepted := <-q.pending:
		return accepted, nil
	case <-q.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (q *connectionQueue) Close() error {
	q.cancel()
	return nil
}

// Addr returns the server's address, which is unspecified before Serve.
func (q *connectionQueue) Addr() net.Addr {
	if listener := q.server.listener.Load(); listener != nil {
		return (*listener).Addr()
	}
	return &net.TCPAddr{}
}
