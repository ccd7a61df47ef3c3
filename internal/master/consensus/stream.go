package consensus

import (
	"context"
	"net"
	"time"

	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const streamTimeout = 3 * time.Second

// streamLayer carries Raft over authenticated streams on the master's one port.
type streamLayer struct {
	net.Listener
	client  *transport.Client
	address string
}

func (l streamLayer) Dial(address raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	stream, err := l.client.DialStream(ctx, string(address))
	if err != nil {
		return nil, err
	}
	return &checksummedStream{Conn: stream}, nil
}

func (l streamLayer) Accept() (net.Conn, error) {
	stream, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &checksummedStream{Conn: &incomingStream{Conn: stream}}, nil
}

func (l streamLayer) Addr() net.Addr { return advertisedAddress(l.address) }

type advertisedAddress string

func (advertisedAddress) Network() string  { return "tcp" }
func (a advertisedAddress) String() string { return string(a) }

// incomingStream closes itself if a request stalls for streamTimeout. Raft reads a snapshot in its main loop
// with no deadline, so a leader that paused in a transfer would keep the follower out of every election.
type incomingStream struct {
	net.Conn
	// isInRequest is set from the first byte of a request until its response.
	isInRequest bool
}

func (s *incomingStream) Read(buffer []byte) (count int, err error) {
	if s.isInRequest {
		err = s.SetReadDeadline(time.Now().Add(streamTimeout))
	}
	if s.isInRequest = true; err == nil {
		count, err = s.Conn.Read(buffer)
	}
	if err != nil {
		_ = s.Close() // The rest of the request must not be decoded as another one.
	}
	return count, err
}

func (s *incomingStream) Write(buffer []byte) (int, error) {
	s.isInRequest = false
	if err := s.SetReadDeadline(time.Time{}); err != nil {
		return 0, err
	}
	return s.Conn.Write(buffer)
}
