package datagram

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxBatchSize is the number of packets of one system call.
	maxBatchSize = 32
	// socketBufferSize holds a request and a reply of each of 1,000 peers. The kernel may grant less.
	socketBufferSize = 2 << 20
)

// udpSocket makes raw system calls, which never sleep on a non-blocking socket. An ordinary one would wake the
// runtime's monitor thread, which costs more than the packet.
type udpSocket struct {
	*net.UDPConn
	raw syscall.RawConn
}

// ListenUDP returns a socket on the IP address and the port number of a TCP listener.
func ListenUDP(address *net.TCPAddr) (Socket, error) {
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address.AddrPort()))
	if err != nil {
		return nil, err
	}
	// These calls fail only on a closed socket.
	_, _ = connection.SetReadBuffer(socketBufferSize), connection.SetWriteBuffer(socketBufferSize)
	raw, _ := connection.SyscallConn()
	return &udpSocket{UDPConn: connection, raw: raw}, nil
}

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// systemCall holds the arguments of recvmmsg or sendmmsg.
type systemCall struct {
	headers [maxBatchSize]messageHeader
	vectors [maxBatchSize]unix.Iovec
	// addresses has room for either family.
	addresses [maxBatchSize]unix.RawSockaddrInet6
	// count is the number of packets to send. send is the method sendAll, which would be allocated for each call.
	count int
	send  func(descriptor uintptr)
}

var systemCallPool = sync.Pool{New: func() any {
	call := new(systemCall)
	call.send = call.sendAll
	return call
}}

func (c *systemCall) setBuffer(index int, buffer []byte) {
	c.vectors[index].Base = unsafe.SliceData(buffer)
	c.vectors[index].SetLen(len(buffer))
	header := &c.headers[index]
	header.Name, header.Namelen, header.Iov = (*byte)(unsafe.Pointer(&c.addresses[index])), unix.SizeofSockaddrInet6, &c.vectors[index]
	header.SetIovlen(1)
}

// setAddress relies on Linux, where a dual-stack socket also sends to an address of the family AF_INET.
func (c *systemCall) setAddress(index int, address netip.AddrPort) {
	raw := &c.addresses[index]
	if ip := address.Addr().Unmap(); ip.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(raw)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: ip.As4()}
	} else {
		*raw = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: ip.As16()}
	}
	binary.BigEndian.PutUint16(getPortBytes(raw), address.Port())
}

func (c *systemCall) getAddress(index int) netip.AddrPort {
	raw := &c.addresses[index]
	ip := netip.AddrFrom16(raw.Addr)
	if raw.Family == unix.AF_INET {
		ip = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr)
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(getPortBytes(raw)))
}

// getPortBytes serves both families, which have the port at the same offset.
func getPortBytes(raw *unix.RawSockaddrInet6) []byte { return (*[2]byte)(unsafe.Pointer(&raw.Port))[:] }

func (c *systemCall) invoke(number, descriptor uintptr, startIndex, endIndex int) (packetCount int, _ syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&c.headers[startIndex])), uintptr(endIndex-startIndex), 0, 0, 0)
		if errno != unix.EINTR {
			return int(count), errno
		}
	}
}

// sendAll skips a packet that fails, so that a peer without a route affects no other.
func (c *systemCall) sendAll(descriptor uintptr) {
	for index := 0; index < c.count; {
		count, _ := c.invoke(unix.SYS_SENDMMSG, descriptor, index, c.count)
		index += max(count, 1)
	}
}

func (s *udpSocket) SendPackets(packets []Packet) {
	call := systemCallPool.Get().(*systemCall)
	defer systemCallPool.Put(call)
	for chunk := range slices.Chunk(packets, maxBatchSize) {
		for index, packet := range chunk {
			call.setBuffer(index, packet.Bytes)
			call.setAddress(index, packet.Address)
		}
		call.count = len(chunk)
		_ = s.raw.Control(call.send) // It fails only on a closed socket.
	}
}

func (s *udpSocket) ReceivePackets(handle func([]Packet)) {
	call, buffers, packets := new(systemCall), new([maxBatchSize][MaxPacketSize]byte), new([maxBatchSize]Packet)
	for index := range buffers {
		call.setBuffer(index, buffers[index][:])
	}
	// A partial batch has emptied the socket. Returning false then waits for the next packet, without a call that finds none.
	receiveBatch := func(descriptor uintptr) (mayHaveMore bool) {
		count, errno := call.invoke(unix.SYS_RECVMMSG, descriptor, 0, maxBatchSize)
		if errno != 0 {
			return false
		}
		for index := range count {
			packets[index] = Packet{Address: call.getAddress(index), Bytes: buffers[index][:call.headers[index].size]}
			call.headers[index].Namelen = unix.SizeofSockaddrInet6
		}
		handle(packets[:count])
		return count == maxBatchSize
	}
	for {
		if s.raw.Read(receiveBatch) != nil {
			return
		}
	}
}
