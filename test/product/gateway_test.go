package product_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// launchGateway returns a gateway that is listening, and may not be ready.
func launchGateway(t *testing.T, cluster *harness.Cluster, arguments ...string) (*localcluster.Node, *localcluster.Process) {
	address, err := cluster.AllocateAddress()
	require.NoError(t, err)
	argv := append([]string{harness.Binary, "gateway", "--listen", address, "--endpoints", strings.Join(cluster.Endpoints(), ",")}, arguments...)
	logPath := filepath.Join(t.TempDir(), "gateway.log")
	process, err := localcluster.StartProcess(argv, nil, logPath)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, process.Kill()) })
	gateway := &localcluster.Node{Address: address, Directory: "gateway"}
	waitForStatus(t, cluster, gateway, "/healthz")
	return gateway, process
}

func startGateway(t *testing.T, cluster *harness.Cluster, arguments ...string) (*localcluster.Node, *localcluster.Process) {
	gateway, process := launchGateway(t, cluster, arguments...)
	waitForStatus(t, cluster, gateway, "/readyz")
	return gateway, process
}

func waitForStatus(t *testing.T, cluster *harness.Cluster, gateway *localcluster.Node, path string) {
	require.Eventually(t, func() bool {
		status, _, _ := cluster.SendRequest(gateway, http.MethodGet, path, nil)
		return status == http.StatusOK
	}, harness.Timeout, pollInterval, path)
}

func TestGatewayOnlyReads(t *testing.T) {
	cluster, photos := harness.StartSealed(t, localcluster.Config{MasterCount: 1}, 2)
	gateway, _ := startGateway(t, cluster)
	caller, path := &nginxProxy{t: t, address: gateway.Address}, photos[0].Path()
	caller.checkRequest(http.StatusForbidden, http.MethodPost, "/v1/photos", nil, photos[0].Content)
	caller.checkRequest(http.StatusForbidden, http.MethodPost, "/v1/deletes", nil, []byte(`{"ids":["`+photos[0].ID.String()+`"]}`))
	caller.checkRequest(http.StatusForbidden, http.MethodGet, path+"/placement", nil, nil)
	caller.checkRequest(http.StatusMethodNotAllowed, http.MethodDelete, path, nil, nil)
	caller.checkRequest(http.StatusNotFound, http.MethodGet, "/debug/pprof/", nil, nil)
	caller.checkRequest(http.StatusBadRequest, http.MethodGet, "/v1/photos/malformed", nil, nil)

	header, _ := caller.checkRequest(http.StatusOK, http.MethodHead, path, nil, nil)
	caller.checkRequest(http.StatusNotModified, http.MethodGet, path, http.Header{"If-None-Match": {header.Get("ETag")}}, nil)
	_, body := caller.checkRequest(http.StatusPartialContent, http.MethodGet, path, http.Header{"Range": {"bytes=10-19"}}, nil)
	assert.Equal(t, photos[0].Content[10:20], body)
	cluster.DeletePhotos(photos[1])
	for _, photo := range photos {
		require.NoError(t, cluster.CheckHTTPRead(gateway, photo))
	}
	assert.Positive(t, cluster.SumCounter("bellstore_http_errors_total", gateway))
}

func TestCommandsFindTheLeaderThroughAGateway(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1})
	gateway, _ := startGateway(t, cluster)
	cluster.RunCommand("seal", "--all", "--wait", "--endpoints", gateway.Address+","+cluster.Masters()[0].Address)
}

func TestNginxAndGatewayReadAroundAPausedAndAKilledServer(t *testing.T) {
	skipUnlessInstalled(t, "nginx")
	cluster, photos := harness.StartSealed(t, localcluster.Config{MasterCount: 1}, 40)
	gateway, _ := startGateway(t, cluster)
	proxy := &localcluster.Node{Address: startNginx(t, gateway.Address).address, Directory: "nginx"}
	members := cluster.ListMembers(photos[0])
	require.NoError(t, cluster.CheckHTTPRead(proxy, photos[0]))
	cluster.Apply(cluster.Kill, cluster.Masters()[0], members[1])
	cluster.Apply(cluster.Pause, members[0])
	for _, photo := range photos {
		require.NoError(t, cluster.CheckHTTPRead(proxy, photo))
	}
	assert.Positive(t, cluster.SumCounter("bellstore_reconstructions_total", cluster.ListServersExcept(members[:2]...)...))
}

