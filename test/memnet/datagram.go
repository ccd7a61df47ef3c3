package memnet

import (
	"bytes"
	"net/netip"

	"github.com/bellhaven-photos/bellstore/internal/rpc/datagram"
)

// socketQueueLength is the number of packets from which a socket drops further ones.
const socketQueueLength = 1024

// datagramSocket loses the packets that a partition blocks, which a stream would retransmit.
type datagramSocket struct {
	machine *Machine
	packets chan datagram.Packet
}

// OpenDatagramSocket returns a new socket for the machine's address.
func (m *Machine) OpenDatagramSocket() datagram.Socket {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.socket = &datagramSocket{machine: m, packets: make(chan datagram.Packet, socketQueueLength)}
	return m.socket
}

// OpenDatagramSocket opens that of the listener's machine.
func (l *listener) OpenDatagramSocket() datagram.Socket { return l.machine.OpenDatagramSocket() }

// FilterDatagrams makes the network lose each later datagram for which isLost returns true. Nil loses none.
func (n *Network) FilterDatagrams(isLost func(sender, receiver string) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isDatagramLost = isLost
}

func (s *datagramSocket) SendPackets(packets []datagram.Packet) {
	sender, network := s.machine, s.machine.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if sender.isPaused.Load() || sender.socket != s {
		return
	}
	for _, packet := range packets {
		receiver := network.machinesByIP[packet.Address]
		if receiver == nil || network.isBlocked != nil && network.isBlocked(sender.address, receiver.address) ||
			network.isDatagramLost != nil && network.isDatagramLost(sender.address, receiver.address) {
			continue
		}
		received := datagram.Packet{Address: sender.ipAddress, Bytes: bytes.Clone(packet.Bytes)}
		network.transmitSegment(segment{sender, receiver, len(packet.Bytes), func() { receiver.deliverPacket(received) }})
	}
}

func (m *Machine) deliverPacket(packet datagram.Packet) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	if m.socket != nil && len(m.socket.packets) < socketQueueLength {
		m.socket.packets <- packet
	}
}

func (s *datagramSocket) ReceivePackets(handle func([]datagram.Packet)) {
	for packet := range s.packets {
		handle([]datagram.Packet{packet})
	}
}

func (s *datagramSocket) Close() error {
	s.machine.network.mutex.Lock()
	defer s.machine.network.mutex.Unlock()
	if s.machine.socket == s {
		s.machine.socket = nil
		close(s.packets)
	}
	return nil
}

// machineAddress is not a *net.TCPAddr, so it may carry clear text.
type machineAddress struct{ machine *Machine }

func (machineAddress) Network() string            { return "memnet" }
func (a machineAddress) String() string           { return a.machine.address }
func (a machineAddress) AddrPort() netip.AddrPort { return a.machine.ipAddress }
