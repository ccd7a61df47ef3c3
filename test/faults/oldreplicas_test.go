package faults

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

func TestReplicasOnDisksOlderThanTheVolumeCompleteItsIndex(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	v := c.fillVolume()
	rolledBack := v.listReplicas()[:2]
	c.DeletePhotos(v.photos[0]) // It ends after the upload mark is stored.
	var paths []string
	for _, replica := range rolledBack {
		paths = slices.Concat(paths, v.listFiles(replica, datadir.Replicas), v.listFiles(replica, datadir.Journals))
		for _, directory := range listDirectoryArguments(replica) {
			paths = append(paths, filepath.Join(directory, "expected")) // An older disk does not expect the files.
		}
	}
	c.KillNodes(c.Servers()...)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	c.RestartNodes(excludeNodes(c.Servers(), rolledBack...)...)
	waitForSeal := c.startCommand(v.buildCommand("seal")...)
	c.waitForCondition("both replicas have lost their slots", func() bool {
		placement := v.getPlacement()
		return !slices.ContainsFunc(placement.Replicas[:len(rolledBack)], placement.HasMember)
	})
	c.RestartNodes(rolledBack...)
	waitForSeal()
	require.Zero(t, c.getStatus().VolumeCounts.Incomplete)
	c.verifyRecovery()
}
