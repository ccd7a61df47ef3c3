package transport

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLimitedListenerBuffersLittleForAClientThatDoesNotRead(t *testing.T) {
	plain, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	listener := NewLimitedListener(plain)
	defer listener.Close()
	client, err := net.Dial("tcp", plain.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, client.(*net.TCPConn).SetReadBuffer(64<<10))
	require.NoError(t, accepted.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	bufferedSize, err := accepted.Write(make([]byte, 8<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	assert.Less(t, bufferedSize, 1<<20)
}
