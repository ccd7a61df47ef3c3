package memnet

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
)

const (
	segmentSize = 256 << 10
	// sendWindowSize is the number of undelivered bytes at which Write blocks.
	sendWindowSize = 2 * segmentSize
)

// connection is one end of a stream. It ignores write deadlines.
type connection struct {
	machine *Machine
	peer    *connection

	// changed is shared with peer, and its lock guards the fields below.
	changed              *sync.Cond
	segments             []*buffer.Buffer
	readOffset           int
	undeliveredSize      int
	isClosed, isPeerGone bool
	readDeadline         time.Time
	readTimer            *time.Timer
	// lossyPacketCount packets were sent under packet loss, and the last of them is delivered at retransmissionTime.
	lossyPacketCount   int
	retransmissionTime time.Time
}

func newConnectionPair(dialer, listener *Machine) (local, remote *connection) {
	changed := sync.NewCond(new(sync.Mutex))
	local, remote = &connection{machine: dialer, changed: changed}, &connection{machine: listener, changed: changed}
	local.peer, remote.peer = remote, local
	dialer.connections.Store(local, nil)
	listener.connections.Store(remote, nil)
	return local, remote
}

func (c *connection) updateState(update func()) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	update()
	c.changed.Broadcast()
}

func (c *connection) Read(destination []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for ; ; c.changed.Wait() {
		switch {
		case c.isClosed:
			return 0, net.ErrClosed
		case !c.readDeadline.IsZero() && time.Until(c.readDeadline) <= 0:
			return 0, os.ErrDeadlineExceeded
		case len(c.segments) > 0:
			count := copy(destination, c.segments[0].Bytes[c.readOffset:])
			if c.readOffset += count; c.readOffset == len(c.segments[0].Bytes) {
				c.segments[0].Release()
				c.segments, c.readOffset = slices.Delete(c.segments, 0, 1), 0
			}
			return count, nil
		case c.isPeerGone:
			return 0, io.EOF
		}
	}
}

func (c *connection) Write(source []byte) (int, error) {
	if c.machine.isPaused.Load() {
		return len(source), nil
	}
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for chunk := range slices.Chunk(source, segmentSize) {
		for c.undeliveredSize >= sendWindowSize && !c.isClosed && !c.isPeerGone {
			c.changed.Wait()
		}
		if c.isClosed || c.isPeerGone {
			return 0, io.ErrClosedPipe
		}
		segment := buffer.Get(len(chunk))
		c.undeliveredSize += copy(segment.Bytes, chunk)
		c.sendSegment(len(chunk), func() {
			c.undeliveredSize -= len(chunk)
			c.peer.segments = append(c.peer.segments, segment)
		})
	}
	return len(source), nil
}

func (c *connection) Close() error {
	c.updateState(func() { c.isClosed = true })
	if !c.machine.isPaused.Load() {
		c.notifyPeer()
	}
	return c.SetReadDeadline(time.Time{})
}

// notifyPeer ends the peer's stream after the segments in flight.
func (c *connection) notifyPeer() {
	if _, wasOpen := c.machine.connections.LoadAndDelete(c); wasOpen {
		c.sendSegment(0, func() { c.peer.isPeerGone = true })
	}
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.updateState(func() {
		if c.readTimer != nil {
			c.readTimer.Stop()
		}
		if c.readDeadline = deadline; !deadline.IsZero() {
			c.readTimer = time.AfterFunc(time.Until(deadline), func() { c.updateState(func() {}) })
		}
	})
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (*connection) SetWriteDeadline(time.Time) error       { return nil }
func (c *connection) LocalAddr() net.Addr                  { return c.machine.getAddress() }
func (c *connection) RemoteAddr() net.Addr                 { return c.peer.machine.getAddress() }
