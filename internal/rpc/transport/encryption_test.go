package transport

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/tlstest"
)

const secretText = "a photo that no observer may see"

var oldKey, newKey = strings.Repeat("0a", 32) + "\n", strings.Repeat("1b", 32) + "\n"

// createRotatingKeyring also returns a function that rewrites the key file and waits until keys has read it.
func createRotatingKeyring(t *testing.T, contents string) (keys *auth.Keyring, setKeys func(contents string)) {
	path := filepath.Join(t.TempDir(), "key")
	loadKeys := func(contents string) *auth.Keyring {
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		loaded, err := auth.LoadKeyring(path)
		require.NoError(t, err)
		return loaded
	}
	keys = loadKeys(contents)
	return keys, func(contents string) {
		expected := string(loadKeys(contents).ExportAuthorities())
		require.Eventually(t, func() bool { return string(keys.ExportAuthorities()) == expected }, testTimeout, pollInterval)
	}
}

func issueWriteToken(t *testing.T, keys *auth.Keyring) string {
	token, err := keys.IssueToken(0, auth.ScopeWrite, time.Hour)
	require.NoError(t, err)
	return token
}

func trustExportedCAs(t *testing.T, keys *auth.Keyring) Security {
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(keys.ExportAuthorities()))
	return Security{TLS: &tls.Config{RootCAs: roots}}
}

func (s testServer) callRead(t *testing.T, config ClientConfig) error {
	_, err := readMethod.Call(t.Context(), newTestClient(t, config), s.peer, nil)
	return err
}

func TestOnlyTheOptionSendsCleartextBeyondLoopback(t *testing.T) {
	keys, host := createKeyring(t), tlstest.FindNonLoopbackHost(t)
	token := issueWriteToken(t, keys)
	for _, isCleartext := range []bool{false, true} {
		for name, config := range map[string]ClientConfig{"token": {Token: token}, "node": {Security: Security{Keys: keys}}} {
			server := startServerAt(t, newEchoServer(ServerConfig{Security: Security{Keys: keys, InsecureCleartext: isCleartext}}), host+":0")
			var recorder tlstest.Recorder
			peer := Peer{Address: recorder.StartRelay(t, host, server.peer.Address)}
			config.InsecureCleartext = isCleartext
			client := newTestClient(t, config)
			if config.Keys == nil {
				response, err := echoMethod.Call(t.Context(), client, peer, new(secretText))
				require.NoError(t, err)
				require.Equal(t, secretText, *response)
				require.Equal(t, isCleartext, recorder.Contains([]byte(token)))
			} else {
				dialed, accepted := openStream(t, client, server, peer.Address)
				_, err := io.WriteString(dialed, secretText)
				require.NoError(t, err)
				_, err = io.ReadFull(accepted, make([]byte, len(secretText)))
				require.NoError(t, err)
			}
			require.Equal(t, isCleartext, recorder.Contains([]byte(secretText)), name)
		}
	}
}

func TestClientWithoutATokenNeedsTheCABeyondLoopback(t *testing.T) {
	keys, host := createKeyring(t), tlstest.FindNonLoopbackHost(t)
	server := startServer(t, ServerConfig{Security: Security{Keys: keys}, Address: host + ":1"})
	require.NoError(t, server.callRead(t, ClientConfig{}))
	var recorder tlstest.Recorder
	server.peer.Address = recorder.StartRelay(t, host, server.peer.Address)
	err := server.callRead(t, ClientConfig{})
	require.ErrorIs(t, err, errcode.Unauthorized)
	require.ErrorContains(t, err, "bellstore ca")
	require.Zero(t, recorder.CountBytes())
	require.NoError(t, server.callRead(t, ClientConfig{Security: trustExportedCAs(t, keys)}), "the certificate names the advertised address")
}

func TestServerRefusesCleartextBeyondLoopback(t *testing.T) {
	keys, host := createKeyring(t), tlstest.FindNonLoopbackHost(t)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: trustExportedCAs(t, keys).TLS}}
	sendRequest := func(url string) (status int, body string) {
		response, err := httpClient.Get(url)
		require.NoError(t, err)
		defer response.Body.Close()
		contents, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(contents)
	}
	for _, test := range []struct {
		host                    string
		isCleartext, isAccepted bool
	}{{"127.0.0.1", false, true}, {host, false, false}, {host, true, true}} {
		server := startServerAt(t, newEchoServer(ServerConfig{Security: Security{Keys: keys, InsecureCleartext: test.isCleartext}}), test.host+":0")
		status, _ := sendRequest("https://" + server.peer.Address)
		require.Equal(t, http.StatusUnauthorized, status, "the handler needs a token")
		status, body := sendRequest("http://" + server.peer.Address)
		err := server.callRead(t, ClientConfig{Security: Security{InsecureCleartext: true}})
		if test.isAccepted {
			require.Equal(t, http.StatusUnauthorized, status)
			require.NoError(t, err)
		} else {
			require.Equal(t, http.StatusBadRequest, status)
			require.Contains(t, body, "--insecure-cleartext")
			require.ErrorContains(t, err, "--insecure-cleartext")
		}
	}
}

