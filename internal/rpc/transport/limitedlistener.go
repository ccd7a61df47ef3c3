package transport

import (
	"crypto/tls"
	"net"
	"net/http"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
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
	socket *tcpsocket.Socket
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
	accepted := &limitedConnection{socket, member, tcpsocket.Wrap(socket).(*tcpsocket.Socket)}
	// With a larger buffer, a steady reader accepts bytes so seldom that its download counts as lagging.
	accepted.socket.LimitUnsentBytes()
	return accepted, nil
}

// RecordState takes a connection that Accept has returned, or a TLS connection on it.
func (l *LimitedListener) RecordState(accepted net.Conn, state http.ConnState) {
	l.connections.recordHTTPState(unwrapLimited(accepted).member, state)
}

// IsAbandoned asks the kernel whether the client has closed an argument of RecordState. The context of a request learns that only later.
func (l *LimitedListener) IsAbandoned(accepted net.Conn) bool {
	return unwrapLimited(accepted).socket.IsAbandoned(0)
}

func unwrapLimited(accepted net.Conn) *limitedConnection {
	if encrypted, isTLS := accepted.(*tls.Conn); isTLS {
		accepted = encrypted.NetConn()
	}
	return accepted.(*limitedConnection)
}
