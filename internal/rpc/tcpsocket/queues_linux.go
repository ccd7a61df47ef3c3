package tcpsocket

import (
	"cmp"
	"io"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxUnsentSize bounds the kernel memory that a client holds by not reading, which is otherwise 4 MiB. Most photos still
// fit in one write, and bytes in flight do not count, so it does not limit the throughput.
const maxUnsentSize = 512 << 10

// LimitUnsentBytes ignores the errors of a closed socket, which its next read reports.
func (s *Socket) LimitUnsentBytes() {
	_ = s.Raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
	})
}

// GetTimeSinceArrival returns the time since the kernel last received data for s, or zero if s is closed.
func (s *Socket) GetTimeSinceArrival() time.Duration {
	return time.Duration(s.getInfo().Last_data_recv) * time.Millisecond
}

// getAcknowledgementDelay returns the time since the last acknowledgement, or zero if no segment awaits one, and
// whether a retransmission timeout has expired since.
func (s *Socket) getAcknowledgementDelay() (quietDuration time.Duration, hasTimedOut bool) {
	info := s.getInfo()
	if info.Unacked == 0 {
		return 0, false
	}
	return time.Duration(info.Last_ack_recv) * time.Millisecond, info.Retransmits > 0
}

// IsClosedByPeer reports whether the peer has ended its stream, even if bytes are unread.
func (s *Socket) IsClosedByPeer() bool { return s.getInfo().State == unix.BPF_TCP_CLOSE_WAIT }

// WaitForReset follows the end of the peer's stream. It returns io.EOF once the peer has reset the connection, or the error of a Read
// whose deadline has passed or whose socket is closed.
func (s *Socket) WaitForReset() error {
	err := s.Raw.Read(func(descriptor uintptr) (isDone bool) { return readInfo(descriptor).State == unix.BPF_TCP_CLOSE })
	return cmp.Or(s.convertError("read", err, 0), io.EOF)
}

// IsAbandoned reports whether the peer of a connection that was just accepted has closed it, and has sent nothing for minDelay.
func (s *Socket) IsAbandoned(minDelay time.Duration) bool {
	info := s.getInfo()
	return (info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE) && int64(info.Last_data_recv) >= minDelay.Milliseconds()
}

// countLostPackets counts the retransmissions, and the received packets that have followed a gap.
func (s *Socket) countLostPackets() uint32 {
	info := s.getInfo()
	return info.Total_retrans + info.Rcv_ooopack
}

func (s *Socket) getLeastRoundTrip() time.Duration {
	return time.Duration(s.getInfo().Min_rtt) * time.Microsecond
}

// getInfo returns the zero value if s is closed.
func (s *Socket) getInfo() (info unix.TCPInfo) {
	_ = s.Raw.Control(func(descriptor uintptr) { info = readInfo(descriptor) })
	return info
}

func readInfo(descriptor uintptr) (info unix.TCPInfo) {
	size := uint32(unix.SizeofTCPInfo)
	// The call is raw for the reason given at Socket.
	_, _, _ = syscall.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}
