package resolver

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func TestMissesOfAnEmptyCacheShareTheLookupsOfASlowServer(t *testing.T) {
	const volumeCount = 1000
	listener, err := transport.Listen("127.0.0.1:0", transport.Security{})
	require.NoError(t, err)
	servers := []clustermap.Server{{ID: 1, Address: listener.Addr().String()}}
	var lookupCount atomic.Int64
	server := transport.NewServer(transport.ServerConfig{})
	protocol.Lookup.Handle(server, func(_ context.Context, _ *transport.Call, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		lookupCount.Add(1)
		time.Sleep(50 * time.Millisecond)
		response := &protocol.LookupResponse{Servers: servers}
		for _, volume := range append(request.OtherVolumes, request.Volume) {
			response.Placements = append(response.Placements, &clustermap.Placement{Volume: volume, Members: [clustermap.ShardCount]clustermap.ServerID{1}})
		}
		return response, nil
	})
	go func() { _ = server.Serve(listener, http.NotFoundHandler()) }()
	defer server.Drain()
	connections := transport.NewClient(transport.ClientConfig{})
	defer connections.Close()
	resolver := New(Config{Transport: connections, Planner: &attempt.Planner{Peers: connections.Peers}, Bootstrap: func() []string { return []string{servers[0].Address} }})
	resolver.seeds.Store(&seedList{response: &protocol.LookupResponse{Servers: servers}, fetchTime: time.Now()})

	var tasks []*Task
	for volume := range clustermap.VolumeID(volumeCount) {
		tasks = append(tasks, resolver.StartRefresh(volume+1, nil))
	}
	for index, task := range tasks {
		require.NoError(t, task.Wait(t.Context()))
		require.NotNil(t, resolver.Routes.GetPlacement(clustermap.VolumeID(index+1)))
	}
	require.Less(t, lookupCount.Load(), int64(volumeCount/4))
}

func TestClonesTakeTurnsToFetchTheMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connections := transport.NewClient(transport.ClientConfig{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		defer time.Sleep(time.Minute) // The abandoned dials must end inside the bubble.
		defer connections.Close()
		original := New(Config{Transport: connections, Planner: &attempt.Planner{Peers: connections.Peers}})
		var clones []*Resolver
		for range 2*maxFetchCount + 1 {
			clone := original.Clone()
			clone.follower.missCount.Store(minSnapshotMissCount)
			clones = append(clones, clone)
		}
		for _, expectedCount := range []uint64{maxFetchCount, 2 * maxFetchCount, 2*maxFetchCount + 1} {
			for _, clone := range clones {
				clone.FollowMap(transport.Peer{Address: "server:1"}, new(protocol.ReadResponse))
			}
			time.Sleep(2 * fetchTimeout)
			require.Equal(t, expectedCount, original.counters.mapFetchCount.Load())
		}
	})
}
