package operations

import (
	"encoding/binary"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/tlstest"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// startRecordedCluster starts servers that advertise recording relays on an address beyond loopback.
func startRecordedCluster(t *testing.T, keyFile string, arguments ...string) (*harness.Cluster, *tlstest.Recorder) {
	host, recorder := tlstest.FindNonLoopbackHost(t), new(tlstest.Recorder)
	return harness.Start(t, localcluster.Config{
		MasterCount: 1, KeyFile: keyFile, MasterArguments: arguments, ServerArguments: arguments,
		GetServerArguments: func(server *localcluster.Node) []string {
			return []string{"--advertise", recorder.StartRelay(t, host, server.Address)}
		},
	}), recorder
}

// listExposedSecrets returns the kinds of secrets that recorder has seen in clear text.
func listExposedSecrets(t *testing.T, recorder *tlstest.Recorder, token string, photo *harness.Photo) (exposed []string) {
	id, err := photoid.Parse(photo.ID.String())
	require.NoError(t, err)
	if recorder.Contains([]byte(token)) {
		exposed = append(exposed, "token")
	}
	if recorder.Contains([]byte(id.String())) || recorder.Contains(binary.BigEndian.AppendUint64(nil, id.Cookie)) ||
		recorder.Contains(binary.LittleEndian.AppendUint64(nil, id.Cookie)) {
		exposed = append(exposed, "ID")
	}
	if recorder.Contains(photo.Content[:64]) {
		exposed = append(exposed, "photo")
	}
	return exposed
}

func TestNoSecretLeavesLoopbackInCleartext(t *testing.T) {
	t.Parallel()
	keyFile := generateKeyFile(t)
	cluster, recorder := startRecordedCluster(t, keyFile)
	photos := cluster.UploadPhotos(20)
	cluster.VerifyPhotos(cluster.Servers()...)
	cluster.SealAll()
	require.NoError(t, cluster.TryDelete(photos[1]))
	cluster.VerifyPhotos(cluster.Servers()...)
	photo, token, server := photos[0], cluster.Token, cluster.Locate(photos[0]).Members[0].Address

	caFile := filepath.Join(t.TempDir(), "ca.crt")
	require.NoError(t, os.WriteFile(caFile, []byte(cluster.RunCommand("ca", "--key-file", keyFile)), 0o600))
	require.Equal(t, string(photo.Content), cluster.RunCommand("get", photo.ID.String(), "--endpoints", "https://"+server))
	cluster.Token = ""
	require.Equal(t, string(photo.Content), cluster.RunCommand("get", photo.ID.String(), "--endpoints", server, "--tls-ca", caFile))
	// The master is on loopback, so that client fails only at the servers, which it treats as unreachable.
	for endpoint, expected := range map[string]error{server: client.ErrUnauthorized, cluster.Masters()[0].Address: client.ErrUnavailable} {
		_, err := cluster.NewClient(endpoint).Get(t.Context(), photo.ID)
		require.ErrorIs(t, err, expected)
		require.ErrorContains(t, err, "bellstore ca")
	}
	t.Run("curl", func(t *testing.T) {
		if _, err := exec.LookPath("curl"); err != nil {
			t.Skip(err)
		}
		for _, host := range []string{server, "bellstore.internal"} {
			content, err := exec.CommandContext(t.Context(), "curl", "-sS", "--noproxy", "*", "--cacert", caFile,
				"--connect-to", "::"+server, "https://"+host+photo.Path()).CombinedOutput()
			require.NoError(t, err, "%s", content)
			require.Equal(t, photo.Content, content)
		}
	})

	require.Greater(t, recorder.CountBytes(), len(photo.Content))
	for _, photo := range photos {
		require.Empty(t, listExposedSecrets(t, recorder, token, photo))
	}
}

func TestInsecureCleartextDisablesEncryption(t *testing.T) {
	t.Parallel()
	cluster, recorder := startRecordedCluster(t, generateKeyFile(t), "--insecure-cleartext")
	photo := cluster.UploadPhotos(1)[0]
	require.Equal(t, []string{"ID", "photo"}, listExposedSecrets(t, recorder, cluster.Token, photo), "only the nodes have the flag")
	require.Equal(t, string(photo.Content), cluster.RunCommand("get", photo.ID.String(), "--insecure-cleartext"))
	require.Contains(t, listExposedSecrets(t, recorder, cluster.Token, photo), "token")
}

func TestTokenHolderSkipsAnotherClusterOnItsEndpoints(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1, KeyFile: generateKeyFile(t)})
	for _, otherKeyFile := range []string{"", generateKeyFile(t)} {
		other := harness.Start(t, localcluster.Config{MasterCount: 1, KeyFile: otherKeyFile})
		endpoints := []string{other.Servers()[0].Address, other.Masters()[0].Address, cluster.Masters()[0].Address}
		content := harness.GenerateContent(100)
		id, err := cluster.NewClient(endpoints...).Put(t.Context(), content, "image/jpeg")
		require.NoError(t, err)
		require.NoError(t, cluster.CheckClientRead(cluster.NewClient(endpoints...), cluster.RecordPhoto(id, content)))
		require.Contains(t, cluster.RunCommand("status", "--endpoints", strings.Join(endpoints, ",")), cluster.Masters()[0].Address)
	}
}

func TestNodesExportTheTimeUntilTheirCertificateExpires(t *testing.T) {
	t.Parallel()
	path := tlstest.CreatePEMFile(t)
	tlsConfig, err := transport.LoadTLS(transport.TLSFiles{CA: path})
	require.NoError(t, err)
	arguments := []string{"--tls-cert", path, "--tls-key", path, "--tls-ca", path}
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1, TLS: tlsConfig, MasterArguments: arguments, ServerArguments: arguments})
	for _, node := range []*localcluster.Node{cluster.Masters()[0], cluster.Servers()[0]} {
		_, metrics, err := cluster.SendRequest(node, http.MethodGet, "/metrics", nil)
		require.NoError(t, err)
		require.Regexp(t, `(?m)^bellstore_tls_certificate_expiry_seconds 3\d{3}$`, string(metrics), "the certificate is valid for an hour")
	}
}
