package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

func TestFirstRequestOverTLSDoesNotWaitForTheTokenReply(t *testing.T) {
	security := Security{Keys: createKeyring(t), TLS: createTLSConfig(t)}
	token, err := security.Keys.IssueToken(0, auth.ScopeWrite, time.Hour)
	require.NoError(t, err)
	server := newEchoServer(ServerConfig{Security: security})
	presentTokenMethod.Handle(server, func(ctx context.Context, call *Call, token *string) (*struct{}, error) {
		if _, err := call.connection.reader.Peek(headerSize); err != nil {
			return nil, err
		}
		return server.handlePresentToken(ctx, call, token)
	})
	client := newTestClient(t, ClientConfig{Security: Security{TLS: security.TLS}, Token: token})
	require.NoError(t, startServerAt(t, server, "127.0.0.1:0").callEcho(t.Context(), client))
}
