package transport

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/tlstest"
)

func createKeyring(t testing.TB) *auth.Keyring {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, auth.GenerateKeyFile(path))
	keys, err := auth.LoadKeyring(path)
	require.NoError(t, err)
	return keys
}

func createTLSConfig(t testing.TB) *tls.Config {
	path := tlstest.CreatePEMFile(t)
	config, err := LoadTLS(TLSFiles{Certificate: path, Key: path, CA: path})
	require.NoError(t, err)
	return config
}

func TestListenNeedsAKeyBeyondLoopback(t *testing.T) {
	for _, address := range []string{"0.0.0.0:0", "[::]:0", "9300"} {
		_, err := Listen(address, Security{})
		require.ErrorIs(t, err, errcode.InvalidArgument, address)
	}
	require.Contains(t, startServer(t, ServerConfig{}).peer.Address, "127.0.0.1:")
}

func TestScopesApplyToRPCAndHTTP(t *testing.T) {
	keys, tlsConfig := createKeyring(t), createTLSConfig(t)
	issueToken := func(scope auth.Scope) string {
		token, err := keys.IssueToken(0, scope, time.Hour)
		require.NoError(t, err)
		return token
	}
	isAllowed := func(_ any, err error) bool {
		if err != nil {
			require.ErrorIs(t, err, errcode.Unauthorized)
		}
		return err == nil
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	for _, test := range []struct {
		name, token                         string
		keys                                *auth.Keyring
		requireReadToken, canRead, canWrite bool
		isNode                              bool
	}{
		{name: "anonymous", canRead: true},
		{name: "anonymous with required token", requireReadToken: true},
		{name: "invalid token", token: "invalid", canRead: true},
		{name: "read token", token: issueToken(auth.ScopeRead), requireReadToken: true, canRead: true},
		{name: "write token", token: " " + issueToken(auth.ScopeWrite), canRead: true, canWrite: true},
		{name: "admin token", token: issueToken(auth.ScopeAdmin), canRead: true, canWrite: true},
		{name: "node", keys: keys, requireReadToken: true, canRead: true, canWrite: true, isNode: true},
		{name: "node of another cluster", keys: createKeyring(t)},
	} {
		server := startServer(t, ServerConfig{Security: Security{Keys: keys, TLS: tlsConfig}, RequireReadToken: test.requireReadToken})
		server.StreamListener()
		client := newTestClient(t, ClientConfig{Security: Security{Keys: test.keys, TLS: tlsConfig}, Token: test.token})
		require.Equal(t, test.canRead, isAllowed(readMethod.Call(t.Context(), client, server.peer, nil)), test.name)
		require.Equal(t, test.canWrite, isAllowed(echoMethod.Call(t.Context(), client, server.peer, nil)), test.name)
		require.Equal(t, test.isNode, isAllowed(nodeMethod.Call(t.Context(), client, server.peer, nil)), test.name)
		require.Equal(t, test.isNode, isAllowed(client.DialStream(t.Context(), server.peer.Address)), test.name)

		request, err := http.NewRequest(http.MethodGet, "https://"+server.peer.Address, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "bearer "+test.token)
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, test.canWrite && !test.isNode, response.StatusCode == http.StatusOK, test.name)
	}
}

func TestNodeWithoutAKeyRefusesWritesAfterDNSRebinding(t *testing.T) {
	server := NewServer(ServerConfig{})
	for _, test := range []struct {
		host, origin, site string
		expected           error
	}{
		{"page.example:9303", "http://page.example:9303", "", errcode.Unauthorized},
		{"page.example", "https://page.example", "same-origin", nil},
		{"localhost:9303", "http://localhost:9303", "same-origin", nil},
		{"[2001:db8::1]:80", "http://[2001:db8::1]:80", "", nil},
		{"bellstore_servers", "", "", nil},
	} {
		request := &http.Request{Method: http.MethodPost, Host: test.host, Header: http.Header{"Origin": {test.origin}, "Sec-Fetch-Site": {test.site}}}
		require.ErrorIs(t, server.AuthorizeHTTP(request, auth.ScopeWrite), test.expected, test.host)
	}
}

// A same-origin GET has no Origin header.
func TestNodeWithoutAKeyRefusesAdminReadsAfterDNSRebinding(t *testing.T) {
	server := NewServer(ServerConfig{})
	for _, test := range []struct {
		host, site string
		expected   error
	}{
		{"page.example:9300", "", errcode.Unauthorized},
		{"page.example", "same-origin", nil},
		{"localhost:9300", "", nil},
		{"127.0.0.1:9300", "", nil},
	} {
		request := &http.Request{Method: http.MethodGet, Host: test.host, Header: http.Header{"Sec-Fetch-Site": {test.site}}}
		require.ErrorIs(t, server.AuthorizeHTTP(request, auth.ScopeAdmin), test.expected, test.host)
		require.NoError(t, server.AuthorizeHTTP(request, auth.ScopeRead), test.host)
	}
}

