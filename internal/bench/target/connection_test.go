package target

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

func TestHTTPRequestsCarryTheTokenToAnUnauthenticatedListenerOnlyWithTheOption(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "key")
	require.NoError(t, auth.GenerateKeyFile(keyFile))
	keys, err := auth.LoadKeyring(keyFile)
	require.NoError(t, err)
	token, err := keys.IssueToken(0, auth.ScopeAdmin, time.Hour)
	require.NoError(t, err)
	var hasReceivedToken atomic.Bool
	listener := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "" {
			hasReceivedToken.Store(true)
		}
	}))
	defer listener.Close()
	address := listener.Listener.Addr().String()
	for _, isCleartext := range []bool{false, true} {
		connection, err := Connect(client.Config{Endpoints: []string{address}, Token: token, InsecureCleartext: isCleartext})
		require.NoError(t, err)
		_, err = connection.scrapeMetrics(t.Context(), address)
		require.Equal(t, isCleartext, err == nil, err)
		require.Equal(t, isCleartext, hasReceivedToken.Load())
		require.NoError(t, connection.Close())
	}
}
