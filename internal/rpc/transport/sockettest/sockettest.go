// Package sockettest reserves loopback ports, and loses the packets of single TCP connections. Neither needs a privilege.
package sockettest

import (
	"context"
	"net"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

// Dialer records the connections that it opens.
type Dialer struct {
	// addresses maps each connection to the address that was dialed.
	addresses sync.Map
}

// DialContext implements transport.ClientConfig.DialContext.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil {
		d.addresses.Store(socket, address)
	}
	return socket, err
}

// DropPackets makes the existing connections to address receive nothing until restore is called.
func (d *Dialer) DropPackets(t testing.TB, address string) (restore func()) {
	setFilter := func(acceptedSize uint32) {
		program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: acceptedSize}}
		for socket, dialedAddress := range d.addresses.Range {
			if raw, err := socket.(syscall.Conn).SyscallConn(); err == nil && dialedAddress == address {
				// Control fails only on a closed connection.
				_ = raw.Control(func(descriptor uintptr) {
					assert.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
				})
			}
		}
	}
	setFilter(0)
	return func() { setFilter(^uint32(0)) }
}
