package leaderclient

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

var echoMethod = transport.Method[int, int]{ID: 1, Name: "Echo", Scope: auth.ScopeAdmin}

func openListener(t *testing.T) net.Listener {
	listener, err := transport.Listen(sockettest.ReserveAddress(t), transport.Security{})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startMaster(t *testing.T, getError func() error) string {
	server, listener := transport.NewServer(transport.ServerConfig{}), openListener(t)
	echoMethod.Handle(server, func(_ context.Context, _ *transport.Call, request *int) (*int, error) { return request, getError() })
	go func() { _ = server.Serve(listener, nil) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })
	return listener.Addr().String()
}

func newTestClient(t *testing.T, addresses ...string) *Client {
	client := transport.NewClient(transport.ClientConfig{})
	t.Cleanup(client.Close)
	return New(client, addresses)
}

func TestCallSkipsPausedMasterAndFollowsHint(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int64
	leader := startMaster(t, func() error {
		if callCount.Add(1) == 1 {
			return errcode.NotLeader.Errorf("election in progress")
		}
		return nil
	})
	follower := startMaster(t, func() error { return &errcode.Error{Code: errcode.NotLeader, Masters: []string{leader}} })
	client := newTestClient(t, openListener(t).Addr().String(), follower)
	response, err := Call(t.Context(), client, echoMethod, new(7))
	require.NoError(t, err)
	require.Equal(t, 7, *response)
	require.Equal(t, leader, client.Addresses()[0])
}

func TestLongPollIsNotRetried(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int64
	leader := startMaster(t, func() error {
		callCount.Add(1)
		time.Sleep(2*peertable.ProbeInterval + peertable.ProbeTimeout)
		return errcode.Conflict.Errorf("final error")
	})
	_, err := Call(t.Context(), newTestClient(t, leader), echoMethod, nil)
	require.ErrorIs(t, err, errcode.Conflict)
	require.EqualValues(t, 1, callCount.Load())
}

func TestCallWithoutLeaderEndsWithItsContext(t *testing.T) {
	follower := startMaster(t, func() error { return errcode.NotLeader.Errorf("election in progress") })
	ctx, cancel := context.WithTimeout(t.Context(), 2*retryDelay)
	defer cancel()
	_, err := Call(ctx, newTestClient(t, follower), echoMethod, nil)
	require.Equal(t, errcode.Unavailable, errcode.Classify(err))
	require.ErrorContains(t, err, follower)
}

func TestCanceledCallDoesNotReportAMissingLeader(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	leader := startMaster(t, func() error {
		cancel()
		return errcode.NotLeader
	})
	_, err := Call(ctx, newTestClient(t, leader), echoMethod, nil)
	require.Equal(t, context.Canceled, err)
}

func TestNodeThatRefusesACallIsNotTakenForTheLeader(t *testing.T) {
	client := newTestClient(t, startMaster(t, func() error { return errcode.Conflict }), startMaster(t, func() error { return nil }))
	_, err := Call(t.Context(), client, echoMethod, nil)
	require.ErrorIs(t, err, errcode.Conflict)
	_, err = Call(t.Context(), client, echoMethod, nil)
	require.NoError(t, err)
}

func TestCredentialsFailACallOnlyIfNoAddressAcceptsThem(t *testing.T) {
	refuser := startMaster(t, func() error { return errcode.Unauthorized })
	_, err := Call(t.Context(), newTestClient(t, refuser), echoMethod, nil)
	require.ErrorIs(t, err, errcode.Unauthorized)

	var callCount atomic.Int64
	leader := startMaster(t, func() error {
		if callCount.Add(1) == 1 {
			return errcode.NotLeader.Errorf("election in progress")
		}
		return nil
	})
	client := newTestClient(t, refuser, leader)
	_, err = Call(t.Context(), client, echoMethod, nil)
	require.NoError(t, err)
	require.Equal(t, leader, client.Addresses()[0])
}
