package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// clusterPair is a client and a server whose cluster IDs a test changes.
type clusterPair struct {
	client                       *Client
	server                       testServer
	clientCluster, serverCluster atomic.Uint64
}

func startClusterPair(t *testing.T) *clusterPair {
	pair := new(clusterPair)
	pair.client = newTestClient(t, ClientConfig{GetCluster: func() clustermap.ClusterID { return clustermap.ClusterID(pair.clientCluster.Load()) }})
	pair.server = startServer(t, ServerConfig{GetCluster: func() clustermap.ClusterID { return clustermap.ClusterID(pair.serverCluster.Load()) }})
	return pair
}

func transferByte(sender, receiver net.Conn) error {
	if _, err := sender.Write([]byte{1}); err != nil {
		return err
	}
	_, err := receiver.Read(make([]byte, 1))
	return err
}

func TestPooledConnectionIsRefusedOnceTheClustersDiffer(t *testing.T) {
	pair := startClusterPair(t)
	var callCount atomic.Int64
	echoMethod.Handle(pair.server.Server, func(context.Context, *Call, *string) (*string, error) {
		callCount.Add(1)
		return nil, nil
	})
	require.NoError(t, pair.server.callEcho(t.Context(), pair.client))
	pair.serverCluster.Store(1)
	require.NoError(t, pair.server.callEcho(t.Context(), pair.client))
	pair.clientCluster.Store(2)
	err := pair.server.callEcho(t.Context(), pair.client)
	require.ErrorIs(t, err, errcode.Unreachable)
	require.ErrorContains(t, err, "belongs to cluster 0000000000000001, expected 0000000000000002")
	require.EqualValues(t, 2, callCount.Load())
	pair.clientCluster.Store(1)
	require.NoError(t, pair.server.callEcho(t.Context(), pair.client))
}

func TestReplyIsRefusedIfTheCallerJoinedAnotherClusterDuringTheCall(t *testing.T) {
	pair := startClusterPair(t)
	pair.serverCluster.Store(1)
	unblock, result := pair.server.startBlockedCall(t.Context(), pair.client, Body{})
	pair.clientCluster.Store(2)
	close(unblock)
	require.ErrorIs(t, <-result, errcode.Unreachable)
}

func TestStreamOfAnotherClusterIsRefused(t *testing.T) {
	pair := startClusterPair(t)
	pair.serverCluster.Store(1)
	pair.clientCluster.Store(2)
	pair.server.StreamListener()
	_, err := pair.client.DialStream(t.Context(), pair.server.peer.Address)
	require.ErrorIs(t, err, errcode.Conflict)
}
