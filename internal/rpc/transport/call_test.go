package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

func TestBodiesRoundTrip(t *testing.T) {
	for name, security := range map[string]Security{"plain": {}, "TLS and key": {Keys: createKeyring(t), TLS: createTLSConfig(t)}} {
		t.Run(name, func(t *testing.T) {
			server, client := startServer(t, ServerConfig{Security: security}), newTestClient(t, ClientConfig{Security: security})
			contents := generateBytes(9 << 20)
			file := createFile(t, contents)
			var group errgroup.Group
			for _, partSize := range []int64{0, 1, readBufferSize, 5 << 20} {
				for _, length := range []int64{0, 1, minSendfileSize - 1, minSendfileSize, 4 << 20} {
					group.Go(func() error {
						body := Body{
							Parts:   [][]byte{contents[:partSize/2], nil, contents[partSize/2 : partSize]},
							Section: vfs.Section{File: file, Offset: partSize, Length: length},
						}
						response, reply, err := echoMethod.CallWithBody(t.Context(), client, server.peer, new("\xff"), body)
						if err == nil && (*response != "\xff" || !bytes.Equal(contents[:partSize+length], reply.Bytes)) {
							return fmt.Errorf("wrong reply for part size %d and section length %d", partSize, length)
						}
						return err
					})
				}
			}
			require.NoError(t, group.Wait())
		})
	}
}

func TestUnreadableSectionIsAnErrorReply(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	var resyncedCount atomic.Int64
	for _, size := range []int{100, 1 << 20} {
		file := createFile(t, generateBytes(size))
		body := Body{Section: vfs.Section{File: file, Offset: 1, Length: int64(size)}, Release: func() { resyncedCount.Add(1) }}
		server.setReadReply(body, nil)
		for _, expected := range []errcode.Code{errcode.Corrupt, errcode.Unavailable} {
			_, err := readMethod.Call(t.Context(), client, server.peer, nil)
			require.ErrorIs(t, err, expected)
			_, _, err = echoMethod.CallWithBody(t.Context(), client, server.peer, nil, body)
			require.ErrorIs(t, err, expected)
			require.False(t, client.Peers.IsUnresponsive(server.peer.Address))
			file.Close()
		}
	}
	require.NoError(t, server.Shutdown(t.Context()))
	require.EqualValues(t, 8, resyncedCount.Load())
}

func TestTruncationDuringSendfileClosesTheConnection(t *testing.T) {
	const size = 256 << 20
	server, file := startServer(t, ServerConfig{}), createFile(t, nil)
	require.NoError(t, file.Truncate(size))
	server.setReadReply(Body{Section: vfs.Section{File: file, Length: size}}, nil)
	socket := server.dialRaw(t, encodeRequest(readMethod.ID, 0))
	_, err := io.ReadFull(socket, make([]byte, headerSize))
	require.NoError(t, err)
	require.NoError(t, file.Truncate(0))
	count, err := io.Copy(io.Discard, socket)
	require.NoError(t, err)
	require.Less(t, count, int64(size))
}

func TestErrorsCrossTheWire(t *testing.T) {
	server, client := startServer(t, ServerConfig{ID: 7}), newTestClient(t, ClientConfig{})
	for returned, expected := range map[errcode.Code]errcode.Code{
		errcode.NotLeader:   errcode.NotLeader,
		errcode.Unreachable: errcode.Unavailable,
		errcode.WrongServer: errcode.Unavailable,
	} {
		server.setReadReply(Body{Parts: [][]byte{{1}}}, &errcode.Error{Code: returned, Message: "text", Masters: []string{"master"}})
		_, err := readMethod.Call(t.Context(), client, Peer{server.peer.Address, 7}, nil)
		require.Equal(t, &errcode.Error{Code: expected, Message: "text", Masters: []string{"master"}}, err)
	}
	_, err := readMethod.Call(t.Context(), client, Peer{server.peer.Address, 8}, nil)
	require.ErrorIs(t, err, errcode.WrongServer)
	_, err = blockMethod.Call(t.Context(), client, server.peer, nil)
	require.ErrorIs(t, err, errcode.Unavailable, "unregistered method")

	readMethod.Handle(server.Server, func(context.Context, *Call, *int64) (*struct{}, error) { panic("injected") })
	_, err = readMethod.Call(t.Context(), client, server.peer, nil)
	require.ErrorIs(t, err, errcode.Internal)
	require.NoError(t, server.callEcho(t.Context(), client))
	require.Equal(t, 1, server.connections.countConnections())
}

func TestNodeMessageHoldsMillionsOfElements(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	request := slices.Repeat([]uint64{1, 1 << 40}, 1_000_000)
	response, err := nodeMethod.Call(t.Context(), client, server.peer, &request)
	require.NoError(t, err)
	require.True(t, slices.Equal(request, *response))
}

func TestHandlerHasTheCallersDeadline(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	method := Method[struct{}, time.Duration]{ID: 9}
	method.Handle(server.Server, func(ctx context.Context, _ *Call, _ *struct{}) (*time.Duration, error) {
		deadline, _ := ctx.Deadline()
		return new(time.Until(deadline)), nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	remaining, err := method.Call(ctx, client, server.peer, nil)
	require.NoError(t, err)
	require.InDelta(t, time.Hour, *remaining, float64(time.Minute))
}

func TestCancellationAbortsTheCallWithoutAMark(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	ctx, cancel := context.WithCancel(t.Context())
	unblock, result := server.startBlockedCall(ctx, client, Body{})
	require.Equal(t, 1, client.Peers.CountCalls(server.peer.Address))
	cancel()
	err := <-result
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, err, errcode.Unavailable)
	require.False(t, client.Peers.IsUnresponsive(server.peer.Address))
	require.Zero(t, client.Peers.CountCalls(server.peer.Address))
	close(unblock)
	require.NoError(t, server.callEcho(t.Context(), client), "the late reply must not reach the next call")
}

func TestRestartedServerIsRedialedAndProbed(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	address := server.peer.Address
	require.NoError(t, server.callEcho(t.Context(), client))
	require.NoError(t, server.Shutdown(t.Context()))
	server = startServerAt(t, newEchoServer(ServerConfig{}), address)
	contents := generateBytes(1 << 20)
	_, reply, err := echoMethod.CallWithBody(t.Context(), client, server.peer, nil, Body{Parts: [][]byte{contents}})
	require.NoError(t, err)
	require.Equal(t, contents, reply.Bytes)

	require.NoError(t, server.Shutdown(t.Context()))
	require.ErrorIs(t, server.callEcho(t.Context(), client), errcode.Unreachable)
	require.True(t, client.Peers.IsUnresponsive(address))
	startServerAt(t, newEchoServer(ServerConfig{}), address)
	require.Eventually(t, func() bool { return !client.Peers.IsUnresponsive(address) }, testTimeout, pollInterval)
}

func TestUnusedAddressExpires(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	address := server.peer.Address
	require.NoError(t, server.callEcho(t.Context(), client))
	require.NoError(t, server.Shutdown(t.Context()))
	target := client.findEndpoint(address)
	client.Peers.MarkFailed(address)
	target.idle[0].returnTime = time.Now().Add(-lastConnectionLifetime)
	require.True(t, client.Peers.IsUnresponsive(address))
	client.removeEndpoints((*endpoint).expireIdle)
	require.Nil(t, target.takeConnection(""))
	require.Eventually(t, func() bool { return target.expireIdle() }, testTimeout, pollInterval)
	client.removeEndpoints((*endpoint).expireIdle)
	require.Nil(t, client.findEndpoint(address))
}
