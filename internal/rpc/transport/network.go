package transport

import (
	"context"
	"net"

	"github.com/bellhaven-photos/bellstore/internal/rpc/datagram"
)

// Network replaces the sockets of a node in a simulation. The zero value selects TCP and UDP.
type Network struct {
	OpenListener func() net.Listener
	DialContext  func(ctx context.Context, network, address string) (net.Conn, error)
	// OpenDatagramSocket may be nil beside DialContext. The network then passes no datagram.
	OpenDatagramSocket func() datagram.Socket
}

// Listen is the function Listen, unless n.OpenListener is set.
func (n Network) Listen(address string, security Security) (net.Listener, error) {
	if n.OpenListener != nil {
		return n.OpenListener(), nil
	}
	return Listen(address, security)
}

// ListenForDatagrams returns a socket on the address of listener, or nil if n passes no datagram.
func (n Network) ListenForDatagrams(listener net.Listener) (datagram.Socket, error) {
	switch {
	case n.OpenDatagramSocket != nil:
		return n.OpenDatagramSocket(), nil
	case n.DialContext != nil:
		return nil, nil
	}
	return datagram.ListenUDP(listener.Addr().(*net.TCPAddr))
}
