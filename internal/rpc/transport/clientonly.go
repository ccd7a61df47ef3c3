//go:build !linux

package transport

import (
	"errors"
	"math"
	"syscall"

	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// Servers run only on Linux. These declarations turn its features off, so that a Client compiles elsewhere.

const minSendfileSize = math.MaxInt64

func (*connection) writeWithSendfile(*tcpsocket.Socket, [][]byte, syscall.Conn, vfs.Section) error {
	return errors.ErrUnsupported
}

func getDescriptorLimit() uint64 { return math.MaxUint64 }
