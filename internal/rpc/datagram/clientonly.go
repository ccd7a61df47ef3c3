//go:build !linux

package datagram

import (
	"errors"
	"net"
)

// ListenUDP lets a client compile elsewhere. Servers run only on Linux.
func ListenUDP(*net.TCPAddr) (Socket, error) { return nil, errors.ErrUnsupported }
