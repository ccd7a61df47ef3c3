// Package memnet is an in-memory network for tests under testing/synctest. Its streams are reliable and ordered, as TCP's are.
package memnet

import (
	"net/netip"
	"sync"
	"time"
)

// packetCost is the time that each end spends on a segment, besides that of its bytes.
const packetCost = 80 * time.Microsecond

// Network maps addresses to machines. It is safe for concurrent use.
type Network struct {
	// mutex guards the fields below, and each machine's idleTime, listener, socket and maxSegmentSize.
	mutex                     sync.Mutex
	machines                  map[string]*Machine
	machinesByIP              map[netip.AddrPort]*Machine
	isBlocked, isDatagramLost func(sender, receiver string) bool
	// blockedSegments is in the order of sending.
	blockedSegments []segment
	getLatency      func(sender, receiver string) time.Duration
}

type segment struct {
	sender, receiver *Machine
	size             int
	onDelivered      func()
}

// New returns a network without machines.
func New() *Network {
	return &Network{machines: map[string]*Machine{}, machinesByIP: map[netip.AddrPort]*Machine{}}
}

// AddMachine gives address to a new machine. The previous one keeps its connections.
func (n *Network) AddMachine(address string, bytesPerSecond int) *Machine {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	ipAddress := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(len(n.machines)+1))
	if previous := n.machines[address]; previous != nil {
		ipAddress = previous.ipAddress
	}
	added := &Machine{network: n, address: address, ipAddress: ipAddress, bytesPerSecond: bytesPerSecond}
	n.machines[address], n.machinesByIP[ipAddress] = added, added
	return added
}

// SetPartition delays the segments between two addresses until isBlocked is replaced. Nil blocks none.
func (n *Network) SetPartition(isBlocked func(sender, receiver string) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	retransmitted := n.blockedSegments
	n.isBlocked, n.blockedSegments = isBlocked, nil
	for _, next := range retransmitted {
		n.transmitSegment(next)
	}
}

// SetLatency delays each later segment by latency.
func (n *Network) SetLatency(latency time.Duration) {
	n.SetLinkLatencies(func(_, _ string) time.Duration { return latency })
}

// SetLinkLatencies delays each later segment by the result of getLatency for its addresses.
func (n *Network) SetLinkLatencies(getLatency func(sender, receiver string) time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.getLatency = getLatency
}

// transmitSegment needs n.mutex.
func (n *Network) transmitSegment(sent segment) {
	if maxSize := sent.sender.maxSegmentSize; maxSize > 0 && sent.size > maxSize {
		return
	}
	if n.isBlocked != nil && n.isBlocked(sent.sender.address, sent.receiver.address) {
		n.blockedSegments = append(n.blockedSegments, sent)
		return
	}
	var latency time.Duration
	if n.getLatency != nil {
		latency = n.getLatency(sent.sender.address, sent.receiver.address)
	}
	sent.sender.queueSegment(sent.size, func() {
		time.Sleep(latency)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		sent.receiver.queueSegment(sent.size, sent.onDelivered)
	})
}

func (n *Network) findListener(address string) *listener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if machine := n.machines[address]; machine != nil {
		return machine.listener
	}
	return nil
}
