package transport

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

func startHTTPOnlyServer(t *testing.T, tlsConfig *tls.Config, handler http.HandlerFunc) testServer {
	listener, err := Listen(sockettest.ReserveAddress(t), Security{})
	require.NoError(t, err)
	server := NewHTTPServer(ServerConfig{Security: Security{TLS: tlsConfig}}, &http.Server{ReadTimeout: testTimeout})
	go func() { _ = server.Serve(listener, handler) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })
	return testServer{server, Peer{Address: listener.Addr().String()}}
}

func TestHTTPServerBuffersLittleForAClientThatDoesNotRead(t *testing.T) {
	bufferedSizes := make(chan int)
	server := startHTTPOnlyServer(t, nil, func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		bufferedSize, err := writer.Write(make([]byte, 8<<20))
		assert.ErrorIs(t, err, os.ErrDeadlineExceeded)
		bufferedSizes <- bufferedSize
	})
	client := server.dialRaw(t, nil)
	require.NoError(t, client.(*net.TCPConn).SetReadBuffer(64<<10))
	_, err := io.WriteString(client, plainHTTPRequest)
	require.NoError(t, err)
	assert.Less(t, <-bufferedSizes, 1<<20)
}

func TestHTTPServerChargesHeadersAndKeepsPathsAndTLS12(t *testing.T) {
	tlsConfig, requests := createTLSConfig(t), make(chan *http.Request, 1)
	tlsConfig.MinVersion, tlsConfig.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	server := startHTTPOnlyServer(t, tlsConfig, func(_ http.ResponseWriter, request *http.Request) { requests <- request })
	stream := tls.Client(server.dialRaw(t, nil), &tls.Config{RootCAs: tlsConfig.RootCAs, ServerName: "127.0.0.1"})
	_, err := io.WriteString(stream, "GET /a//b HTTP/1.1\r\nHost: server\r\n\r\n"+formatUnfinishedHeader(250, 120))
	require.NoError(t, err)
	request := <-requests
	require.Equal(t, "/a//b", request.URL.Path)
	require.EqualValues(t, tls.VersionTLS12, request.TLS.Version)
	server.waitForCharge(t, 150<<10)
	_, err = probeMethod.CallWithTimeout(t.Context(), 100*time.Millisecond, newTestClient(t, ClientConfig{}), startHTTPOnlyServer(t, nil, nil).peer, nil)
	require.Error(t, err)
}
