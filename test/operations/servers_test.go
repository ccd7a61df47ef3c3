package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	for _, masterCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("%d masters", masterCount), func(t *testing.T) {
			cluster, _ := startFilledCluster(t, localcluster.Config{MasterCount: masterCount})
			runUnderLoad(cluster, func() {
				for _, node := range append(cluster.Masters(), cluster.Servers()...) {
					if node.Role == localcluster.RoleServer {
						waitForSuccess(cluster, "check-stop", node.Address)
					}
					cluster.Apply(cluster.Terminate, node)
					cluster.RestartNodes(node)
				}
			})
			verifyFullService(cluster)
		})
	}
}

func TestShardsFoundOnOtherServersAreAdopted(t *testing.T) {
	cluster, photos := startFilledCluster(t, localcluster.Config{MasterCount: 1})
	volume, members := cluster.Locate(photos[0]).Volume, cluster.ListMembers(photos[0])
	holder := cluster.ListServersExcept(members...)[0]
	// With 5 shards missing, only an adoption can restore the volume.
	stopped := append(members[:5:5], holder)
	cluster.KillNodes(stopped...)
	paths := listVolumeFiles(t, volume, members[:5]...)
	require.Len(t, paths, 5)
	for _, path := range paths {
		require.NoError(t, os.Rename(path, filepath.Join(holder.Directory, "shards", filepath.Base(path))))
	}
	cluster.RestartNodes(stopped...)

	cluster.WaitUntil(func() error {
		if remaining := listVolumeFiles(t, volume, holder); len(remaining) > 1 {
			return fmt.Errorf("%s still has %d shards", holder.Name(), len(remaining))
		}
		return nil
	})
	verifyFullService(cluster)
}

func TestDrainIsCanceled(t *testing.T) {
	cluster, photos := startFilledCluster(t, localcluster.Config{MasterCount: 1, ServerCount: 20})
	members := cluster.ListMembers(photos[0])
	drained := members[0]
	// The drain cannot finish while one of its volumes has no quorum.
	cluster.KillNodes(members[1:6]...)
	isDraining := func(server protocol.ServerStatus) bool { return server.IsDraining }
	result := make(chan error, 1)
	go func() {
		_, err := cluster.TryCommand("drain", drained.Address, "--wait")
		result <- err
	}()
	cluster.WaitUntil(func() error {
		if !slices.ContainsFunc(getStatus(cluster).Servers, isDraining) {
			return fmt.Errorf("%s is not draining", drained.Name())
		}
		return nil
	})
	cluster.RunCommand("drain", drained.Address, "--cancel")
	require.ErrorContains(t, <-result, "canceled by an operator")
	assert.False(t, slices.ContainsFunc(getStatus(cluster).Servers, isDraining))

	cluster.RestartNodes(members[1:6]...)
	waitForSuccess(cluster, "status")
	cluster.RunCommand("drain", drained.Address, "--wait")
	assert.Empty(t, listVolumeFiles(t, "", drained))
	cluster.RunCommand("drain", drained.Address, "--cancel")
	cluster.RunCommand("move", cluster.Locate(photos[0]).Volume, "0", "--to", drained.Address, "--wait")
	assert.NotEqual(t, drained.ID, cluster.Locate(photos[0]).Members[0].Server, "a removed ID has a slot")
	verifyFullService(cluster)
}

func TestSealAllSkipsOnlyEmptyVolumes(t *testing.T) {
	cluster, _ := startFilledCluster(t, localcluster.Config{MasterCount: 1})
	sealedCount := getStatus(cluster).VolumeCounts.Sealed
	// The leader has no report of this upload yet.
	photo := cluster.UploadPhotos(1)[0]
	cluster.SealAll()
	assert.Equal(t, "sealed", cluster.Locate(photo).State)
	status := getStatus(cluster)
	assert.Equal(t, sealedCount+1, status.VolumeCounts.Sealed)

	index := slices.IndexFunc(status.Volumes, func(volume protocol.VolumeStatus) bool { return volume.State == clustermap.Writable })
	cluster.RunCommand("seal", status.Volumes[index].Volume.String(), "--wait")
	assert.Equal(t, sealedCount+2, getStatus(cluster).VolumeCounts.Sealed)
}

// A delete reaches one of two processes with the same ID, which uses up the margin of the read quorum.
func TestCopyOfARunningServerDoesNotStart(t *testing.T) {
	cluster, _ := startFilledCluster(t, localcluster.Config{MasterCount: 1})
	original, directory := cluster.Servers()[0], t.TempDir()
	cluster.Apply(cluster.Kill, original)
	require.NoError(t, os.CopyFS(directory, os.DirFS(original.Directory)))
	cluster.RestartNodes(original)
	address, err := cluster.AllocateAddress()
	require.NoError(t, err)

	// A service manager repeats the start.
	for range 2 {
		_, err = cluster.TryCommand("server", "--dir", directory, "--listen", address, "--masters", cluster.Masters()[0].Address)
		require.ErrorContains(t, err, "is already running on "+original.Address)
	}
	verifyFullService(cluster)
}
