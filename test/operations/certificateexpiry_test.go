package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/tlstest"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// The connections from before the expiry keep working, so only a new one shows the fault.
func TestServerWhoseCertificateExpiresIsReplaced(t *testing.T) {
	t.Parallel()
	validPath, expiringPath := tlstest.CreatePEMFile(t), tlstest.CreateExpiringPEMFile(t, 30*time.Second)
	authoritiesPath := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(authoritiesPath, []byte(readFile(t, validPath)+readFile(t, expiringPath)), 0o600))
	tlsConfig, err := transport.LoadTLS(transport.TLSFiles{CA: authoritiesPath})
	require.NoError(t, err)
	listArguments := func(path string) []string {
		return []string{"--tls-cert", path, "--tls-key", path, "--tls-ca", authoritiesPath}
	}
	var expiring *localcluster.Node
	cluster := harness.Start(t, localcluster.Config{
		MasterCount: 1, RepairDelay: 2 * time.Second, TLS: tlsConfig, Environment: []string{"BELLSTORE_TLS_CA=" + authoritiesPath},
		MasterArguments: listArguments(validPath),
		GetServerArguments: func(server *localcluster.Node) []string {
			if server.Name() == "server-00" && expiring == nil {
				expiring = server
				return listArguments(expiringPath)
			}
			return listArguments(validPath)
		},
	})
	cluster.UploadPhotos(50)
	cluster.SealAll()

	cluster.WaitUntil(func() error {
		status := getStatus(cluster)
		server := status.Servers[slices.IndexFunc(status.Servers, func(server protocol.ServerStatus) bool { return server.Address == expiring.Address })]
		if server.Fault != protocol.FaultUnreachable || server.ShardCount > 0 || status.Health != protocol.Healthy {
			return fmt.Errorf("the cluster is %s, and the server has the status %+v", status.Health, server)
		}
		return nil
	})
	output, err := cluster.TryCommand("status")
	require.ErrorContains(t, err, "exit status 3")
	assert.Contains(t, output, "certificate has expired")
	_, metrics, err := cluster.SendRequest(cluster.Masters()[0], http.MethodGet, "/metrics", nil)
	require.NoError(t, err)
	assert.Contains(t, string(metrics), "bellstore_master_unusable_servers 1\n")
	cluster.VerifyPhotos(cluster.ListServersExcept(expiring)...)

	cluster.RestartNodes(expiring)
	verifyFullService(cluster)
}
