package transport

import (
	"crypto/tls"
	"net"
	"net/http"

	"github.com/bellhaven-photos/bellstore/internal/admission"
)

// LimitedListener gives an http.Server that is not part of a Server the same connection limit and eviction order.
// The http.Server must have RecordState as its ConnState.
type LimitedListener struct {
	*net.TCPListener
	connections *connectionSet
}

// limitedConnection keeps CloseWrite, with which net/http delivers an error to a client that is still sending.
type limitedConnection struct {
	*net.TCPConn
	member *serverConnection
}

// NewLimitedListener takes ownership of listener.
func NewLimitedListener(listener *net.TCPListener) *LimitedListener {
	return &LimitedListener{TCPListener: listener, connections: newConnectionSet(admission.New(admission.Config{}))}
}

// Accept evicts another connection if the limit is reached. It must not be called concurrently.
func (l *LimitedListener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	member := &serverConnection{connection: connection{socket: socket}}
	if !l.connections.addConnection(member) {
		member.abort()
	}
	return &limitedConnection{socket, member}, nil
}

// RecordState takes a connection that Accept has returned, or a TLS connection on it.
func (l *LimitedListener) RecordState(accepted net.Conn, state http.ConnState) {
	if encrypted, isTLS := accepted.(*tls.Conn); isTLS {
		accepted = encrypted.NetConn()
	}
	l.connections.recordHTTPState(accepted.(*limitedConnection).member, state)
}
