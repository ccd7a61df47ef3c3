package operations

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func newClusterClient(t testing.TB, id clustermap.ClusterID) *transport.Client {
	client := transport.NewClient(transport.ClientConfig{GetCluster: func() clustermap.ClusterID { return id }})
	t.Cleanup(client.Close)
	return client
}

func waitForMasterState(cluster *harness.Cluster, master *localcluster.Node) (state *protocol.MasterState) {
	client := newClusterClient(cluster.T, 0)
	cluster.WaitUntil(func() (err error) {
		state, err = protocol.GetMasterState.Call(cluster.T.Context(), client, transport.Peer{Address: master.Address}, &protocol.Empty{})
		return err
	})
	return state
}

func TestRestartedMasterAcceptsRaftStreamsOnlyFromItsCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{})
	master := findLeader(cluster)
	ownID := waitForMasterState(cluster, master).Cluster
	require.NotZero(t, ownID)
	cluster.KillNodes(cluster.Masters()...)
	cluster.Apply(cluster.Restart, master)
	require.Equal(t, ownID, waitForMasterState(cluster, master).Cluster)
	for _, id := range []clustermap.ClusterID{ownID, ownID + 1, 0} {
		stream, err := newClusterClient(t, id).DialStream(t.Context(), master.Address)
		if id == ownID {
			require.NoError(t, err)
			require.NoError(t, stream.Close())
		} else {
			require.ErrorContains(t, err, "expected "+ownID.String())
		}
	}
}

func TestNewSingleMasterOnAReusedAddressIsNeitherFollowedNorAbsorbed(t *testing.T) {
	cluster, _ := startFilledCluster(t, localcluster.Config{})
	events, masters, directory := getStatus(cluster).Events, cluster.Masters(), t.TempDir()
	foreignID := strings.TrimSpace(cluster.RunCommand("master", "init", "--dir", filepath.Join(directory, "master")))
	cluster.KillNodes(append(cluster.Servers(), masters...)...)
	foreignMaster, err := localcluster.StartProcess([]string{harness.Binary, "master", "--dir", filepath.Join(directory, "master"), "--listen", masters[0].Address},
		nil, filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer func() { assert.NoError(t, foreignMaster.Kill()) }()
	require.Eventually(t, func() bool { return waitForMasterState(cluster, masters[0]).IsCaughtUp }, harness.Timeout, 10*time.Millisecond)
	cluster.RestartNodes(masters[1:]...)

	state := waitForMasterState(cluster, masters[0])
	assert.Equal(t, []string{masters[0].Address}, state.Masters)
	assert.Equal(t, foreignID, state.Cluster.String())
	leader := leaderclient.New(newClusterClient(t, 0), []string{masters[1].Address, masters[2].Address})
	status, err := leaderclient.Call(t.Context(), leader, protocol.GetStatus, &protocol.StatusRequest{MaxEventCount: 1000})
	require.NoError(t, err)
	assert.Greater(t, len(status.Events), len(events))
	assert.Len(t, status.MasterStatuses, len(masters))
	for _, master := range status.MasterStatuses {
		assert.Equal(t, master.Address == masters[0].Address, master.Role == protocol.RoleDown, "%+v", master)
	}
}

func TestResumedMasterConfirmsNoListingAfterARecovery(t *testing.T) {
	cluster, _ := harness.StartSealed(t, localcluster.Config{MasterCount: 1}, 1)
	paused, directory := cluster.Masters()[0], t.TempDir()
	client := newClusterClient(t, 0)
	listVolumes := func() (*protocol.ListVolumesResponse, error) {
		return protocol.ListVolumes.Call(t.Context(), client, transport.Peer{Address: paused.Address}, &protocol.Empty{})
	}
	response, err := listVolumes()
	require.NoError(t, err)
	require.True(t, response.IsComplete, response.IncompleteReason)
	cluster.Apply(cluster.Pause, paused)

	address, err := cluster.AllocateAddress()
	require.NoError(t, err)
	recovered := &localcluster.Node{Address: address, Directory: filepath.Join(directory, "master")}
	require.NoError(t, cluster.DeclareRecovery(recovered))
	process, err := localcluster.StartProcess([]string{harness.Binary, "master", "--dir", recovered.Directory, "--listen", address}, nil, filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer func() { assert.NoError(t, process.Kill()) }()
	cluster.WaitUntil(func() error {
		_, err := cluster.TryCommand("seal", "--all", "--wait", "--endpoints", address)
		return err
	})

	// The request waits in the socket, so the master handles it before it has heard from a server.
	time.AfterFunc(100*time.Millisecond, func() { assert.NoError(t, cluster.Resume(paused)) })
	response, err = listVolumes()
	require.NoError(t, err)
	require.False(t, response.IsComplete)
}