func TestNodeWithoutAKeyRefusesCrossOriginWrites(t *testing.T) {
	server := NewServer(ServerConfig{})
	for _, test := range []struct {
		method, site string
		expected     error
	}{
		{http.MethodPost, "", nil},
		{http.MethodPost, "same-origin", nil},
		{http.MethodGet, "cross-site", nil},
		{http.MethodPost, "cross-site", errcode.Unauthorized},
		{http.MethodDelete, "same-site", errcode.Unauthorized},
	} {
		request := &http.Request{Method: test.method, Header: http.Header{"Sec-Fetch-Site": {test.site}}}
		require.ErrorIs(t, server.AuthorizeHTTP(request, auth.ScopeWrite), test.expected, "%s from %q", test.method, test.site)
	}
}

func TestNodeRejectsServerWithoutTheKey(t *testing.T) {
	for _, security := range []Security{{}, {InsecureCleartext: true}, {TLS: createTLSConfig(t)}} {
		server := startServer(t, ServerConfig{Security: security})
		security.Keys = createKeyring(t)
		client := newTestClient(t, ClientConfig{Security: security})
		require.ErrorIs(t, server.callEcho(t.Context(), client), errcode.Unauthorized)
		getChallengeMethod.Handle(server.Server, handleEcho)
		proveKeyMethod.Handle(server.Server, handleEcho)
		require.ErrorIs(t, server.callEcho(t.Context(), client), errcode.Unauthorized, "reflected proof")
	}
}

func TestClientRejectsUnknownCertificate(t *testing.T) {
	server := startServer(t, ServerConfig{Security: Security{TLS: createTLSConfig(t)}})
	err := server.callEcho(t.Context(), newTestClient(t, ClientConfig{Security: Security{TLS: createTLSConfig(t)}}))
	require.ErrorIs(t, err, errcode.Unreachable)
	require.ErrorContains(t, err, "certificate")
}

func TestPlainClientOfTLSServerGetsTheCause(t *testing.T) {
	server := startServer(t, ServerConfig{Security: Security{TLS: createTLSConfig(t)}})
	err := server.callEcho(t.Context(), newTestClient(t, ClientConfig{}))
	require.ErrorIs(t, err, errcode.Unauthorized)
	require.ErrorContains(t, err, "TLS")
	response, err := http.Get("http://" + server.peer.Address)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
}

func TestStreamCarriesRawBytes(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	_, err := client.DialStream(t.Context(), server.peer.Address)
	require.ErrorIs(t, err, errcode.Unavailable)
	listener := server.StreamListener()
	dialed, err := client.DialStream(t.Context(), server.peer.Address)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	for sender, receiver := range map[net.Conn]net.Conn{dialed: accepted, accepted: dialed} {
		defer sender.Close()
		_, err = sender.Write([]byte("raft"))
		require.NoError(t, err)
		received, err := io.ReadAll(io.LimitReader(receiver, 4))
		require.NoError(t, err)
		require.Equal(t, "raft", string(received))
	}
	require.NoError(t, listener.Close())
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestTokenOfAnotherClusterGainsNothingBeforeTheNodeKnowsItsOwn(t *testing.T) {
	var cluster atomic.Uint64
	keys := createKeyring(t)
	server := newEchoServer(ServerConfig{
		Security: Security{Keys: keys}, RequireReadToken: true, GetCluster: func() clustermap.ClusterID { return clustermap.ClusterID(cluster.Load()) },
	})
	token, err := keys.IssueToken(1, auth.ScopeRead, time.Hour)
	require.NoError(t, err)
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.Header.Set("Authorization", "Bearer "+token)
	require.ErrorIs(t, server.AuthorizeHTTP(request, auth.ScopeRead), errcode.Unavailable)
	earlyCaller := server.verifyToken(token)
	cluster.Store(2)
	require.ErrorIs(t, server.AuthorizeHTTP(request, auth.ScopeRead), errcode.Unauthorized)
	require.ErrorIs(t, server.authorizeCaller(earlyCaller, auth.ScopeRead), errcode.Unauthorized)
	cluster.Store(1)
	require.NoError(t, server.AuthorizeHTTP(request, auth.ScopeRead))
	require.NoError(t, server.authorizeCaller(earlyCaller, auth.ScopeRead))
}