func TestGatewayDoesNotLendItsKey(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "cluster.key")
	require.NoError(t, auth.GenerateKeyFile(keyFile))
	arguments := []string{"--require-read-token"}
	cluster, photos := harness.StartSealed(t, localcluster.Config{MasterCount: 1, KeyFile: keyFile, MasterArguments: arguments, ServerArguments: arguments}, 1)
	checking, _ := startGateway(t, cluster, "--key-file", keyFile, "--require-read-token")
	keys, err := auth.LoadKeyring(keyFile)
	require.NoError(t, err)
	foreignToken, err := keys.IssueToken(1, auth.ScopeRead, time.Hour)
	require.NoError(t, err)
	// The first read must not depend on what an earlier one has taught the gateway about its cluster.
	(&nginxProxy{t: t, address: checking.Address}).checkRequest(http.StatusUnauthorized, http.MethodGet, photos[0].Path(), http.Header{"Authorization": {"Bearer " + foreignToken}}, nil)
	require.NoError(t, cluster.CheckHTTPRead(checking, photos[0]))
	unchecking, _ := launchGateway(t, cluster, "--key-file", keyFile)
	for _, gateway := range []*localcluster.Node{checking, unchecking} {
		(&nginxProxy{t: t, address: gateway.Address}).checkRequest(http.StatusUnauthorized, http.MethodGet, photos[0].Path(), nil, nil)
	}
	(&nginxProxy{t: t, address: unchecking.Address}).checkRequest(http.StatusServiceUnavailable, http.MethodGet, "/readyz", nil, nil)

	withToken, _ := startGateway(t, cluster, "--token", cluster.Token)
	require.NoError(t, cluster.CheckHTTPRead(withToken, photos[0]))
	_, err = cluster.TryCommand("gateway", "--listen", "0.0.0.0:0")
	require.ErrorContains(t, err, "needs a cluster key")
	_, err = cluster.TryCommand("gateway", "--listen", ":0", "--key-file", keyFile)
	require.ErrorContains(t, err, "not both")
}

func TestGatewayWithOnlyTheCAReadsFromAClusterWithAKey(t *testing.T) {
	keyFile, authorityFile := filepath.Join(t.TempDir(), "cluster.key"), filepath.Join(t.TempDir(), "ca.crt")
	require.NoError(t, auth.GenerateKeyFile(keyFile))
	cluster, photos := harness.StartSealed(t, localcluster.Config{MasterCount: 1, KeyFile: keyFile}, 1)
	require.NoError(t, os.WriteFile(authorityFile, []byte(cluster.RunCommand("ca", "--key-file", keyFile)), 0o644))
	for _, arguments := range [][]string{{"--tls-ca", authorityFile}, {"--key-file", keyFile}} {
		gateway, _ := startGateway(t, cluster, arguments...)
		require.NoError(t, cluster.CheckHTTPRead(gateway, photos[0]))
	}
}

func TestGatewayCountsFailedReads(t *testing.T) {
	cluster, photos := harness.StartSealed(t, localcluster.Config{MasterCount: 1}, 2)
	gateway, _ := startGateway(t, cluster)
	caller := &nginxProxy{t: t, address: gateway.Address}
	cluster.DeletePhotos(photos[1])
	caller.checkRequest(http.StatusNotFound, http.MethodGet, photos[1].Path(), nil, nil)
	cluster.KillNodes(cluster.Servers()...)
	caller.checkRequest(http.StatusServiceUnavailable, http.MethodGet, photos[0].Path(), nil, nil)
	_, metrics := caller.checkRequest(http.StatusOK, http.MethodGet, "/metrics", nil, nil)
	assert.Contains(t, string(metrics), "\nbellstore_failed_read_duration_seconds_count{kind=\"http\"} 1\n")
}
