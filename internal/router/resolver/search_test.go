package resolver

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func TestSilentServersStartAnEarlyBootstrapOnlyIfTheirListIsOld(t *testing.T) {
	const silenceTimeout = 200 * time.Millisecond
	for seedAge, expectedDelay := range map[time.Duration]time.Duration{
		minBootstrapInterval:      knownServerTimeout,
		minEarlyBootstrapInterval: silenceTimeout,
	} {
		synctest.Test(t, func(t *testing.T) {
			connections := transport.NewClient(transport.ClientConfig{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}})
			startTime := time.Now()
			var delays []time.Duration
			resolver := New(Config{Transport: connections, Planner: &attempt.Planner{Peers: connections.Peers}, Bootstrap: func() []string {
				delays = append(delays, time.Since(startTime))
				return []string{"master:1"}
			}})
			response := &protocol.LookupResponse{Servers: []clustermap.Server{{Address: "server:1"}}}
			resolver.seeds.Store(&seedList{response: response, fetchTime: startTime.Add(-seedAge)})
			err := resolver.StartRefresh(1, nil).Wait(t.Context())
			connections.Close()
			time.Sleep(time.Minute) // The abandoned dials must end inside the bubble.
			require.Error(t, err)
			require.Equal(t, []time.Duration{expectedDelay}, delays)
		})
	}
}
