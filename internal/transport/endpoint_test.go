package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialLimitExemptsOnlyUrgentMethodsAndProbes(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	for range maxDialCount {
		client.getOrCreateEndpoint(server.peer.Address).dialSlots <- struct{}{}
	}
	urgentMethod := echoMethod
	urgentMethod.IsUrgent = true
	for range 2 {
		_, err := urgentMethod.Call(t.Context(), client, server.peer, new("text"))
		require.NoError(t, err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, server.callEcho(ctx, client), context.DeadlineExceeded, "the idle connection is reserved")

	result := make(chan error, 1)
	go func() { result <- server.callEcho(t.Context(), client) }()
	require.NoError(t, client.Probe(t.Context(), server.peer.Address, testTimeout))
	require.NoError(t, <-result, "the waiting call takes the connection of the probe")
	require.Equal(t, 2, server.connections.countConnections())
}

func TestAbandonedDialJoinsPool(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	target := client.getOrCreateEndpoint(server.peer.Address)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	target.dialSlots <- struct{}{}
	_, err := client.dialInSlot(ctx, target, &outgoingCall{peer: server.peer}, target.dialSlots)
	require.ErrorIs(t, err, context.Canceled)

	require.Eventually(t, func() bool { return len(target.dialSlots) == 0 }, testTimeout, time.Millisecond)
	require.NotNil(t, target.takeConnection(client.config.getSigningKeyID(), false))
}

func TestSuspectAddressHasOneDialSlot(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	target := client.getOrCreateEndpoint(server.peer.Address)
	target.isSuspect.Store(true)
	target.suspectDialSlot <- struct{}{}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, server.callEcho(ctx, client), context.DeadlineExceeded)
	require.Zero(t, server.connections.countConnections())

	<-target.suspectDialSlot
	require.NoError(t, server.callEcho(t.Context(), client))
}
