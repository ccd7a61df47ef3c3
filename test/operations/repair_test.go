package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestShardsOfAFailedDiskAreRebuiltOnOtherServersAtALoweredJobShare(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{ServerCount: 18, RackCount: 18, MasterCount: 1})
	for range 2 {
		cluster.UploadPhotos(60)
		cluster.SealAll()
	}
	for _, argument := range []string{"0", "401", "fast"} {
		_, err := cluster.TryCommand("job-share", argument)
		require.ErrorContains(t, err, "25 to 400")
	}
	cluster.RunCommand("job-share", "50")
	require.Contains(t, cluster.RunCommand("status"), "with a job share of 50%")

	victim := cluster.ListMembers(cluster.ListPhotos()[0])[0]
	lostPaths, err := filepath.Glob(filepath.Join(victim.Directory, "shards", "*.shard"))
	require.NoError(t, err)
	cluster.KillNodes(victim)
	for _, path := range lostPaths {
		require.NoError(t, os.Remove(path))
	}
	cluster.RestartNodes(victim)
	cluster.WaitForNodes(victim)
	cluster.WaitUntil(func() error { _, err := cluster.TryCommand("status"); return err })
	require.Contains(t, cluster.RunCommand("status", "--json", "--limit", "100"), "has lost the shard", "no slot has left the server")
	cluster.VerifyPhotos(cluster.Servers()...)
}
