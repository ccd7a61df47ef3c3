package transport

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func TestFullUploadPoolDoesNotBlockNodes(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerConfig{Admission: admission.New(admission.Config{MemoryLimit: 4 << 20})})
	client, body := newTestClient(t, ClientConfig{}), Body{Parts: [][]byte{make([]byte, 1<<20)}}
	unblock, result := server.startBlockedCall(t.Context(), client, body)
	_, _, err := echoMethod.CallWithBody(t.Context(), client, server.peer, nil, body)
	require.ErrorIs(t, err, errcode.Overloaded)
	_, _, err = nodeMethod.CallWithBody(t.Context(), client, server.peer, nil, body)
	require.NoError(t, err)
	close(unblock)
	require.NoError(t, <-result)
	_, _, err = echoMethod.CallWithBody(t.Context(), client, server.peer, nil, body)
	require.NoError(t, err)
}

func TestStalledClientsAreEvictedAndFailNoOtherCall(t *testing.T) {
	const stalledSize, readerCount, senderCount = 16 << 20, 1500, 2500
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	var replyCount, resyncedCount atomic.Int64
	content := make([]byte, stalledSize)
	readMethod.Handle(server.Server, func(_ context.Context, call *Call, _ *int64) (*struct{}, error) {
		replyCount.Add(1)
		call.Reply = Body{Parts: [][]byte{content}, Release: func() { resyncedCount.Add(1) }}
		return nil, nil
	})
	partialRequest := append(encodeRequest(echoMethod.ID, stalledSize), make([]byte, 40_000)...)
	for range readerCount {
		server.dialRaw(t, encodeRequest(readMethod.ID, 0))
	}
	for range senderCount {
		server.dialRaw(t, partialRequest)
	}
	require.Eventually(t, func() bool {
		return replyCount.Load()-resyncedCount.Load() <= admission.GetMemoryLimit(0)/stalledSize
	}, defaultProgressTimeout/2, pollInterval)
	for range 10 {
		_, reply, err := readMethod.CallWithBody(t.Context(), client, server.peer, nil, Body{})
		require.NoError(t, err)
		reply.Release()
		_, reply, err = echoMethod.CallWithBody(t.Context(), client, server.peer, nil, Body{Parts: [][]byte{content}})
		require.NoError(t, err)
		reply.Release()
	}
}

func TestOnlyAnRPCClientNamesItselfInTheBufferedPartOfItsClientHello(t *testing.T) {
	keys := createKeyring(t)
	withToken := ClientConfig{Token: issueWriteToken(t, keys)}
	for dialer, isNamed := range map[*Dialer]bool{
		newTestClient(t, ClientConfig{Security: Security{Keys: keys}}).dialer.Load(): true, newTestClient(t, withToken).dialer.Load(): true, NewDialer(withToken): false,
	} {
		dialed, accepted := net.Pipe()
		go func() { _, _ = dialer.secureSocket(t.Context(), dialed, "server:9300") }()
		received := make([]byte, readBufferSize)
		_, err := io.ReadFull(accepted, received)
		require.NoError(t, err)
		require.Equal(t, isNamed, bytes.Contains(received, []byte(nodeProtocol)))
		require.NoError(t, accepted.Close())
	}
}

func TestFilterAnswersANewConnectionUntilItLeavesARequestToTheHandler(t *testing.T) {
	t.Parallel()
	server := newEchoServer(ServerConfig{})
	bufferSizes := make(chan int, 3)
	server.SetHTTPFilter(func(received []byte, _ time.Duration) []byte {
		if !bytes.HasPrefix(received, []byte("GET /refused ")) {
			return nil
		}
		bufferSizes <- cap(received)
		return []byte("HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n")
	})
	socket := startServerAt(t, server, "127.0.0.1:0").dialRaw(t, nil)
	reader := bufio.NewReader(socket)
	// Until the connection is idle, net/http reads the first byte of the next request in the background, which bypasses the filter.
	isConnectionIdle := func() bool {
		server.connections.mutex.Lock()
		defer server.connections.mutex.Unlock()
		for member := range server.connections.members {
			return member.getState() == stateIdle
		}
		return false
	}
	for _, path := range []string{"/refused", "/refused", "/served", "/refused"} {
		require.Eventually(t, isConnectionIdle, testTimeout, pollInterval)
		_, err := io.WriteString(socket, "GET "+path+" HTTP/1.1\r\nHost: server\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, path == "/refused", response.StatusCode == http.StatusServiceUnavailable)
	}
	require.Equal(t, []int{readBufferSize, readBufferSize}, []int{<-bufferSizes, <-bufferSizes}, "the first requests must need no buffer of net/http")
}

// lateListener accepts each connection only after its request has waited.
type lateListener struct{ net.Listener }

func (l lateListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	time.Sleep(time.Second)
	return socket, err
}

func TestSocketDelayShedsClientsButNotNodes(t *testing.T) {
	t.Parallel()
	listener, err := Listen("127.0.0.1:0", Security{})
	require.NoError(t, err)
	server, peer := newEchoServer(ServerConfig{}), Peer{Address: listener.Addr().String()}
	go func() { _ = server.Serve(lateListener{listener}, nil) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })

	client := newTestClient(t, ClientConfig{})
	_, err = readMethod.Call(t.Context(), client, peer, nil)
	require.ErrorIs(t, err, errcode.Overloaded)
	_, err = readMethod.Call(t.Context(), client, peer, nil)
	require.NoError(t, err, "the second request has not waited")
	_, err = nodeMethod.Call(t.Context(), newTestClient(t, ClientConfig{}), peer, nil)
	require.NoError(t, err)
}

func TestRequestThatOutlastsItsStartDeadlineInTheSocketIsRefused(t *testing.T) {
	t.Parallel()
	listener, err := Listen("127.0.0.1:0", Security{})
	require.NoError(t, err)
	server := testServer{newEchoServer(ServerConfig{}), Peer{Address: listener.Addr().String()}}
	socket := server.dialRaw(t, nil)
	caller := &clientConnection{connection: newConnection(socket, socket)}
	require.NoError(t, caller.writeFrame(frameHeader{methodID: readMethod.ID, startTimeout: time.Millisecond}, 0, Body{}))
	go func() { _ = server.Serve(lateListener{listener}, nil) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })

	call := readMethod.newCall(server.peer, nil, new(struct{}))
	require.NoError(t, caller.readReply(t.Context(), &call))
	require.Equal(t, errcode.Convert(errStartedLate), call.replyErr)
}

func TestClientCallWithoutADeadlineGetsOne(t *testing.T) {
	server := startServer(t, ServerConfig{})
	readMethod.Handle(server.Server, func(ctx context.Context, _ *Call, _ *int64) (*struct{}, error) {
		if _, hasDeadline := ctx.Deadline(); !hasDeadline {
			return nil, errcode.Internal
		}
		return nil, nil
	})
	_, err := readMethod.Call(t.Context(), newTestClient(t, ClientConfig{}), server.peer, nil)
	require.NoError(t, err)
}
