package transport

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	// maxBacklogDelay is the time in the kernel's receive queue after which a read is refused. It is below
	// the longest silence timeout of readers, so a server that refuses enough still answers probes in time.
	maxBacklogDelay = 500 * time.Millisecond
	// backlogSampleInterval is the number of requests per measurement while none is refused.
	backlogSampleInterval = 32
)

var errBacklog = errcode.Overloaded.Errorf("the server is overloaded: the request waited over %v for a CPU", maxBacklogDelay)

// backlogMonitor detects CPU saturation. Requests then wait in their sockets and in the run queue, where
// no admission queue sees them.
type backlogMonitor struct {
	requestCount atomic.Uint32
	isSaturated  atomic.Bool
}

// checkDelay returns errcode.Overloaded if the request that was just read from socket arrived too long ago.
func (m *backlogMonitor) checkDelay(socket net.Conn) error {
	if !m.isSaturated.Load() && m.requestCount.Add(1)%backlogSampleInterval != 0 {
		return nil
	}
	isLate := getTimeSinceArrival(socket) > maxBacklogDelay
	if m.isSaturated.Store(isLate); isLate {
		return errBacklog
	}
	return nil
}

// getTimeSinceArrival returns the time since the kernel last received data for socket, or zero if socket
// is closed or is not a TCP socket.
func getTimeSinceArrival(socket net.Conn) (elapsed time.Duration) {
	plain, isSocket := socket.(syscall.Conn)
	if !isSocket {
		return 0
	}
	if raw, err := plain.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				elapsed = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return elapsed
}
