//go:build !linux

package transport

import (
	"errors"
	"math"
	"net"
	"syscall"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// Servers run only on Linux. These declarations turn its features off, so that a Client compiles elsewhere.

type tcpSocket struct{ net.Conn }

func wrapSocket(socket net.Conn) net.Conn { return &tcpSocket{socket} }

func (s *tcpSocket) writeParts(parts net.Buffers) error {
	_, err := parts.WriteTo(s.Conn)
	return err
}

func (s *tcpSocket) setKeepAlive(config net.KeepAliveConfig) {
	if plain, isTCP := s.Conn.(*net.TCPConn); isTCP {
		_ = plain.SetKeepAliveConfig(config)
	}
}

const minSendfileSize = math.MaxInt64

func (*connection) writeWithSendfile(*tcpSocket, [][]byte, syscall.Conn, vfs.Section) error {
	return errors.ErrUnsupported
}

func disablePacing(_, _ string, _ syscall.RawConn) error { return nil }

func shortenRetransmissions(net.Conn) {}

func (*tcpSocket) limitUnsentBytes() {}

func (*tcpSocket) getTimeSinceArrival() time.Duration { return 0 }

func (*tcpSocket) getAcknowledgementDelay() (time.Duration, bool) { return 0, false }

func (*tcpSocket) isClosedByPeer() bool { return false }

func getDescriptorLimit() uint64 { return math.MaxUint64 }
