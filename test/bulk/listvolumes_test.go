package bulk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

var smallestCluster = localcluster.Config{MasterCount: 1, ServerCount: clustermap.ShardCount}

func addServers(cluster *harness.Cluster, count int) []*localcluster.Node {
	added := make([]*localcluster.Node, count)
	var starts errgroup.Group
	for index := range added {
		starts.Go(func() (err error) {
			added[index], err = cluster.AddServer(cluster.T.Context(), "")
			return err
		})
	}
	require.NoError(cluster.T, starts.Wait())
	return added
}

// waitForVolumeList waits until one of nodes gives an answer to protocol.ListVolumes that isExpected accepts.
func waitForVolumeList(cluster *harness.Cluster, isExpected func(*protocol.ListVolumesResponse) bool, nodes ...*localcluster.Node) (answering *localcluster.Node) {
	cluster.T.Helper()
	connections := transport.NewClient(transport.ClientConfig{})
	defer connections.Close()
	cluster.WaitUntil(func() error {
		for _, answering = range nodes {
			response, err := protocol.ListVolumes.Call(cluster.T.Context(), connections, transport.Peer{Address: answering.Address}, &protocol.Empty{})
			if err == nil && isExpected(response) {
				return nil
			}
		}
		return errors.New("no node has the expected list of volumes")
	})
	return answering
}

func isConfirmed(response *protocol.ListVolumesResponse) bool { return response.IsComplete }

func TestListOfAUsedClientReportsARefusedToken(t *testing.T) {
	t.Parallel()
	config := smallestCluster
	config.KeyFile = filepath.Join(t.TempDir(), "cluster.key")
	require.NoError(t, exec.Command(harness.Binary, "keygen", config.KeyFile).Run())
	cluster := harness.Start(t, config)
	token, err := cluster.IssueToken(t.Context(), "read")
	require.NoError(t, err)
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Token: token})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Get(t.Context(), cluster.UploadPhotos(1)[0].ID)
	require.NoError(t, err)
	_, err = store.ListVolumes(t.Context())
	require.ErrorIs(t, err, client.ErrUnauthorized)
}

func TestLeaderConfirmsNoVolumesOnceItsServersStopReporting(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, smallestCluster)
	waitForVolumeList(cluster, isConfirmed, cluster.Masters()...)
	cluster.KillNodes(cluster.Servers()...)
	waitForVolumeList(cluster, func(response *protocol.ListVolumesResponse) bool { return !response.IsComplete }, cluster.Masters()...)
}

// startDisjointGroups returns two groups of servers without a common volume. The first is stopped, and has not heard of the second.
func startDisjointGroups(t *testing.T, masterCount int) (cluster *harness.Cluster, first, second []*localcluster.Node, secondVolume string) {
	return startWithDisjointGroup(t, localcluster.Config{MasterCount: masterCount, ServerCount: clustermap.ShardCount})
}

// startWithDisjointGroup is startDisjointGroups with the first group of config.
func startWithDisjointGroup(t *testing.T, config localcluster.Config) (cluster *harness.Cluster, first, second []*localcluster.Node, secondVolume string) {
	t.Parallel()
	cluster = harness.Start(t, config)
	first = cluster.Servers()
	cluster.KillNodes(first...)
	cluster.WaitUntil(func() error {
		var status protocol.ClusterStatus
		output, _ := cluster.TryCommand("status", "--json")
		if json.Unmarshal([]byte(output), &status) != nil || slices.ContainsFunc(status.Servers, func(server protocol.ServerStatus) bool { return server.IsLive }) {
			return fmt.Errorf("expected a status without a live server: %s", output)
		}
		return nil
	})
	second = addServers(cluster, clustermap.ShardCount)
	return cluster, first, second, uploadToAnyVolume(cluster)
}

func uploadToAnyVolume(cluster *harness.Cluster) (volume string) {
	cluster.WaitUntil(func() error {
		ctx, cancel := context.WithTimeout(cluster.T.Context(), time.Second)
		defer cancel()
		id, err := cluster.Client.Put(ctx, []byte("content"), "image/jpeg")
		volume = decodeID(&harness.Photo{ID: id}).Volume.String()
		return err
	})
	return volume
}

func TestListAfterALossOfTheMastersLogOmitsNoVolumeOfAbsentServers(t *testing.T) {
	cluster, first, second, _ := startDisjointGroups(t, 1)
	// Without a master, the groups learn of each other and exchange no shard.
	master := cluster.Masters()[0]
	cluster.KillNodes(master)
	cluster.RestartNodes(first...)
	waitForVolumeList(cluster, func(response *protocol.ListVolumesResponse) bool {
		return len(response.Servers) == len(cluster.Servers())
	}, first...)
	cluster.KillNodes(second...)
	// Another server on an address proves nothing about the disks that were there.
	for index, server := range first[:5] {
		require.NoError(t, cluster.RestartAt(server, second[index].Address))
	}
	require.NoError(t, os.RemoveAll(master.Directory))
	cluster.RecoverMasters("--force")
	_, err := cluster.TryCommand("list")
	require.ErrorContains(t, err, "14 servers have been absent")
}

