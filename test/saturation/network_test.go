package saturation

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
)

const (
	// packetCost is the time that each end spends on a segment, besides that of its bytes.
	packetCost = 80 * time.Microsecond
	// handshakeRoundTripCount stands for the TCP handshake and the proof of the cluster key.
	handshakeRoundTripCount = 3
	segmentSize             = 256 << 10
	// sendWindowSize is the number of undelivered bytes at which Write blocks.
	sendWindowSize = 2 * segmentSize
)

// network maps addresses to machines. It is not modified once the first one dials.
type network map[string]*machine

// machine has one resource, which handles all sent and received segments in arrival order. Its queue is
// unbounded and invisible to the process. A machine is also the listener of its address.
type machine struct {
	network        network
	address        string
	bytesPerSecond int
	accepted       chan net.Conn
	closed         chan struct{}
	closeOnce      sync.Once
	// isPaused makes the machine complete handshakes and send no data.
	isPaused  atomic.Bool
	dialCount atomic.Int64

	mutex    sync.Mutex
	idleTime time.Time
	busyTime time.Duration
}

func (n network) addMachine(address string, bytesPerSecond int) *machine {
	n[address] = &machine{network: n, address: address, bytesPerSecond: bytesPerSecond, accepted: make(chan net.Conn), closed: make(chan struct{})}
	return n[address]
}

func (m *machine) queueSegment(size int, onHandled func()) {
	cost := packetCost + time.Duration(size)*time.Second/time.Duration(m.bytesPerSecond)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delay := max(time.Until(m.idleTime), 0) + cost
	m.idleTime, m.busyTime = time.Now().Add(delay), m.busyTime+cost
	time.AfterFunc(delay, onHandled)
}

func (m *machine) sendSegment(receiver *machine, size int, onDelivered func()) {
	m.queueSegment(size, func() { receiver.queueSegment(size, onDelivered) })
}

func (m *machine) dial(ctx context.Context, _, address string) (net.Conn, error) {
	target := m.network[address]
	if target == nil || m.isPaused.Load() {
		return nil, syscall.EHOSTUNREACH
	}
	m.dialCount.Add(1)
	for range handshakeRoundTripCount {
		replied := make(chan struct{})
		m.sendSegment(target, 0, func() { target.sendSegment(m, 0, func() { close(replied) }) })
		select {
		case <-replied:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		select {
		case <-target.closed:
			return nil, syscall.ECONNREFUSED
		default:
		}
	}
	local, remote := newConnectionPair(m, target)
	select {
	case target.accepted <- remote:
		return local, nil
	case <-target.closed:
		return nil, syscall.ECONNREFUSED
	}
}

func (m *machine) Accept() (net.Conn, error) {
	select {
	case accepted := <-m.accepted:
		return accepted, nil
	case <-m.closed:
		return nil, net.ErrClosed
	}
}

func (m *machine) Close() error {
	m.closeOnce.Do(func() { close(m.closed) })
	return nil
}

func (m *machine) Addr() net.Addr { return &net.UnixAddr{Name: m.address} }

// connection is one end of a stream. It ignores write deadlines.
type connection struct {
	machine *machine
	peer    *connection

	// changed is shared with peer, and its lock guards the fields below.
	changed              *sync.Cond
	segments             []*buffer.Buffer
	readOffset           int
	undeliveredSize      int
	isClosed, isPeerGone bool
	readDeadline         time.Time
	readTimer            *time.Timer
}

func newConnectionPair(dialer, listener *machine) (local, remote *connection) {
	changed := sync.NewCond(new(sync.Mutex))
	local, remote = &connection{machine: dialer, changed: changed}, &connection{machine: listener, changed: changed}
	local.peer, remote.peer = remote, local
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
		c.machine.sendSegment(c.peer.machine, len(chunk), func() {
			c.updateState(func() {
				c.undeliveredSize -= len(chunk)
				c.peer.segments = append(c.peer.segments, segment)
			})
		})
	}
	return len(source), nil
}

func (c *connection) Close() error {
	c.updateState(func() {
		if !c.isClosed && !c.machine.isPaused.Load() {
			c.machine.sendSegment(c.peer.machine, 0, func() { c.updateState(func() { c.peer.isPeerGone = true }) })
		}
		c.isClosed = true
	})
	return c.SetReadDeadline(time.Time{})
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
func (c *connection) LocalAddr() net.Addr                  { return c.machine.Addr() }
func (c *connection) RemoteAddr() net.Addr                 { return c.peer.machine.Addr() }
