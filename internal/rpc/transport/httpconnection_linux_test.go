package transport

import (
	"bufio"
	"cmp"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
)

func startHTTPServer(t *testing.T, security Security, handler http.HandlerFunc) testServer {
	listener, err := Listen("127.0.0.1:0", security)
	require.NoError(t, err)
	server := newEchoServer(ServerConfig{Security: security})
	go func() { _ = server.Serve(listener, handler) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })
	return testServer{server, Peer{Address: listener.Addr().String()}}
}

func TestWaitBehindAnEarlierRequestOfTheConnectionIsNoQueueDelay(t *testing.T) {
	t.Parallel()
	const handlerDuration = time.Second
	delays := make(chan time.Duration)
	server := startHTTPServer(t, Security{}, func(_ http.ResponseWriter, request *http.Request) {
		if delays <- GetHTTPQueueDelay(request); request.URL.Path == "/slow" {
			time.Sleep(handlerDuration)
		}
	})
	socket := server.dialRaw(t, []byte(strings.Replace(plainHTTPRequest, "/", "/slow", 1)))
	<-delays
	_, err := io.WriteString(socket, plainHTTPRequest)
	require.NoError(t, err)
	require.Less(t, <-delays, handlerDuration/2)
}

func TestHalfClosedRequestsAreAnsweredAndAbandonedOnesAreCanceled(t *testing.T) {
	t.Parallel()
	const upload = "POST / HTTP/1.1\r\nHost: server\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\nx"
	for _, security := range []Security{{}, {Keys: createKeyring(t)}} {
		started, canceled := make(chan struct{}, 4), make(chan struct{})
		server := startHTTPServer(t, security, func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			duration := 2 * admission.TargetDelay
			if started <- struct{}{}; request.URL.Path == "/abandoned" {
				duration = testTimeout
			}
			select {
			case <-time.After(duration):
				_, _ = io.WriteString(writer, "content")
			case <-request.Context().Done():
				writer.WriteHeader(http.StatusServiceUnavailable)
				canceled <- struct{}{}
			}
		})
		sendRequests := func(requests string) net.Conn {
			stream, err := NewDialer(ClientConfig{Security: security}).DialContext(t.Context(), "tcp", server.peer.Address)
			require.NoError(t, err)
			t.Cleanup(func() { stream.Close() })
			require.NoError(t, stream.SetDeadline(time.Now().Add(testTimeout/2)))
			_, err = io.WriteString(stream, requests)
			require.NoError(t, err)
			<-started
			return stream
		}
		stream := sendRequests(plainHTTPRequest + upload + plainHTTPRequest)
		require.NoError(t, stream.(interface{ CloseWrite() error }).CloseWrite())
		responses := bufio.NewReader(stream)
		for _, expectedStatus := range []int{http.StatusOK, http.StatusContinue, http.StatusOK, http.StatusOK} {
			response, err := http.ReadResponse(responses, nil)
			require.NoError(t, err)
			require.Equal(t, expectedStatus, response.StatusCode)
			require.NoError(t, response.Body.Close())
		}
		surplus, _ := io.ReadAll(responses)
		require.Empty(t, surplus)
		<-started
		<-started

		require.NoError(t, sendRequests(strings.Replace(plainHTTPRequest, "/", "/abandoned", 1)).Close())
		select {
		case <-canceled:
		case <-time.After(testTimeout / 2):
			require.Fail(t, "the request of a closed connection was not canceled")
		}
	}
}

func TestHeaderWithTooManyLinesIsRefusedBeforeItEnds(t *testing.T) {
	t.Parallel()
	server := startHTTPServer(t, Security{}, func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
	for request, expectedStatus := range map[string]int{
		formatUnfinishedHeader(maxHeaderLineCount-2, 100) + "\r\n":                                 http.StatusOK,
		formatUnfinishedHeader(0, 0) + "Content-Length: 9000\r\n\r\n" + strings.Repeat("\n", 9000): http.StatusOK,
		formatUnfinishedHeader(maxHeaderLineCount-1, 0) + "\r\n":                                   http.StatusRequestHeaderFieldsTooLarge,
		formatUnfinishedHeader(maxHeaderLineCount-1, 0):                                            http.StatusRequestHeaderFieldsTooLarge,
		formatUnfinishedHeader(5000, 0):                                                            http.StatusRequestHeaderFieldsTooLarge,
	} {
		response, err := http.ReadResponse(bufio.NewReader(server.dialRaw(t, []byte(request))), nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, cmp.Or(err, response.Body.Close()))
		require.Equal(t, expectedStatus, response.StatusCode)
		require.Equal(t, expectedStatus != http.StatusOK, strings.Count(string(body), "lines or more, expected at most 256") == 1, "%s", body)
	}
}
