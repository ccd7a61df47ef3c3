package transport

import (
	"context"
	"net"
)

// Network replaces the sockets of a node in a simulation. The zero value selects TCP.
type Network struct {
	OpenListener func() net.Listener
	DialContext  func(ctx context.Context, network, address string) (net.Conn, error)
}

// Listen is the function Listen, unless n.OpenListener is set.
func (n Network) Listen(address string, security Security) (net.Listener, error) {
	if n.OpenListener != nil {
		return n.OpenListener(), nil
	}
	return Listen(address, security)
}
