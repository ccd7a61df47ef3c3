// Command distantnode is bellstore with a round trip of 60 ms on each connection to the peer site. It delays the bytes
// above TCP, so it models neither slow start nor loss.
package main

import (
	"context"
	"net"
	"os"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/cli"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
)

const (
	oneWayDelay = 30 * time.Millisecond
	// A connection has at most maxChunkCount chunks in flight in each direction.
	chunkSize, maxChunkCount = 64 << 10, 256
)

func main() {
	peersite.DialContext = dialWithDelay
	os.Exit(cli.Run(os.Args[1:], os.Stdout, os.Stderr))
}

func dialWithDelay(ctx context.Context, network, address string) (net.Conn, error) {
	time.Sleep(2 * oneWayDelay)
	remote, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	caller, relay := net.Pipe()
	go copyWithDelay(remote, relay)
	go copyWithDelay(relay, remote)
	return &delayedConnection{caller, remote}, nil
}

// delayedConnection has the addresses of remote.
type delayedConnection struct {
	net.Conn
	remote net.Conn
}

func (c *delayedConnection) LocalAddr() net.Addr  { return c.remote.LocalAddr() }
func (c *delayedConnection) RemoteAddr() net.Addr { return c.remote.RemoteAddr() }

func copyWithDelay(destination, source net.Conn) {
	type chunk struct {
		bytes       []byte
		arrivalTime time.Time
	}
	chunks := make(chan chunk, maxChunkCount)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, chunkSize); ; {
			length, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{append([]byte(nil), buffer[:length]...), time.Now().Add(oneWayDelay)}
		}
	}()
	defer destination.Close()
	for next := range chunks {
		time.Sleep(time.Until(next.arrivalTime))
		if _, err := destination.Write(next.bytes); err != nil {
			source.Close()
		}
	}
}
