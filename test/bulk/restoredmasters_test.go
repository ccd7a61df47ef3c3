package bulk

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestListAfterARestoreOfTheMastersOmitsNoVolumeOfReplacedServers(t *testing.T) {
	// The first group has most of the holders, without which the leader neither creates nor confirms volumes.
	cluster, first, second, volume := startWithDisjointGroup(t, localcluster.Config{MasterCount: 1, ServerCount: clustermap.ShardCount + 2})
	master, backup := cluster.Masters()[0], t.TempDir()
	cluster.Apply(cluster.Pause, master)
	require.NoError(t, os.CopyFS(backup, os.DirFS(master.Directory)))
	cluster.Apply(cluster.Resume, master)
	status, _ := cluster.TryCommand("status", "--json")
	for ; strings.Contains(status, volume); volume = uploadToAnyVolume(cluster) {
		cluster.RunCommand("seal", volume, "--wait")
	}

	cluster.KillNodes(append(second, master)...)
	require.NoError(t, os.RemoveAll(master.Directory))
	require.NoError(t, os.CopyFS(master.Directory, os.DirFS(backup)))
	replaced := second[:clustermap.ParityShardCount+1]
	for _, server := range replaced {
		require.NoError(t, os.RemoveAll(server.Directory))
	}
	cluster.RestartNodes(append(append(first, replaced...), master)...)
	requireUnconfirmed := func() {
		waitForVolumeList(cluster, func(response *protocol.ListVolumesResponse) bool {
			require.False(t, response.IsComplete, "the leader confirms %v, without volume %s", response.Volumes, volume)
			return strings.HasPrefix(response.IncompleteReason, "14 servers have been absent")
		}, master)
	}
	requireUnconfirmed()
	// This leader finds the replacements in its log.
	cluster.RestartNodes(master)
	requireUnconfirmed()
}