func TestTokenReachesOnlyANodeWithItsKey(t *testing.T) {
	keys := createKeyring(t)
	for name, security := range map[string]Security{"no key": {}, "other key": {Keys: createKeyring(t)}, "other certificate": {TLS: createTLSConfig(t)}} {
		server := startServer(t, ServerConfig{Security: security})
		require.NoError(t, server.callRead(t, ClientConfig{Security: Security{TLS: security.TLS}}), name)
		err := server.callRead(t, ClientConfig{Token: issueWriteToken(t, keys)})
		require.ErrorIs(t, err, errcode.Unauthorized, name)
		require.ErrorContains(t, err, auth.ErrOtherAuthority.Error(), name)
	}
	server := startServer(t, ServerConfig{Security: Security{Keys: keys, TLS: createTLSConfig(t)}})
	require.NoError(t, server.callRead(t, ClientConfig{Token: issueWriteToken(t, keys)}), "a token needs no CA of the operator")
}

func TestTokenWithoutACAIsSentOnlyWithATLSConfiguration(t *testing.T) {
	keys, _ := createRotatingKeyring(t, oldKey)
	unsigned := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"scope": "write", "exp": time.Now().Add(time.Hour).Unix()})
	unsigned.Header["kid"] = keys.SigningKeyID()
	token, err := unsigned.SignedString([]byte(strings.Repeat("\x0a", 32)))
	require.NoError(t, err)
	server := startServer(t, ServerConfig{Security: Security{Keys: keys}})
	require.ErrorContains(t, server.callEcho(t.Context(), newTestClient(t, ClientConfig{Token: token})), "bellstore token")
	require.NoError(t, server.callEcho(t.Context(), newTestClient(t, ClientConfig{Security: trustExportedCAs(t, keys), Token: token})))
}

func TestKeyRotationKeepsEachCallerUntilItsKeyIsRevoked(t *testing.T) {
	t.Parallel()
	serverKeys, setServerKeys := createRotatingKeyring(t, oldKey)
	server := startServer(t, ServerConfig{Security: Security{Keys: serverKeys}})
	oldFirst, _ := createRotatingKeyring(t, oldKey+newKey)
	newFirst, _ := createRotatingKeyring(t, newKey+oldKey)
	oldToken := ClientConfig{Token: issueWriteToken(t, oldFirst)}
	openClient := newTestClient(t, oldToken)
	dialed, accepted := openStream(t, newTestClient(t, ClientConfig{Security: Security{Keys: oldFirst}}), server, server.peer.Address)
	for _, contents := range []string{oldKey + newKey, newKey + oldKey, newKey} {
		setServerKeys(contents)
		hasOldKey := strings.Contains(contents, oldKey)
		require.NoError(t, server.callRead(t, ClientConfig{Token: issueWriteToken(t, newFirst)}))
		require.NoError(t, server.callRead(t, ClientConfig{Security: Security{Keys: newFirst}}))
		require.NoError(t, server.callRead(t, ClientConfig{Security: trustExportedCAs(t, oldFirst)}))
		require.Equal(t, hasOldKey, server.callRead(t, oldToken) == nil)
		require.Equal(t, hasOldKey, server.callRead(t, ClientConfig{Security: Security{Keys: oldFirst}}) == nil)
		require.Equal(t, hasOldKey, server.callEcho(t.Context(), openClient) == nil)
		require.Equal(t, hasOldKey, transferByte(dialed, accepted) == nil)
	}
}

func TestDialerClosesAStreamToANodeWithARevokedKey(t *testing.T) {
	t.Parallel()
	serverKeys, _ := createRotatingKeyring(t, oldKey)
	clientKeys, setClientKeys := createRotatingKeyring(t, oldKey)
	server := startServer(t, ServerConfig{Security: Security{Keys: serverKeys}})
	dialed, accepted := openStream(t, newTestClient(t, ClientConfig{Security: Security{Keys: clientKeys}}), server, server.peer.Address)
	require.NoError(t, transferByte(accepted, dialed))
	setClientKeys(newKey)
	require.ErrorIs(t, transferByte(accepted, dialed), errcode.Unauthorized)
}

