package resolver

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func TestUnresponsiveServersStartAnEarlyBootstrapOnlyIfTheirListIsOld(t *testing.T) {
	const probeTimeout, interval = 200 * time.Millisecond, minBootstrapInterval
	for seedAge, expectedDelays := range map[time.Duration][]time.Duration{
		minBootstrapInterval:      {knownServerTimeout, 2 * interval, 3 * interval, 4 * interval},
		minEarlyBootstrapInterval: {probeTimeout, 2 * interval, 3 * interval, 4 * interval},
	} {
		synctest.Test(t, func(t *testing.T) {
			connections := transport.NewClient(transport.ClientConfig{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}})
			startTime := time.Now()
			var mutex sync.Mutex
			var delays []time.Duration
			resolver := New(Config{Transport: connections, Planner: &attempt.Planner{Peers: connections.Peers}, Bootstrap: func() []string {
				mutex.Lock()
				defer mutex.Unlock()
				delays = append(delays, time.Since(startTime))
				return []string{"master:1"}
			}})
			response := &protocol.LookupResponse{Servers: []clustermap.Server{{Address: "server:1"}}}
			resolver.seeds.Store(&seedList{response: response, fetchTime: startTime.Add(-seedAge)})
			err := resolver.StartRefresh(1, nil).Wait(t.Context())
			connections.Close()
			time.Sleep(time.Minute) // The abandoned dials must end inside the bubble.
			require.Error(t, err)
			mutex.Lock()
			defer mutex.Unlock()
			// The first search fails at 5 intervals, which races with a further repetition.
			require.Contains(t, [][]time.Duration{expectedDelays, append(expectedDelays, 5*interval)}, delays)
		})
	}
}

// A partly corrected address book has duplicates, and so fewer addresses than a cluster has servers.
func TestSearchBootstrapsOnlyIfAtMostHalfOfAClusterAnswers(t *testing.T) {
	listener, err := transport.Listen("127.0.0.1:0", transport.Security{})
	require.NoError(t, err)
	server := transport.NewServer(transport.ServerConfig{})
	protocol.Lookup.Handle(server, func(context.Context, *transport.Call, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		return new(protocol.LookupResponse), nil
	})
	go func() { _ = server.Serve(listener, http.NotFoundHandler()) }()
	defer server.Drain()
	connections := transport.NewClient(transport.ClientConfig{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, listener.Addr().String())
	}})
	defer connections.Close()
	for addressCount, expected := range map[int]bool{clustermap.ShardCount / 2: true, clustermap.ShardCount - 1: false} {
		hasBootstrapped := false
		resolver := New(Config{Transport: connections, Planner: &attempt.Planner{Peers: connections.Peers}, Bootstrap: func() []string {
			hasBootstrapped = true
			return nil
		}})
		response := new(protocol.LookupResponse)
		for index := range addressCount {
			response.Servers = append(response.Servers, clustermap.Server{Address: fmt.Sprint("server:", index+1)})
		}
		resolver.seeds.Store(&seedList{response: response, fetchTime: time.Now().Add(-minBootstrapInterval)})
		require.NoError(t, resolver.runSearch(t.Context(), &search{handleAnswer: func(*protocol.LookupResponse) bool { return false }}))
		require.Equal(t, expected, hasBootstrapped, "%d addresses", addressCount)
	}
}
