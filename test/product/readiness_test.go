package product_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestServerIsNotReadyUntilItReachesAnotherNode(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1, ServerCount: clustermap.ShardCount})
	cluster.UploadPhotos(1)
	servers := cluster.Servers()
	cluster.KillNodes(cluster.Masters()...)
	cluster.KillNodes(servers...)
	cluster.Apply(cluster.Restart, servers[0])
	waitForStatus(t, cluster, servers[0], "/healthz")
	// The catch-up times out after 5 s.
	for deadline := time.Now().Add(6 * time.Second); time.Now().Before(deadline); time.Sleep(pollInterval) {
		status, _, _ := cluster.SendRequest(servers[0], http.MethodGet, "/readyz", nil)
		require.NotEqual(t, http.StatusOK, status)
	}
	cluster.RestartNodes(servers[1:]...)
	cluster.WaitForNodes(servers[0])
}