func TestFurtherDialsOfEachAddressResumeItsSession(t *testing.T) {
	keys := createKeyring(t)
	client := newTestClient(t, ClientConfig{Security: Security{Keys: keys}})
	servers := []testServer{startServer(t, ServerConfig{Security: client.config.Security}), startServer(t, ServerConfig{Security: client.config.Security})}
	for _, isResumed := range []bool{false, true} {
		for _, server := range servers {
			dialed, err := client.dialConnection(t.Context(), server.peer.Address)
			require.NoError(t, err)
			require.Equal(t, isResumed, dialed.Conn.(*tls.Conn).ConnectionState().DidResume)
			dialed.abort()
		}
	}
}

func TestOperatorCertificateMustBeValidAtStart(t *testing.T) {
	loadFile := func(path string) (*tls.Config, error) { return LoadTLS(TLSFiles{Certificate: path, Key: path}) }
	futurePath := tlstest.CreatePEMFile(t)
	// The clock of a bubble starts in the year 2000.
	synctest.Test(t, func(t *testing.T) {
		_, err := loadFile(futurePath)
		require.ErrorContains(t, err, "not yet valid")
		path := tlstest.CreatePEMFile(t)
		config, err := loadFile(path)
		require.NoError(t, err)
		time.Sleep(time.Hour + time.Second)
		require.InDelta(t, -1, Security{TLS: config}.GetSecondsUntilExpiry(), 0)
		_, err = loadFile(path)
		require.ErrorContains(t, err, "expired")
	})
	require.True(t, math.IsInf(Security{}.GetSecondsUntilExpiry(), 1))
}

func openStream(t *testing.T, client *Client, server testServer, address string) (dialed, accepted net.Conn) {
	listener := server.StreamListener()
	dialed, err := client.DialStream(t.Context(), address)
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func TestExpiryCoversTheIssuerInTheCAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rootPath := tlstest.CreateCAFile(t, 10*time.Minute)
		leafPath := tlstest.CreateIssuedPEMFile(t, rootPath)
		root, err := os.ReadFile(rootPath)
		require.NoError(t, err)
		unrelated, err := os.ReadFile(tlstest.CreateCAFile(t, time.Minute))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(rootPath, append(unrelated, root...), 0o600))
		config, err := LoadTLS(TLSFiles{Certificate: leafPath, Key: leafPath, CA: rootPath})
		require.NoError(t, err)
		require.InDelta(t, 600, Security{TLS: config}.GetSecondsUntilExpiry(), 0)
		time.Sleep(11 * time.Minute)
		require.InDelta(t, -60, Security{TLS: config}.GetSecondsUntilExpiry(), 0)
	})
}

func TestExpiryCoversIntermediateCertificates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leafPath := tlstest.CreatePEMFile(t)
		leaf, err := os.ReadFile(leafPath)
		require.NoError(t, err)
		intermediate, err := os.ReadFile(tlstest.CreateExpiringPEMFile(t, time.Minute))
		require.NoError(t, err)
		chainPath := leafPath + ".chain"
		require.NoError(t, os.WriteFile(chainPath, append(leaf, intermediate...), 0o600))
		config, err := LoadTLS(TLSFiles{Certificate: chainPath, Key: leafPath})
		require.NoError(t, err)
		require.InDelta(t, time.Minute.Seconds(), Security{TLS: config}.GetSecondsUntilExpiry(), 0)
	})
}

func TestOpenConnectionGainsItsScopeOnceTheServerHasTheKeyOfItsToken(t *testing.T) {
	t.Parallel()
	serverKeys, setServerKeys := createRotatingKeyring(t, oldKey)
	newKeys, _ := createRotatingKeyring(t, newKey)
	tlsConfig := createTLSConfig(t)
	server := startServer(t, ServerConfig{Security: Security{Keys: serverKeys, TLS: tlsConfig}})
	client := newTestClient(t, ClientConfig{Security: Security{TLS: tlsConfig}, Token: issueWriteToken(t, newKeys)})
	require.ErrorIs(t, server.callEcho(t.Context(), client), errcode.Unauthorized)
	setServerKeys(oldKey + newKey)
	require.NoError(t, server.callEcho(t.Context(), client))
}
