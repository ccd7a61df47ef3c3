package photoservice_test

import (
	"bytes"
	"crypto/subtle"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

func requestShare(t *testing.T, cluster *servicetest.Cluster, serverIndex int, request protocol.ReadShareRequest) ([]byte, error) {
	_, share, err := protocol.ReadShare.CallWithBody(t.Context(), cluster.Master.Client, transport.Peer{Address: cluster.Servers[serverIndex].DirectAddress}, &request, transport.Body{})
	if err != nil {
		return nil, err
	}
	return share.Bytes, nil
}

func TestOnlyAllTenSharesRevealAPhoto(t *testing.T) {
	servicetest.Run(t, 14, func(t *testing.T, cluster *servicetest.Cluster) {
		// The photo's own shard is a source, so its term is the whole record, and the other terms are zero.
		photo := cluster.CreateSealedVolume(3000)[0]
		request := protocol.ReadShareRequest{ID: photo.ID, ShardIndexes: [...]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}}
		var shares [][]byte
		for request.Position = range request.ShardIndexes {
			share, err := requestShare(t, cluster, request.Position, request)
			require.NoError(t, err)
			shares = append(shares, share)
		}
		for subset := 1; subset < 1<<len(shares); subset++ {
			sum := make([]byte, len(shares[0]))
			for position, share := range shares {
				if subset&(1<<position) != 0 {
					subtle.XORBytes(sum, sum, share)
				}
			}
			require.Equal(t, subset == 1<<len(shares)-1, bytes.HasSuffix(sum, photo.Content), subset)
		}

		request.ID.Cookie++
		_, err := requestShare(t, cluster, request.Position, request)
		require.ErrorIs(t, err, errcode.Unavailable, "a wrong cookie")
		for _, invalid := range []protocol.ReadShareRequest{
			{ID: photo.ID}, {ID: photo.ID, ShardIndexes: request.ShardIndexes, Position: -1}, {ID: photo.ID, ShardIndexes: [...]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 14}},
		} {
			_, err := requestShare(t, cluster, 0, invalid)
			require.ErrorIs(t, err, errcode.InvalidArgument)
		}
	})
}

func TestSharesNeedTenWitnessesOfOneEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		update   func(*servicetest.State, servicetest.Photo)
		expected error
	}{
		"no fault":           {func(*servicetest.State, servicetest.Photo) {}, nil},
		"tombstone":          {func(state *servicetest.State, photo servicetest.Photo) { state.Tombstones[photo.ID] = true }, errcode.NotFound},
		"another epoch":      {func(state *servicetest.State, _ servicetest.Photo) { state.MemberEpoch = &clustermap.Epoch{Counter: 7} }, errcode.Unavailable},
		"incomplete journal": {func(state *servicetest.State, _ servicetest.Photo) { state.MemberEpoch = &clustermap.Epoch{} }, errcode.Unavailable},
	} {
		servicetest.Run(t, 14, func(t *testing.T, cluster *servicetest.Cluster) {
			photo, connections := cluster.CreateSealedVolume(3000)[0], cluster.Master.Client
			for _, down := range cluster.Servers[:4] {
				down.Proxy.RejectConnections()
				connections.Peers.MarkFailed(down.Proxy.Address)
			}
			cluster.Servers[13].UpdateState(func(state *servicetest.State) { test.update(state, photo) })
			reconstructor := reconstruct.New(reconstruct.Config{Transport: connections, Planner: &attempt.Planner{Peers: connections.Peers}})
			record, err := reconstructor.CombineShares(t.Context(), reconstruct.Request{ID: photo.ID, View: resolver.NewView(cluster.Master.Map.GetRoute(photo.ID.Volume))})
			if require.ErrorIs(t, err, test.expected, name); err == nil {
				require.True(t, bytes.HasSuffix(record.Bytes, photo.Content))
			}
		})
	}
}

func TestSharesComeFromOtherSourcesAfterAFailure(t *testing.T) {
	for firstFailing := 0; firstFailing+clustermap.ParityShardCount <= clustermap.ShardCount; firstFailing += 5 {
		servicetest.Run(t, 14, func(t *testing.T, cluster *servicetest.Cluster) {
			photo, connections := cluster.CreateSealedVolume(3000)[0], cluster.Master.Client
			for _, failing := range cluster.Servers[firstFailing:][:clustermap.ParityShardCount] {
				failing.UpdateState(func(state *servicetest.State) { state.MemberEpoch = &clustermap.Epoch{} })
			}
			reconstructor := reconstruct.New(reconstruct.Config{Transport: connections, Planner: &attempt.Planner{Peers: connections.Peers}})
			record, err := reconstructor.CombineShares(t.Context(), reconstruct.Request{ID: photo.ID, View: resolver.NewView(cluster.Master.Map.GetRoute(photo.ID.Volume))})
			require.NoError(t, err)
			require.True(t, bytes.HasSuffix(record.Bytes, photo.Content))
		})
	}
}
