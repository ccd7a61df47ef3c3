package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeKeepsSpareConnectionsOnlyToPeersOfUrgentCalls(t *testing.T) {
	security := Security{Keys: createKeyring(t)}
	polled, other := startServer(t, ServerConfig{Security: security}), startServer(t, ServerConfig{Security: security})
	var dialCount atomic.Int64
	client := newTestClient(t, ClientConfig{Security: security, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	urgentMethod := echoMethod
	urgentMethod.IsUrgent = true
	_, err := urgentMethod.Call(t.Context(), client, polled.peer, new("text"))
	require.NoError(t, err)
	require.NoError(t, other.callEcho(t.Context(), client))

	target := client.findEndpoint(polled.peer.Address)
	hasSpares := func() bool {
		target.mutex.Lock()
		defer target.mutex.Unlock()
		freshCount := 0
		for _, pooled := range target.idle {
			if !pooled.isExpiring {
				freshCount++
			}
		}
		return freshCount == 1+spareCount
	}
	// Two expiries close a connection that was unused between them.
	for range 3 {
		require.Eventually(t, hasSpares, testTimeout, pollInterval)
		target.expireIdle()
		_, err = urgentMethod.Call(t.Context(), client, polled.peer, new("text"))
		require.NoError(t, err)
	}
	require.Eventually(t, hasSpares, testTimeout, pollInterval)
	require.NoError(t, polled.callEcho(t.Context(), client))
	require.EqualValues(t, 2+spareCount, dialCount.Load(), "spares outlive the expiry, and a call needs no dial")
}