// startWithTenDrainedServers returns a cluster whose masters and drained servers are stopped.
func startWithTenDrainedServers(t *testing.T) *harness.Cluster {
	t.Parallel()
	cluster := harness.Start(t, smallestCluster)
	drained := addServers(cluster, clustermap.QuorumSize)
	for _, server := range drained {
		cluster.RunCommand("drain", server.ID, "--wait")
	}
	connections := transport.NewClient(transport.ClientConfig{})
	defer connections.Close()
	cluster.WaitUntil(func() error {
		response, err := protocol.Lookup.Call(t.Context(), connections, transport.Peer{Address: cluster.Servers()[0].Address}, &protocol.LookupRequest{RemovedServers: true})
		if err == nil && len(response.RemovedServers) != len(drained) {
			return fmt.Errorf("a server knows %d removals, expected %d", len(response.RemovedServers), len(drained))
		}
		return err
	})
	cluster.KillNodes(append(drained, cluster.Masters()...)...)
	return cluster
}

func TestListAfterARecoveryNeedsAConfirmationAndNoRepeatedDrain(t *testing.T) {
	cluster := startWithTenDrainedServers(t)
	photos := cluster.UploadPhotos(10)
	require.NoError(t, os.RemoveAll(cluster.Masters()[0].Directory))
	// The answering servers are a majority only of those that are not removed.
	stopped := cluster.Servers()[1:3]
	cluster.KillNodes(stopped...)
	require.NoError(t, cluster.DeclareRecovery(cluster.Masters()[0]))
	cluster.RestartNodes(slices.Concat(cluster.Masters(), stopped)...)
	output, err := cluster.TryCommand("list")
	require.ErrorContains(t, err, "run 'bellstore confirm-servers'")
	require.Equal(t, buildListing(photos), parseTable(t, output))
	output, err = cluster.TryCommand("status")
	require.ErrorContains(t, err, "exit status 3")
	require.Contains(t, output, "run 'bellstore confirm-servers'")

	cluster.RunCommand("confirm-servers")
	requireListing(cluster, photos)
	output, _ = cluster.TryCommand("status")
	require.Contains(t, output, "14 of 14 live")
	require.NotContains(t, output, "confirm-servers")
}

func TestNextLeaderConfirmsTheVolumesWhileAMinorityOfServersIsDown(t *testing.T) {
	cluster, first, second, secondVolume := startDisjointGroups(t, 3)
	cluster.RestartNodes(first...)
	cluster.KillNodes(append(second[:clustermap.QuorumSize], waitForVolumeList(cluster, isConfirmed, cluster.Masters()...))...)
	waitForVolumeList(cluster, isConfirmed, cluster.Masters()...)
	volumes, err := cluster.Client.ListVolumes(t.Context())
	require.NoError(t, err)
	require.Contains(t, volumes, secondVolume)
}

func TestListWithoutAMasterOmitsNoVolumeOfUnknownServers(t *testing.T) {
	cluster, first, second, secondVolume := startDisjointGroups(t, 1)
	cluster.KillNodes(append(second, cluster.Masters()...)...)
	cluster.RestartNodes(first...)
	volumes, err := cluster.NewClient(cluster.Endpoints()...).ListVolumes(t.Context())
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotEmpty(t, volumes)
	require.NotContains(t, volumes, secondVolume, "the first group has heard of the second")
}

func TestListAfterTenDrainsPrintsEveryPhotoWithoutAMasterAndSucceedsWithOne(t *testing.T) {
	cluster := startWithTenDrainedServers(t)
	photos, path := cluster.UploadPhotos(10), filepath.Join(t.TempDir(), "live.tsv")
	var listings sync.WaitGroup
	listings.Go(func() {
		_, err := cluster.TryCommand("list", "--output", path)
		assert.Error(t, err)
		assert.NoFileExists(t, path)
	})
	listings.Go(func() {
		var errs []error
		for _, err := range cluster.Client.List(t.Context()) {
			errs = append(errs, err)
		}
		if assert.Len(t, errs, 1+len(photos)) {
			assert.ErrorIs(t, errs[0], client.ErrUnavailable)
			assert.NoError(t, errors.Join(errs[1:]...))
		}
	})
	defer listings.Wait()
	requireUnconfirmedListing(cluster, photos)
	listings.Wait()
	cluster.RestartNodes(cluster.Masters()...)
	cluster.RunCommand("list", "--output", path)
	require.Equal(t, buildListing(photos), parseTable(t, readFile(t, path)))
}
