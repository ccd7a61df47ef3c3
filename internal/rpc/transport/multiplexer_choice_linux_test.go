package transport

import (
	"context"
	"math"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

func TestLargeReplyWaitsForNoDialWhileTheMultiplexerIsOpen(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	runSimulation(t, func(t *testing.T, s *simulation) {
		require.NoError(t, s.callRead(t.Context(), multiplexed))
		s.network.SetLatency(roundTrip / 2)
		startTime := time.Now()
		require.NoError(t, s.callRead(t.Context(), Body{MaxReplySize: MaxMultiplexedReplySize + 1}))
		require.Less(t, time.Since(startTime), 2*roundTrip)
		time.Sleep(4 * roundTrip)
		require.True(t, s.client.findEndpoint(s.peer.Address).hasIdleConnection(), "the next one has its own connection")
	})
}

// dropDataPackets makes a socket lose 1 in 4 of the packets of a body.
func dropDataPackets(_, _ string, socket syscall.RawConn) (err error) {
	const randomNumberOffset = 0xfffff000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 500, Jf: 2},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomNumberOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 3, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	_ = socket.Control(func(descriptor uintptr) {
		if err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1400); err == nil {
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
		}
	})
	return err
}

func TestPacketLossMovesBodiesToFurtherConnectionsAndToBBR(t *testing.T) {
	listener, err := Listen(sockettest.ReserveAddress(t), Security{})
	require.NoError(t, err)
	accepted := make(chan net.Conn, 1000)
	server := testServer{newEchoServer(ServerConfig{}), Peer{Address: listener.Addr().String()}}
	go func() { _ = server.Serve(recordingListener{listener, accepted}, nil) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })
	server.setReadReply(Body{Parts: [][]byte{generateBytes(30_000)}}, nil)
	var dialCount atomic.Int64
	client := newTestClient(t, ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return (&net.Dialer{Control: dropDataPackets}).DialContext(ctx, network, address)
	}})
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	for range 4 {
		callers.Go(func() {
			for ctx.Err() == nil {
				_, reply, _ := readMethod.CallWithBody(ctx, client, server.peer, nil, multiplexed)
				reply.Release()
			}
		})
	}
	require.Eventually(t, func() bool { return dialCount.Load() > 1 }, testTimeout, pollInterval)

	hostDefault, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control")
	socket := tcpsocket.Wrap(<-accepted).(*tcpsocket.Socket)
	require.Eventually(t, func() bool {
		var algorithm string
		_ = socket.Raw.Control(func(descriptor uintptr) {
			algorithm, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		})
		return algorithm == strings.TrimSpace(string(hostDefault))
	}, testTimeout, pollInterval)
}
