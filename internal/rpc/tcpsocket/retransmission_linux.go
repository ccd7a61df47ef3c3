package tcpsocket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// nearRetransmissionTimeout replaces the kernel's minimum of 200 ms, at which four losses in one transfer exceed the
// bound of a read. It is two ticks at the lowest tick rate, which is the least that the kernel accepts.
const nearRetransmissionTimeout = 20 * time.Millisecond

// ShortenRetransmissions makes an RPC connection with a short round trip recover quickly from lost packets. An HTTP peer
// may delay its acknowledgements for 40 ms or more. It ignores errors: Linux has TCP_RTO_MIN_US only since 6.15.
func ShortenRetransmissions(socket net.Conn) {
	s, isTCP := socket.(*Socket)
	if !isTCP || time.Duration(s.getInfo().Rtt)*time.Microsecond > maxNearRoundTrip {
		return
	}
	_ = s.Raw.Control(func(descriptor uintptr) {
		// With few segments in flight, the first 6 timeouts then do not double.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		timeout := int(nearRetransmissionTimeout.Microseconds())
		if hostTimeout, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US); err == nil && hostTimeout > timeout {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, timeout)
		}
	})
}
