package transport

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const (
	testTimeout  = 20 * time.Second
	pollInterval = 2 * time.Millisecond
)

var (
	echoMethod  = Method[string, string]{ID: 1, Name: "Echo", Scope: auth.ScopeWrite}
	readMethod  = Method[int64, struct{}]{ID: 2, Name: "Read", Scope: auth.ScopeRead}
	nodeMethod  = Method[[]uint64, []uint64]{ID: 3, Name: "NodeEcho", Scope: auth.ScopeNode}
	blockMethod = Method[struct{}, struct{}]{ID: 4, Name: "Block", Scope: auth.ScopeWrite}
)

type testServer struct {
	*Server
	peer Peer
}

func handleEcho[Message any](ctx context.Context, call *Call, request *Message) (*Message, error) {
	if call.Body != nil {
		call.Reply.Parts = [][]byte{call.Body.Bytes}
	}
	return request, ctx.Err()
}

func newEchoServer(config ServerConfig) *Server {
	config.Logger = slog.New(slog.DiscardHandler)
	server := NewServer(config)
	echoMethod.Handle(server, handleEcho)
	nodeMethod.Handle(server, handleEcho)
	readMethod.Handle(server, func(context.Context, *Call, *int64) (*struct{}, error) { return nil, nil })
	return server
}

// startServerAt serves HTTP with a handler that needs the write scope.
func startServerAt(t testing.TB, server *Server, address string) testServer {
	listener, err := Listen(address, server.config.Security)
	require.NoError(t, err)
	result := make(chan error)
	go func() {
		result <- server.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if server.AuthorizeHTTP(request, auth.ScopeWrite) != nil {
				writer.WriteHeader(http.StatusUnauthorized)
			}
		}))
	}()
	t.Cleanup(func() {
		_ = server.Shutdown(t.Context())
		require.NoError(t, <-result)
	})
	return testServer{server, Peer{Address: listener.Addr().String()}}
}

func startServer(t testing.TB, config ServerConfig) testServer {
	return startServerAt(t, newEchoServer(config), sockettest.ReserveAddress(t))
}

func newTestClient(t testing.TB, config ClientConfig) *Client {
	client := NewClient(config)
	t.Cleanup(client.Close)
	return client
}

func (s testServer) callEcho(ctx context.Context, client *Client) error {
	_, err := echoMethod.Call(ctx, client, s.peer, new("text"))
	return err
}

func (s testServer) setReadReply(reply Body, err error) {
	readMethod.Handle(s.Server, func(_ context.Context, call *Call, _ *int64) (*struct{}, error) {
		call.Reply = reply
		return nil, err
	})
}

func (s testServer) dialRaw(t testing.TB, prefix []byte) net.Conn {
	socket, err := net.Dial("tcp", s.peer.Address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	_, err = socket.Write(prefix)
	require.NoError(t, err)
	return socket
}

// startBlockedCall returns once the handler runs. The handler returns when unblock is closed.
func (s testServer) startBlockedCall(ctx context.Context, client *Client, body Body) (unblock chan struct{}, result chan error) {
	started, unblock, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	blockMethod.Handle(s.Server, func(ctx context.Context, _ *Call, _ *struct{}) (*struct{}, error) {
		close(started)
		select {
		case <-unblock:
		case <-ctx.Done():
		}
		return nil, ctx.Err()
	})
	go func() {
		_, _, err := blockMethod.CallWithBody(ctx, client, s.peer, nil, body)
		result <- err
	}()
	<-started
	return unblock, result
}

func generateBytes(size int) []byte {
	contents := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(contents)
	return contents
}

func createFile(t testing.TB, contents []byte) vfs.File {
	file, err := vfs.OS.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	_, err = file.WriteAt(contents, 0)
	require.NoError(t, err)
	return file
}
