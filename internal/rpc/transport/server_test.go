package transport

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// encodeRequest returns a header and a CBOR null message, without the body that it declares.
func encodeRequest(methodID uint8, bodySize int64) []byte {
	header, message := frameHeader{methodID: methodID, messageSize: 1, bodySize: bodySize}, []byte{0xf6}
	header.checksum = header.computeChecksum(nil, message)
	return append(header.appendTo(nil), message...)
}

func TestOversizedRequestGetsItsError(t *testing.T) {
	server, client := startServer(t, ServerConfig{MaxBodySize: 1000}), newTestClient(t, ClientConfig{})
	file := createFile(t, nil)
	require.NoError(t, file.Truncate(maxPayloadSize))
	for _, size := range []int64{1001, 8 << 20, maxPayloadSize, maxPayloadSize + 1} {
		_, _, err := echoMethod.CallWithBody(t.Context(), client, server.peer, nil, Body{Section: vfs.Section{File: file, Length: size}})
		require.ErrorIs(t, err, errcode.TooLarge)
		require.NoError(t, server.callEcho(t.Context(), client))
	}
	_, err := echoMethod.Call(t.Context(), client, server.peer, new(string(make([]byte, maxClientMessageSize))))
	require.ErrorIs(t, err, errcode.TooLarge)
	_, _, err = readMethod.CallWithBody(t.Context(), client, server.peer, nil, Body{Parts: [][]byte{{1}}})
	require.ErrorIs(t, err, errcode.TooLarge)
}

func TestStalledClientsAreDisconnected(t *testing.T) {
	configured := newEchoServer(ServerConfig{})
	configured.progressTimeout = 500 * time.Millisecond
	server := startServerAt(t, configured, ":0")
	for name, prefix := range map[string][]byte{
		"no bytes":    nil,
		"RPC header":  {frameMarker},
		"RPC body":    encodeRequest(echoMethod.ID, 1000),
		"node body":   encodeRequest(nodeMethod.ID, 1000),
		"HTTP header": []byte("GET / HTTP/1.1\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := io.ReadAll(server.dialRaw(t, prefix))
			require.NoError(t, err)
		})
	}
	released := make(chan struct{})
	server.setReadReply(Body{Parts: [][]byte{make([]byte, 64<<20)}, Release: func() { close(released) }}, nil)
	server.dialRaw(t, encodeRequest(readMethod.ID, 0))
	select {
	case <-released:
	case <-time.After(testTimeout):
		t.Fatal("the reply to a client that does not read was not released")
	}
}

func TestConnectionLimitEvictsStalledClients(t *testing.T) {
	configured := newEchoServer(ServerConfig{})
	configured.connections.limit = 8
	server, client := startServerAt(t, configured, ":0"), newTestClient(t, ClientConfig{})
	unblock, result := server.startBlockedCall(t.Context(), client, Body{})
	for range 20 {
		server.dialRaw(t, nil)
		server.dialRaw(t, []byte("GET /"))
	}
	require.NoError(t, server.callEcho(t.Context(), client))
	close(unblock)
	require.NoError(t, <-result, "idle connections are evicted before a call in flight")
	for range 20 {
		server.dialRaw(t, encodeRequest(echoMethod.ID, 64<<20))
	}
	require.NoError(t, server.callEcho(t.Context(), newTestClient(t, ClientConfig{})))
	require.LessOrEqual(t, server.connections.countConnections(), 8)
}

func TestShutdownDrainsCalls(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	unblock, result := server.startBlockedCall(t.Context(), client, Body{})
	shutdownResult := make(chan error, 1)
	go func() { shutdownResult <- server.Shutdown(t.Context()) }()
	require.Eventually(t, func() bool { return server.callEcho(t.Context(), client) != nil }, testTimeout, pollInterval)
	require.Empty(t, shutdownResult)
	close(unblock)
	require.NoError(t, <-result)
	require.NoError(t, <-shutdownResult)
}

func TestShutdownAbortsCallsAtItsDeadline(t *testing.T) {
	server := startServer(t, ServerConfig{})
	_, result := server.startBlockedCall(t.Context(), newTestClient(t, ClientConfig{}), Body{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	require.ErrorIs(t, server.Shutdown(ctx), context.DeadlineExceeded)
	require.ErrorIs(t, <-result, errcode.Unreachable)
}

func TestRefusalReachesHTTPClientThatWritesBeforeReading(t *testing.T) {
	server := startServer(t, ServerConfig{Security: Security{Keys: createKeyring(t)}})
	request := append([]byte("POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 16000000\r\n\r\n"), make([]byte, 16_000_000)...)
	response, err := http.ReadResponse(bufio.NewReader(server.dialRaw(t, request)), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
}
