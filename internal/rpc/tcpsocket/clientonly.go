//go:build !linux

package tcpsocket

import (
	"io"
	"net"
	"syscall"
	"time"
)

// Servers run only on Linux. These declarations turn its features off, so that a client compiles elsewhere.

// Socket is any connection.
type Socket struct{ net.Conn }

// Wrap returns a *Socket.
func Wrap(socket net.Conn) net.Conn { return &Socket{socket} }

// WriteParts sends parts in order.
func (s *Socket) WriteParts(parts net.Buffers) error {
	_, err := parts.WriteTo(s.Conn)
	return err
}

func (s *Socket) setKeepAlive(config net.KeepAliveConfig) {
	if plain, isTCP := s.Conn.(*net.TCPConn); isTCP {
		_ = plain.SetKeepAliveConfig(config)
	}
}

// DisablePacing does nothing.
func DisablePacing(_, _ string, _ syscall.RawConn) error { return nil }

// ShortenRetransmissions does nothing.
func ShortenRetransmissions(net.Conn) {}

// PaceIfLossy does nothing.
func (*Socket) PaceIfLossy() {}

// LimitUnsentBytes does nothing.
func (*Socket) LimitUnsentBytes() {}

// GetTimeSinceArrival returns zero.
func (*Socket) GetTimeSinceArrival() time.Duration { return 0 }

func (*Socket) getLeastRoundTrip() time.Duration { return 0 }

func (*Socket) countLostPackets() uint32 { return 0 }

func (*Socket) getAcknowledgementDelay() (time.Duration, bool) { return 0, false }

// IsClosedByPeer returns false.
func (*Socket) IsClosedByPeer() bool { return false }

// WaitForReset returns io.EOF.
func (*Socket) WaitForReset() error { return io.EOF }

// IsAbandoned returns false.
func (*Socket) IsAbandoned(time.Duration) bool { return false }
