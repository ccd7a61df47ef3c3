package tcpsocket

import (
	"bytes"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// BBR paces each reply with timers, which cost CPU and gain nothing inside a data center. On a host whose default is BBR,
// a connection therefore starts with Reno, and returns to BBR unless its peer is near. The other order does not work:
// a socket that has started with BBR stays paced. See journal/congestion-control.md.
const (
	// unpacedAlgorithm is the only one that every kernel has, and allows to every process.
	unpacedAlgorithm = "reno"
	// maxNearRoundTrip excludes a private address behind a wide-area link, where Reno recovers slowly from a loss.
	maxNearRoundTrip = 5 * time.Millisecond
	// A connection is lossy if it has retransmitted minLossCount packets, at over one in maxPacketsPerLoss.
	minLossCount      = 4
	maxPacketsPerLoss = 20
)

// getPacedAlgorithm returns the host's default congestion control if that is a version of BBR, or else the empty string.
var getPacedAlgorithm = sync.OnceValue(func() string {
	contents, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control")
	if name := string(bytes.TrimSpace(contents)); strings.HasPrefix(name, "bbr") {
		return name
	}
	return ""
})

// DisablePacing is the Control function of dialers and listeners. An accepted socket inherits the listener's algorithm.
func DisablePacing(_, _ string, socket syscall.RawConn) error {
	if getPacedAlgorithm() == "" {
		return nil
	}
	return socket.Control(func(descriptor uintptr) {
		// A socket that refuses keeps the host's default.
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, unpacedAlgorithm)
	})
}

// restorePacing undoes DisablePacing on a connected socket, unless its peer is near.
func (s *Socket) restorePacing() {
	peer, _ := s.RemoteAddr().(*net.TCPAddr)
	if getPacedAlgorithm() == "" || peer == nil || isNearPeer(peer.IP, time.Duration(s.getInfo().Rtt)*time.Microsecond) {
		return
	}
	_ = s.Raw.Control(s.selectPacing)
}

// PaceIfLossy returns a socket that retransmits much to BBR. After each loss Reno halves its window, until every further one
// costs a timeout. The goroutine that writes calls it before a large write.
func (s *Socket) PaceIfLossy() {
	if !s.isPaced && getPacedAlgorithm() != "" {
		_ = s.Raw.Control(s.lossCallback)
	}
}

func (s *Socket) checkLoss(descriptor uintptr) {
	info := readInfo(descriptor)
	if lossCount := info.Total_retrans - s.checkedLossCount; lossCount >= minLossCount {
		if info.Data_segs_out-s.checkedPacketCount < lossCount*maxPacketsPerLoss {
			s.selectPacing(descriptor)
		}
		s.checkedLossCount, s.checkedPacketCount = info.Total_retrans, info.Data_segs_out
	}
}

func (s *Socket) selectPacing(descriptor uintptr) {
	s.isPaced = true
	// Every process may select the host's default, so this fails only on a closed socket.
	_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, getPacedAlgorithm())
}

func isNearPeer(address net.IP, roundTrip time.Duration) bool {
	return address.IsLoopback() || address.IsPrivate() && roundTrip <= maxNearRoundTrip
}
