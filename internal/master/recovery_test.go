package master

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const oldCluster = clustermap.ClusterID(7)

// restartDetector is a log destination.
type restartDetector struct{ hasRestarted atomic.Bool }

func (d *restartDetector) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "restarting the master") {
		d.hasRestarted.Store(true)
	}
	return len(line), nil
}

// provisionalMaster is a leader that has chosen a cluster ID for one empty server.
type provisionalMaster struct {
	restartDetector
	t                      *testing.T
	ctx                    context.Context
	client                 *transport.Client
	peer                   transport.Peer
	cluster                clustermap.ClusterID
	emptyServer, oldServer clustermap.Server
}

func startProvisionalMaster(t *testing.T) *provisionalMaster {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	config := newTestConfig(t)
	m := &provisionalMaster{
		t: t, ctx: ctx, client: transport.NewClient(transport.ClientConfig{}), peer: transport.Peer{Address: config.Listen},
		emptyServer: clustermap.Server{ID: 1, Address: newTestConfig(t).Listen}, oldServer: clustermap.Server{ID: 2, Address: newTestConfig(t).Listen},
	}
	t.Cleanup(m.client.Close)
	config.Logger = slog.New(slog.NewTextHandler(&m.restartDetector, nil))
	startMaster(t, config)
	for m.cluster == 0 {
		request := &protocol.HeartbeatRequest{Server: m.emptyServer, BootID: 1, Sequence: 1}
		response, err := leaderclient.Call(ctx, leaderclient.New(m.client, []string{config.Listen}), protocol.Heartbeat, request)
		require.NoError(t, err)
		m.cluster = response.Cluster
	}
	return m
}

// sendOldHeartbeat starts the wait of a recovery.
func (m *provisionalMaster) sendOldHeartbeat() error {
	_, err := protocol.Heartbeat.Call(m.ctx, m.client, m.peer, &protocol.HeartbeatRequest{Server: m.oldServer, Cluster: oldCluster, Incarnation: 1, BootID: 1})
	return err
}

func (m *provisionalMaster) lookUp(request protocol.LookupRequest) *protocol.LookupResponse {
	response, err := protocol.Lookup.Call(m.ctx, m.client, m.peer, &request)
	require.NoError(m.t, err)
	return response
}

func TestPendingRecoveryHidesTheProvisionalCluster(t *testing.T) {
	t.Parallel()
	m := startProvisionalMaster(t)
	isMapComplete := func() bool {
		return m.lookUp(protocol.LookupRequest{Volume: 1, OmitsAddressBook: true}).IsMapComplete
	}
	for !isMapComplete() {
		time.Sleep(10 * time.Millisecond)
	}
	require.ErrorIs(t, m.sendOldHeartbeat(), errcode.Unavailable)

	require.False(t, isMapComplete())
	require.Empty(t, m.lookUp(protocol.LookupRequest{AllServers: true}).Servers, "an upload must reach no server of oldCluster")
	response := m.lookUp(protocol.LookupRequest{Volume: 1, AllServers: true})
	require.Zero(t, response.Cluster)
	require.Contains(t, response.Servers, m.oldServer)
}

func TestSendersOutlastARestart(t *testing.T) {
	t.Parallel()
	m := startProvisionalMaster(t)
	successor := protocol.MasterSet{Cluster: m.cluster, Version: 1 << 62, Addresses: []string{newTestConfig(t).Listen}}
	for ; !m.hasRestarted.Load(); time.Sleep(50 * time.Millisecond) {
		require.NoError(t, m.ctx.Err())
		_ = m.sendOldHeartbeat()
		_, _ = protocol.Heartbeat.Call(m.ctx, m.client, m.peer, &protocol.HeartbeatRequest{Server: m.emptyServer, Cluster: m.cluster, BootID: 1, MasterSet: successor})
	}
	require.Eventually(t, func() bool {
		state, err := protocol.GetMasterState.Call(m.ctx, m.client, m.peer, &protocol.Empty{})
		return err == nil && state.HeartbeatAges[oldCluster] > 0
	}, 20*time.Second, 10*time.Millisecond)
}
