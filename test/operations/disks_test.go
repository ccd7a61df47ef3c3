package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func listDisks(cluster *harness.Cluster, server *localcluster.Node) []protocol.DiskStatus {
	var listing struct{ Disks []protocol.DiskStatus }
	require.NoError(cluster.T, json.Unmarshal([]byte(cluster.RunCommand("disk", "list", server.Address, "--json")), &listing))
	return listing.Disks
}

func listDiskStates(cluster *harness.Cluster, server *localcluster.Node) (states []protocol.DiskState) {
	for _, disk := range listDisks(cluster, server) {
		states = append(states, disk.State)
	}
	return states
}

func waitForDiskStates(cluster *harness.Cluster, server *localcluster.Node, expected ...protocol.DiskState) {
	cluster.WaitUntil(func() error {
		if states := listDiskStates(cluster, server); !slices.Equal(states, expected) {
			return fmt.Errorf("disks are %v, expected %v", states, expected)
		}
		return nil
	})
}

func listFiles(directory, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, pattern)) // The pattern is valid.
	return paths
}

func countFiles(directory, pattern string) int { return len(listFiles(directory, pattern)) }

func waitForHealthyStatus(cluster *harness.Cluster) {
	cluster.WaitUntil(func() error {
		_, err := cluster.TryCommand("status")
		return err
	})
}

func TestDisksAreAddedDrainedAndReplacedWithoutARestart(t *testing.T) {
	cluster, _ := startFilledCluster(t, localcluster.Config{ServerCount: 14, MasterCount: 1})
	cluster.UploadPhotos(20)
	server, added := cluster.Servers()[0], t.TempDir()
	shardCount := countFiles(server.Directory, "shards/*.shard")
	require.GreaterOrEqual(t, shardCount, 2)
	_, err := cluster.TryCommand("disk", "drain", server.ID, server.Directory)
	require.ErrorContains(t, err, "no other data directory")

	cluster.RunCommand("disk", "add", server.ID, added, "--wait")
	require.Positive(t, countFiles(added, "shards/*.shard"), "the new disk is not filled")
	require.Contains(t, cluster.RunCommand("disk", "drain", server.Address, server.Directory, "--wait"), "is drained")
	require.GreaterOrEqual(t, countFiles(added, "shards/*.shard"), shardCount)
	require.NoError(t, os.RemoveAll(server.Directory))
	_, metrics, err := cluster.SendRequest(server, "GET", "/metrics", nil)
	require.NoError(t, err)
	require.Contains(t, string(metrics), fmt.Sprintf(`bellstore_disk_state{path=%q,role="data",state="drained"} 1`, server.Directory))

	cluster.KillNodes(server)
	cluster.RestartNodes(server)
	require.Equal(t, []protocol.DiskState{protocol.DiskDrained, protocol.DiskActive}, listDiskStates(cluster, server))
	require.NoDirExists(t, server.Directory)
	waitForHealthyStatus(cluster)

	require.NoError(t, os.Mkdir(server.Directory, 0o700))
	waitForDiskStates(cluster, server, protocol.DiskActive, protocol.DiskActive)
	require.NoError(t, os.Rename(added, added+"-failed"))
	waitForDiskStates(cluster, server, protocol.DiskActive, protocol.DiskFailed)
	require.NoError(t, os.Mkdir(added, 0o700))
	waitForDiskStates(cluster, server, protocol.DiskActive, protocol.DiskActive)
	waitForHealthyStatus(cluster)
	require.Equal(t, server.ID, getStatus(cluster).Servers[slices.IndexFunc(getStatus(cluster).Servers, func(listed protocol.ServerStatus) bool {
		return listed.Address == server.Address
	})].ID.String())
	cluster.VerifyPhotos(server)
}

func TestLogDirectoryIsAdoptedAndItsLossCostsNoUploadOrDelete(t *testing.T) {
	logRoot := filepath.Join(t.TempDir(), "nvme")
	getLogDirectory := func(server *localcluster.Node) string { return filepath.Join(logRoot, server.Name()) }
	cluster, _ := startFilledCluster(t, localcluster.Config{ServerCount: 14, MasterCount: 1, GetServerArguments: func(server *localcluster.Node) []string {
		if _, err := os.Stat(logRoot); err != nil {
			return nil
		}
		return []string{"--log-dir", getLogDirectory(server)}
	}})
	cluster.UploadPhotos(20)
	waitForAdoption := func() {
		cluster.WaitUntil(func() error {
			for _, server := range cluster.Servers() {
				if paths := append(listFiles(server.Directory, "journals/*.journal"), listFiles(server.Directory, "replicas/*.log")...); len(paths) > 0 {
					return fmt.Errorf("a data directory has %v, with the status %+v", paths, getStatus(cluster).Volumes)
				}
			}
			return nil
		})
	}
	require.NoError(t, os.Mkdir(logRoot, 0o700))
	cluster.KillNodes(cluster.Servers()...)
	cluster.RestartNodes(cluster.Servers()...)
	waitForAdoption()
	photos := cluster.UploadPhotos(20)
	cluster.DeletePhotos(photos[10:]...)
	require.Zero(t, countFiles(logRoot, "*/shards/*.shard"))

	// Two replicas lose their logs and all journals.
	var victims []*localcluster.Node
	for _, server := range cluster.Servers() {
		if slices.Contains(cluster.Locate(photos[0]).Replicas[:2], server.Address) {
			victims = append(victims, server)
		}
	}
	cluster.KillNodes(victims...)
	for _, victim := range victims {
		require.NoError(t, os.RemoveAll(getLogDirectory(victim)))
	}
	cluster.RestartNodes(victims...)
	cluster.VerifyPhotos(victims...)
	waitForHealthyStatus(cluster)
	waitForAdoption()
}
