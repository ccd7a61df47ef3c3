package tcpsocket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func connectSockets(t *testing.T) (dialed, accepted *Socket) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { sender.Close() })
	receiver, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { receiver.Close() })
	return Wrap(sender).(*Socket), Wrap(receiver).(*Socket)
}

func TestSocketResumesPartialWrites(t *testing.T) {
	contents := make([]byte, 3*maxTransferSize+1)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(contents)
	for _, partSize := range []int{1000, maxTransferSize, len(contents)} {
		sender, receiver := connectSockets(t)
		require.NoError(t, sender.SetWriteBuffer(128<<10))
		parts := make([][]byte, 2*maxVectorCount)
		for part := range slices.Chunk(contents, partSize) {
			parts = append(parts, part, nil)
		}
		var group errgroup.Group
		group.Go(func() error {
			defer sender.Close()
			return sender.WriteParts(parts)
		})
		received, err := io.ReadAll(receiver)
		require.NoError(t, err)
		require.NoError(t, group.Wait())
		require.True(t, bytes.Equal(contents, received), "part size %d", partSize)
	}
}

func TestSocketErrorsEqualThoseOfTCPConn(t *testing.T) {
	socket, peer := connectSockets(t)
	requireEqualErrors := func(cause error) {
		for _, transfer := range []func(net.Conn, []byte) (int, error){net.Conn.Read, net.Conn.Write} {
			_, expected := transfer(socket.TCPConn, []byte{0})
			count, err := transfer(socket, []byte{0})
			require.Zero(t, count)
			require.ErrorIs(t, err, cause)
			require.Equal(t, expected, err)
		}
	}
	require.NoError(t, peer.SetLinger(0))
	require.NoError(t, peer.Close())
	_, err := socket.Read([]byte{0})
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = socket.Write([]byte{0})
	require.ErrorIs(t, err, syscall.EPIPE)

	require.NoError(t, socket.SetDeadline(time.Unix(1, 0)))
	requireEqualErrors(os.ErrDeadlineExceeded)
	require.NoError(t, socket.Close())
	requireEqualErrors(net.ErrClosed)
}
