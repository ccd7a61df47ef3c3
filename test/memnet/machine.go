package memnet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// handshakeRoundTripCount stands for the TCP handshake and the proof of the cluster key.
const handshakeRoundTripCount = 3

// Machine has one resource, which handles all sent and received segments in arrival order. Its queue is
// unbounded and invisible to the process.
type Machine struct {
	network        *Network
	address        string
	ipAddress      netip.AddrPort
	bytesPerSecond int
	isPaused       atomic.Bool
	// lossInterval is the argument of LosePackets, and handshakeCost that of SetHandshakeCost.
	lossInterval, handshakeCost atomic.Int64
	// connections has a *connection key for each stream whose end the machine has not sent.
	connections sync.Map

	idleTime time.Time
	listener *listener
	socket   *datagramSocket
	// maxSegmentSize is zero for no limit.
	maxSegmentSize int
}

// Pause makes the machine complete handshakes and send no data from now on.
func (m *Machine) Pause() { m.isPaused.Store(true) }

// Stall occupies the machine's resource for duration. The segments that queue meanwhile are handled afterwards.
func (m *Machine) Stall(duration time.Duration) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.idleTime = time.Now().Add(max(time.Until(m.idleTime), 0) + duration)
}

// SetHandshakeCost makes each later connection from or to the machine occupy its resource for cost, as a TLS handshake does.
func (m *Machine) SetHandshakeCost(cost time.Duration) { m.handshakeCost.Store(int64(cost)) }

// DropLargeSegments makes the machine lose each segment that it sends with more than maxSize bytes, as an MTU black hole does.
func (m *Machine) DropLargeSegments(maxSize int) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.maxSegmentSize = maxSize
}

// Reset is Pause, but closes the listener and all connections, as the kernel does for a killed process.
func (m *Machine) Reset() {
	m.Pause()
	m.network.mutex.Lock()
	if m.listener != nil {
		_ = m.listener.Close()
	}
	m.network.mutex.Unlock()
	for key := range m.connections.Range {
		_ = key.(*connection).Close()
		key.(*connection).notifyPeer()
	}
}

// Listen returns a new listener for the machine's address.
func (m *Machine) Listen() net.Listener {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.listener = &listener{machine: m, accepted: make(chan net.Conn), closed: make(chan struct{})}
	return m.listener
}

// Dial has the signature of net.Dialer.DialContext.
func (m *Machine) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	target := m.network.findListener(address)
	if target == nil || m.isPaused.Load() {
		return nil, syscall.EHOSTUNREACH
	}
	for index := range handshakeRoundTripCount {
		if index == 1 {
			m.Stall(time.Duration(m.handshakeCost.Load()))
			target.machine.Stall(time.Duration(target.machine.handshakeCost.Load()))
		}
		replied := make(chan struct{})
		m.sendSegment(target.machine, 0, func() { target.machine.sendSegment(m, 0, func() { close(replied) }) })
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
	local, remote := newConnectionPair(m, target.machine)
	select {
	case target.accepted <- remote:
		return local, nil
	case <-target.closed:
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// queueSegment needs m.network.mutex.
func (m *Machine) queueSegment(size int, onHandled func()) {
	delay := max(time.Until(m.idleTime), 0) + packetCost + time.Duration(size)*time.Second/time.Duration(m.bytesPerSecond)
	m.idleTime = time.Now().Add(delay)
	time.AfterFunc(delay, onHandled)
}

func (m *Machine) sendSegment(receiver *Machine, size int, onDelivered func()) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.network.transmitSegment(segment{m, receiver, size, onDelivered})
}

func (m *Machine) getAddress() net.Addr { return machineAddress{m} }

type listener struct {
	machine   *Machine
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.accepted:
		return accepted, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Addr() net.Addr { return l.machine.getAddress() }
