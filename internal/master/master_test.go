package master

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/maptransfer"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

// unfinishedRecoveryIndex is that of a recovery in a later term than any leader's.
const unfinishedRecoveryIndex = 0xffff_0000 << 32

func newTestConfig(t *testing.T) Config {
	return Config{
		Directory: t.TempDir(), Listen: sockettest.ReserveAddress(t), Logger: slog.New(slog.DiscardHandler),
		VolumeSize: DefaultVolumeSize, GarbageThreshold: DefaultGarbageThreshold, MaxGarbageAge: DefaultMaxGarbageAge, ScrubInterval: DefaultScrubInterval,
	}
}

// newClusterConfigs returns the masters of a new cluster.
func newClusterConfigs(t *testing.T, masterCount int) (configs []Config) {
	var peers []string
	for range masterCount {
		configs = append(configs, newTestConfig(t))
		peers = append(peers, configs[len(configs)-1].Listen)
	}
	cluster, err := InitializeCluster(configs[0].Directory, configs[0].Logger)
	require.NoError(t, err)
	for index := range configs {
		configs[index].Cluster, configs[index].Peers = cluster, peers
	}
	return configs
}

func startMaster(t *testing.T, config Config) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var process sync.WaitGroup
	process.Go(func() { assert.NoError(t, Run(ctx, config)) })
	stop = func() {
		cancel()
		process.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestRegistrationSurvivesARestart(t *testing.T) {
	config := newClusterConfigs(t, 1)[0]
	address := config.Listen
	client := transport.NewClient(transport.ClientConfig{})
	defer client.Close()
	masters := leaderclient.New(client, []string{address})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	stop := startMaster(t, config)
	heartbeat := &protocol.HeartbeatRequest{Server: clustermap.Server{ID: 1, Address: address}, BootID: 1}
	registerServer := func() {
		for needsInventory := true; needsInventory; {
			heartbeat.Sequence++
			response, err := leaderclient.Call(ctx, masters, protocol.Heartbeat, heartbeat)
			require.NoError(t, err)
			heartbeat.Cluster, needsInventory = response.Cluster, response.NeedsInventory
		}
	}
	registerServer()
	waitForServers := func() []clustermap.Server {
		for ; ; time.Sleep(10 * time.Millisecond) {
			delta, _, err := maptransfer.FetchDelta(ctx, client, protocol.WatchMap, transport.Peer{Address: address}, clustermap.Cursor{})
			if err == nil && len(delta.Servers) > 0 {
				return delta.Servers
			}
			require.NoError(t, ctx.Err(), "last error: %v", err)
		}
	}
	waitForServers()
	stop()

	startMaster(t, config)
	assert.Equal(t, []clustermap.Server{heartbeat.Server}, waitForServers())
	registerServer()
	status, err := leaderclient.Call(ctx, masters, protocol.GetStatus, &protocol.StatusRequest{})
	require.NoError(t, err)
	assert.Equal(t, address, status.Leader)
	assert.Contains(t, status.PoolFailure, "needs 14 servers")

	_, err = leaderclient.Call(ctx, masters, protocol.Lookup, &protocol.LookupRequest{})
	require.NoError(t, err)
	response, err := http.Get("http://" + address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.Contains(t, string(body), "\nbellstore_master_lookups_total 1\n")
	assert.Contains(t, string(body), "\nbellstore_master_volumes_accepting_uploads 0\n")
}

func TestOnlyALeaderReportsACompleteMap(t *testing.T) {
	client := transport.NewClient(transport.ClientConfig{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	leader, follower := newClusterConfigs(t, 1)[0], newClusterConfigs(t, 3)[1]
	startMaster(t, leader)
	startMaster(t, follower)
	isMapComplete := func(address string) bool {
		request := &protocol.LookupRequest{Volume: 1, OmitsAddressBook: true}
		response, err := leaderclient.Call(ctx, leaderclient.New(client, []string{address}), protocol.Lookup, request)
		require.NoError(t, err)
		require.Empty(t, response.Servers)
		return response.IsMapComplete
	}
	for !isMapComplete(leader.Listen) {
		time.Sleep(10 * time.Millisecond)
	}
	require.False(t, isMapComplete(follower.Listen))
}

func TestMasterRestartsAfterDiscardingItsLog(t *testing.T) {
	configs := newClusterConfigs(t, 3)
	var stop func()
	for index := range configs {
		stop = startMaster(t, configs[index])
	}
	client := transport.NewClient(transport.ClientConfig{})
	defer client.Close()
	waitForCatchUp := func(config Config) {
		require.Eventually(t, func() bool {
			state, err := protocol.GetMasterState.Call(t.Context(), client, transport.Peer{Address: config.Listen}, &protocol.Empty{})
			return err == nil && state.IsCaughtUp && state.LastIndex < unfinishedRecoveryIndex
		}, time.Minute, 10*time.Millisecond)
	}
	for _, config := range configs {
		waitForCatchUp(config)
	}
	stop()

	// Format version 1 is the only one that a test outside package consensus can write.
	require.NoError(t, os.Remove(filepath.Join(configs[2].Directory, "raft.db")))
	snapshots, err := raft.NewFileSnapshotStore(configs[2].Directory, 1, io.Discard)
	require.NoError(t, err)
	var configuration raft.Configuration
	for _, address := range configs[2].Peers {
		configuration.Servers = append(configuration.Servers, raft.Server{ID: raft.ServerID(address), Address: raft.ServerAddress(address)})
	}
	_, unconnected := raft.NewInmemTransport("")
	sink, err := snapshots.Create(raft.SnapshotVersionMax, unfinishedRecoveryIndex, unfinishedRecoveryIndex>>32, configuration, 1, unconnected)
	require.NoError(t, err)
	emptyState, err := masterstate.New().Snapshot()
	require.NoError(t, err)
	require.NoError(t, emptyState.Persist(sink))
	startMaster(t, configs[2])
	waitForCatchUp(configs[2])
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for expected, edit := range map[string]func(*Config){
		"volume size":       func(config *Config) { config.VolumeSize = 0 },
		"garbage threshold": func(config *Config) { config.GarbageThreshold = 30 },
		"scrub interval":    func(config *Config) { config.ScrubInterval = 0 },
	} {
		config := newTestConfig(t)
		edit(&config)
		err := Run(t.Context(), config)
		require.ErrorIs(t, err, errcode.InvalidArgument)
		require.ErrorContains(t, err, expected)
	}
}

// The connection names no cluster, as that of a relayed heartbeat names only the cluster of the relay.
func TestHeartbeatOfAnotherClusterIsRefused(t *testing.T) {
	config := newClusterConfigs(t, 1)[0]
	startMaster(t, config)
	client := transport.NewClient(transport.ClientConfig{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := leaderclient.Call(ctx, leaderclient.New(client, []string{config.Listen}), protocol.GetStatus, &protocol.StatusRequest{})
	require.NoError(t, err)
	peer := transport.Peer{Address: config.Listen}
	_, err = protocol.Heartbeat.Call(ctx, client, peer, &protocol.HeartbeatRequest{Server: clustermap.Server{ID: 99, Address: config.Listen}, Cluster: ^config.Cluster, BootID: 1})
	require.ErrorIs(t, err, errcode.Conflict)
	addressBook, err := protocol.Lookup.Call(ctx, client, peer, &protocol.LookupRequest{AllServers: true})
	require.NoError(t, err)
	assert.Empty(t, addressBook.Servers)
}
