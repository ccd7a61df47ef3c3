package harness

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

// GenerateKeyFile returns the path of a new cluster key.
func GenerateKeyFile(t testing.TB) string {
	path := filepath.Join(t.TempDir(), "cluster.key")
	require.NoError(t, auth.GenerateKeyFile(path))
	return path
}

// ReplacePeerSite starts an empty cluster with config, and restarts the nodes of both with the other as their peer site.
func ReplacePeerSite(survivor *Cluster, config localcluster.Config) *Cluster {
	t := survivor.T
	t.Helper()
	config.KeyFile = GenerateKeyFile(t)
	replacement := Start(t, config)
	for site, peer := range map[*Cluster]*Cluster{survivor: replacement, replacement: survivor} {
		require.NoError(t, site.SetPeerSite(t.Context(), peer.Cluster))
		nodes := append(site.Masters(), site.Servers()...)
		site.KillNodes(nodes...)
		site.RestartNodes(nodes...)
		// Only a leader that knows every volume can list them, and attach.
		_, err := site.Client.ListVolumes(t.Context())
		require.NoError(t, err)
	}
	return replacement
}
