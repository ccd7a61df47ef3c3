package tcpsocket

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyLoopbackAndClosePrivatePeersAreNear(t *testing.T) {
	for address, expected := range map[string][2]bool{
		"127.0.0.1": {true, true}, "::1": {true, true}, "10.1.2.3": {true, false}, "fd00::1": {true, false},
		"203.0.113.1": {false, false}, "2001:db8::1": {false, false},
	} {
		peer := net.ParseIP(address)
		require.Equal(t, expected, [2]bool{isNearPeer(peer, time.Millisecond), isNearPeer(peer, 80*time.Millisecond)}, address)
	}
}

func TestLoopbackConnectionsDoNotUseBBR(t *testing.T) {
	if getPacedAlgorithm() == "" {
		t.Skip("the host's default congestion control is not BBR")
	}
	listener, err := (&net.ListenConfig{Control: DisablePacing}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := (&net.Dialer{Control: DisablePacing}).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	for _, socket := range []net.Conn{dialed, accepted} {
		require.NoError(t, Wrap(socket).(*Socket).Raw.Control(func(descriptor uintptr) {
			algorithm, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			require.NoError(t, err)
			require.Equal(t, unpacedAlgorithm, algorithm)
		}))
	}
}
