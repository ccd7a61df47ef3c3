package datagram

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// streamPortOffset separates the experiment's listener from that of the node.
const streamPortOffset = 500

// streamSocket is an experiment: the same packets on one TCP connection per peer, answered inline with raw system calls.
// See journal/digest-polls.md.
type streamSocket struct {
	net.Listener
	// streams maps a netip.AddrPort to its syscall.RawConn, or to nil during a dial.
	streams sync.Map
	mutex   sync.Mutex
	handle  func([]Packet)
}

// ListenStreams is ListenUDP for the experiment.
func ListenStreams(address *net.TCPAddr) (Socket, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: address.IP, Port: address.Port + streamPortOffset})
	return &streamSocket{Listener: listener}, err
}

func (s *streamSocket) ReceivePackets(handle func([]Packet)) {
	s.mutex.Lock()
	s.handle = handle
	s.mutex.Unlock()
	for {
		accepted, err := s.Accept()
		if err != nil {
			return
		}
		go s.receiveStream(accepted.RemoteAddr().(*net.TCPAddr).AddrPort(), accepted.(*net.TCPConn))
	}
}

func (s *streamSocket) receiveStream(address netip.AddrPort, stream *net.TCPConn) {
	defer stream.Close()
	defer s.streams.Delete(address)
	raw, _ := stream.SyscallConn()
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, 20000)
	})
	s.streams.Store(address, raw)
	var packets []Packet
	buffer, size := make([]byte, 4*MaxPacketSize), 0
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		for isFull := true; isFull; {
			count, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&buffer[size])), uintptr(len(buffer)-size), 0, 0, 0)
			if errno != 0 || count == 0 {
				return errno != unix.EAGAIN
			}
			unread := buffer[:size+int(count)]
			for isFull, packets = len(unread) == len(buffer), packets[:0]; len(unread) >= 2 && len(unread) >= 2+int(binary.LittleEndian.Uint16(unread)); {
				end := 2 + int(binary.LittleEndian.Uint16(unread))
				packets, unread = append(packets, Packet{Address: address, Bytes: unread[2:end]}), unread[end:]
			}
			s.mutex.Lock()
			s.handle(packets)
			s.mutex.Unlock()
			size = copy(buffer, unread)
		}
		return false
	})
}

func (s *streamSocket) SendPackets(packets []Packet) {
	var scratch [2 + MaxPacketSize]byte
	for _, packet := range packets {
		value, found := s.streams.Load(packet.Address)
		if !found {
			s.streams.Store(packet.Address, nil)
			go s.dialStream(packet.Address, append([]byte(nil), packet.Bytes...))
		}
		if raw, isOpen := value.(syscall.RawConn); isOpen {
			frame := append(binary.LittleEndian.AppendUint16(scratch[:0], uint16(len(packet.Bytes))), packet.Bytes...)
			_ = raw.Control(func(descriptor uintptr) {
				_, _, _ = syscall.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&frame[0])), uintptr(len(frame)), unix.MSG_NOSIGNAL, 0, 0)
			})
		}
	}
}

func (s *streamSocket) dialStream(address netip.AddrPort, firstPacket []byte) {
	dialed, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(netip.AddrPortFrom(address.Addr(), address.Port()+streamPortOffset)))
	if err != nil {
		s.streams.Delete(address)
		return
	}
	_, _ = dialed.Write(append(binary.LittleEndian.AppendUint16(nil, uint16(len(firstPacket))), firstPacket...))
	s.receiveStream(address, dialed)
}
