package transport

import (
	"net"

	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

// checkedStream repeats the check of the key for each transfer, because a stream has no frames.
type checkedStream struct {
	net.Conn
	security Security
	// credential names the key that both sides have proved.
	credential auth.Credential
}

func (s *checkedStream) checkPeer() (err error) {
	if err = s.security.checkNodeCredential(s.credential); err != nil {
		_ = s.Close()
	}
	return err
}

// Read checks after it has received bytes, because the keys may change while it waits.
func (s *checkedStream) Read(destination []byte) (int, error) {
	count, err := s.Conn.Read(destination)
	if err := s.checkPeer(); err != nil {
		return 0, err
	}
	return count, err
}

func (s *checkedStream) Write(source []byte) (int, error) {
	if err := s.checkPeer(); err != nil {
		return 0, err
	}
	return s.Conn.Write(source)
}
