package protocol

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func TestListsOfRequestsAreBoundedAndSelectEachVolumeOnce(t *testing.T) {
	clusterMap, server := clustermap.NewMap(), transport.NewServer(transport.ServerConfig{})
	clusterMap.MergeRoute(&clustermap.Route{Placement: &clustermap.Placement{Volume: 1, State: clustermap.Sealed, Epoch: clustermap.Epoch{Incarnation: 1, Counter: 1}}})
	Lookup.Handle(server, func(_ context.Context, _ *transport.Call, request *LookupRequest) (*LookupResponse, error) {
		return request.Select(clusterMap), nil
	})
	Read.Handle(server, func(context.Context, *transport.Call, *ReadRequest) (*ReadResponse, error) { return nil, nil })
	listener, err := transport.Listen(":0", transport.Security{})
	require.NoError(t, err)
	go func() { _ = server.Serve(listener, nil) }()
	defer server.Drain()
	client, peer := transport.NewClient(transport.ClientConfig{}), transport.Peer{Address: listener.Addr().String()}
	defer client.Close()

	volumes := slices.Repeat([]clustermap.VolumeID{1}, MaxLookupVolumeCount)
	response, err := Lookup.Call(t.Context(), client, peer, &LookupRequest{Volume: 1, OtherVolumes: volumes[1:]})
	require.NoError(t, err)
	require.Len(t, response.Placements, 1)
	require.False(t, response.IsMapPartial)
	_, err = Lookup.Call(t.Context(), client, peer, &LookupRequest{Volume: 1, OtherVolumes: volumes})
	require.ErrorIs(t, err, errcode.TooLarge)
	_, err = Read.Call(t.Context(), client, peer, &ReadRequest{KnownSources: make([]transport.Peer, maxKnownSourceCount+1)})
	require.ErrorContains(t, err, "known sources")
}
