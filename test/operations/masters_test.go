package operations

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func wipeNodes(cluster *harness.Cluster, nodes ...*localcluster.Node) {
	cluster.KillNodes(nodes...)
	cluster.Apply(func(node *localcluster.Node) error { return os.RemoveAll(node.Directory) }, nodes...)
}

func findLeader(cluster *harness.Cluster) *localcluster.Node {
	address, masters := getStatus(cluster).Leader, cluster.Masters()
	return masters[slices.IndexFunc(masters, func(node *localcluster.Node) bool { return node.Address == address })]
}

// moveOwnShard moves the shard of photo to a server that is not a member, and returns that server.
func moveOwnShard(cluster *harness.Cluster, photo *harness.Photo) *localcluster.Node {
	target := cluster.ListServersExcept(cluster.ListMembers(photo)...)[0]
	cluster.MoveShard(photo, cluster.Locate(photo).ShardIndex, target)
	return target
}

func TestMastersReturnWithOldAndEmptyDisks(t *testing.T) {
	cluster, photos := startFilledCluster(t, localcluster.Config{})
	masters := cluster.Masters()
	cluster.Apply(cluster.Kill, masters[0])
	restoreDisk := cluster.SnapshotDisk(masters[0])
	cluster.RestartNodes(masters[0])
	moveOwnShard(cluster, photos[0])
	events := getStatus(cluster).Events

	restoreDisk()
	cluster.RestartNodes(masters[0])
	wipeNodes(cluster, masters[1])
	cluster.RestartNodes(masters[1])
	cluster.Apply(cluster.Kill, masters[2])

	// Servers hold no events, so these can only come from the masters' catch-up.
	assert.Subset(t, getStatus(cluster).Events, events)
	verifyFullService(cluster)
}

func TestAllMastersAreRestoredFromOldSnapshots(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{})
	cluster.KillNodes(cluster.Masters()...)
	var restoreFunctions []func()
	for _, master := range cluster.Masters() {
		restoreFunctions = append(restoreFunctions, cluster.SnapshotDisk(master))
	}
	cluster.RestartNodes(cluster.Masters()...)
	var photos []*harness.Photo
	for range 2 { // The snapshots know the first volumes as writable, and lack the second ones.
		photos = cluster.UploadPhotos(40)
		cluster.SealAll()
	}
	target := moveOwnShard(cluster, photos[0])
	cluster.DeletePhotos(photos[30:]...)
	sealedCount := getStatus(cluster).VolumeCounts.Sealed

	for _, restoreDisk := range restoreFunctions {
		restoreDisk()
	}
	cluster.RestartNodes(cluster.Masters()...)

	assert.Equal(t, sealedCount, getStatus(cluster).VolumeCounts.Sealed)
	assert.Equal(t, target, cluster.ListMembers(photos[0])[0])
	moveOwnShard(cluster, photos[0])
	verifyFullService(cluster)
}

func TestLeaderIsReplacedOnANewAddress(t *testing.T) {
	cluster, _ := startFilledCluster(t, localcluster.Config{})
	replaced := findLeader(cluster)
	wipeNodes(cluster, replaced)
	address, err := cluster.AllocateAddress()
	require.NoError(t, err)
	require.NoError(t, cluster.RestartAt(replaced, address))
	cluster.WaitForNodes(replaced)
	assert.ElementsMatch(t, cluster.Endpoints()[:3], getStatus(cluster).Masters)

	// A quorum now needs the vote of the replacement.
	others := slices.DeleteFunc(cluster.Masters(), func(node *localcluster.Node) bool { return node == replaced })
	cluster.Apply(cluster.Kill, others[0])
	verifyFullService(cluster)
}

func TestTwoMastersAreLostWithTheirAddresses(t *testing.T) {
	cluster, photos := startFilledCluster(t, localcluster.Config{})
	sealedCount, masters := getStatus(cluster).VolumeCounts.Sealed, cluster.Masters()
	runUnderLoad(cluster, func() {
		wipeNodes(cluster, masters...)
		for _, lost := range masters[1:] {
			address, err := cluster.AllocateAddress()
			require.NoError(t, err)
			lost.Address = address
		}
		cluster.RecoverMasters()
		assert.Equal(t, sealedCount, getStatus(cluster).VolumeCounts.Sealed)
		moveOwnShard(cluster, photos[0])
	})

	// The servers were started with the address of this master only.
	cluster.Apply(cluster.Kill, masters[0])
	verifyFullService(cluster)
}

func TestAllMastersAreRebuiltFromTheServers(t *testing.T) {
	cluster, photos := startFilledCluster(t, localcluster.Config{})
	sealedCount := getStatus(cluster).VolumeCounts.Sealed
	runUnderLoad(cluster, func() {
		wipeNodes(cluster, cluster.Masters()...)
		cluster.RecoverMasters()
		assert.Equal(t, sealedCount, getStatus(cluster).VolumeCounts.Sealed)
		moveOwnShard(cluster, photos[0])
	})
	verifyFullService(cluster)
}

func TestNewServerReportsFirstToRebuiltMasters(t *testing.T) {
	cluster, _ := startFilledCluster(t, localcluster.Config{MasterCount: 1})
	oldServers := cluster.Servers()
	cluster.KillNodes(oldServers...)
	wipeNodes(cluster, cluster.Masters()...)
	require.ErrorContains(t, cluster.DeclareRecovery(cluster.Masters()[0]), "0 of 0 known servers")
	cluster.RecoverMasters("--force")
	added, err := cluster.AddServer(t.Context(), "another-rack")
	require.NoError(t, err)

	cluster.RestartNodes(oldServers...)
	photo := cluster.ListPhotos()[0]
	waitForSuccess(cluster, "move", cluster.Locate(photo).Volume, "0", "--to", added.ID, "--wait")
	verifyFullService(cluster)
	assert.Len(t, getStatus(cluster).Servers, len(oldServers)+1)
}
