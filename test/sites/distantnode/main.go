// Command distantnode is bellstore with a round trip of 60 ms on each connection to the peer site. It delays the bytes
// above TCP, so it models neither slow start nor loss.
package main

import (
	"context"
	"net"
	"os"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/cli"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
)

const (
	oneWayDelay = 30 * time.Millisecond
	// A connection has at most maxChunkCount chunks in flight in each direction.
	chunkSize, maxChunkCount = 64 << 10, 256
)

// bytesPerSecond, if the linker sets it, limits what the process receives from the peer site on all connections together.
var bytesPerSecond string

var receiveLimiter = rate.NewLimiter(rate.Inf, chunkSize)

func main() {
	if limit, err := strconv.Atoi(bytesPerSecond); err == nil {
		receiveLimiter.SetLimit(rate.Limit(limit))
	}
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
	go copyWithDelay(remote, relay, rate.NewLimiter(rate.Inf, chunkSize))
	go copyWithDelay(relay, remote, receiveLimiter)
	return &delayedConnection{caller, remote}, nil
}

// delayedConnection has the addresses of remote.
type delayedConnection struct {
	net.Conn
	remote net.Conn
}

func (c *delayedConnection) LocalAddr() net.Addr  { return c.remote.LocalAddr() }
func (c *delayedConnection) RemoteAddr() net.Addr { return c.remote.RemoteAddr() }

func copyWithDelay(destination, source net.Conn, limiter *rate.Limiter) {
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
	isClosed := false
	for next := range chunks {
		time.Sleep(time.Until(next.arrivalTime))
		if isClosed {
			continue
		}
		_ = limiter.WaitN(context.Background(), len(next.bytes)) // The length is within the burst.
		if _, err := destination.Write(next.bytes); err != nil {
			isClosed = true
			source.Close()
		}
	}
}
