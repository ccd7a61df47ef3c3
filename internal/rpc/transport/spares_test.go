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
	// Two expiries close a connection that was unused between them.
	for range 3 {
		waitForSpares(t, client, polled.peer.Address)
		target.expireIdle()
		_, err = urgentMethod.Call(t.Context(), client, polled.peer, new("text"))
		require.NoError(t, err)
	}
	waitForSpares(t, client, polled.peer.Address)
	require.NoError(t, polled.callEcho(t.Context(), client))
	require.EqualValues(t, 2+spareCount, dialCount.Load(), "spares outlive the expiry, and a call needs no dial")
}

func TestSparesAreReplacedAfterAKeyRotation(t *testing.T) {
	t.Parallel()
	keys, setKeys := createRotatingKeyring(t, oldKey+newKey)
	polled := startServer(t, ServerConfig{Security: Security{Keys: keys}})
	client := newTestClient(t, ClientConfig{Security: Security{Keys: keys}})
	urgentMethod := echoMethod
	urgentMethod.IsUrgent = true
	for _, contents := range []string{oldKey + newKey, newKey + oldKey} {
		setKeys(contents)
		_, err := urgentMethod.Call(t.Context(), client, polled.peer, new("text"))
		require.NoError(t, err)
		waitForSpares(t, client, polled.peer.Address)
	}
}

// waitForSpares counts only the connections that a call can use, the urgent one included.
func waitForSpares(t *testing.T, client *Client, address string) {
	t.Helper()
	target := client.findEndpoint(address)
	require.Eventually(t, func() bool {
		target.mutex.Lock()
		defer target.mutex.Unlock()
		freshCount := 0
		for _, pooled := range target.idle {
			if !pooled.isExpiring && pooled.credentialID == client.config.getSigningKeyID() {
				freshCount++
			}
		}
		return freshCount == 1+spareCount
	}, testTimeout, pollInterval)
}
