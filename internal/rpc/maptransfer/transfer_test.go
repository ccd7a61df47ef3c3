package maptransfer

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func newDelta(revision uint64, volumeCount int) *clustermap.Delta {
	random := rand.New(rand.NewPCG(1, 1))
	delta := &clustermap.Delta{Cursor: clustermap.Cursor{Incarnation: random.Uint64(), Revision: revision}}
	for range 300 {
		delta.Servers = append(delta.Servers, clustermap.Server{ID: clustermap.ServerID(random.Uint64()), Address: "a:1"})
	}
	for range volumeCount {
		placement := &clustermap.Placement{
			Volume: clustermap.VolumeID(random.Uint32()), State: clustermap.Sealed, Generation: clustermap.Generation(random.Uint64()),
			Epoch: clustermap.Epoch{Incarnation: delta.Cursor.Incarnation, Counter: revision},
		}
		for slot := range placement.Members {
			placement.Members[slot] = delta.Servers[random.IntN(len(delta.Servers))].ID
		}
		delta.Placements = append(delta.Placements, placement)
	}
	delta.Placements[0].Replicas, delta.Placements[0].MoveTarget = []clustermap.ServerID{7, delta.Servers[0].ID}, 9
	return delta
}

func TestEncodingIsCompactAndLeavesItsInputUnchanged(t *testing.T) {
	const volumeCount = 3000
	delta := newDelta(1, volumeCount)
	encoded, err := encodeDelta(delta)
	require.NoError(t, err)
	require.Less(t, len(encoded), 64*volumeCount)
	decoded, err := DecodeDelta(encoded)
	require.NoError(t, err)
	require.Equal(t, delta, decoded)
	require.Equal(t, newDelta(1, volumeCount), delta)
}

func TestInvalidPlacementsAreCorrupt(t *testing.T) {
	for _, placement := range []*clustermap.Placement{nil, {Replicas: []clustermap.ServerID{1}}} {
		encoded, err := cbor.Marshal(packedDelta{clustermap.Delta{Placements: []*clustermap.Placement{placement}}, []uint64{5}})
		require.NoError(t, err)
		_, err = DecodeDelta(appendChecksum(encoded))
		require.ErrorIs(t, err, errcode.Corrupt)
	}
}

// A wrong version of a server's entry would supersede its running process.
func TestEveryFlippedBitOfADeltaIsDetected(t *testing.T) {
	delta := newDelta(1, 2)
	delta.Servers = delta.Servers[:2]
	encoded, err := encodeDelta(delta)
	require.NoError(t, err)
	for bitIndex := range 8 * len(encoded) {
		damaged := slices.Clone(encoded)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, err := DecodeDelta(damaged)
		require.ErrorIs(t, err, errcode.Corrupt, "bit %d", bitIndex)
	}
}

func TestSnapshotTransfersAreLimitedAndSmallDeltasAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clusterMap := clustermap.NewMap()
		clusterMap.ApplyDelta(newDelta(1, 1))
		sender, firstCursor := NewSender(clusterMap), clusterMap.Cursor()
		var release func()
		requestDelta := func(since clustermap.Cursor) (*clustermap.Delta, error) {
			call := &transport.Call{}
			if _, err := sender.HandleRequest(t.Context(), call, &since); err != nil {
				return nil, err
			}
			if call.Reply.Release != nil {
				release = call.Reply.Release
			}
			return DecodeDelta(call.Reply.Parts[0])
		}
		for range maxSnapshotTransferCount {
			_, err := requestDelta(clustermap.Cursor{})
			require.NoError(t, err)
		}
		clusterMap.ApplyDelta(newDelta(2, 10))
		delta, err := requestDelta(firstCursor)
		require.NoError(t, err)
		require.False(t, delta.IsSnapshot)

		clusterMap.ApplyDelta(newDelta(3, maxSmallDeltaLength))
		time.Sleep(time.Second)
		_, err = requestDelta(firstCursor)
		require.ErrorIs(t, err, errcode.Overloaded)
		release()
		delta, err = requestDelta(firstCursor)
		require.NoError(t, err)
		require.True(t, delta.IsSnapshot)
		require.Equal(t, clusterMap.Cursor(), delta.Cursor)
	})
}

func TestCallersThatChooseTheirCursorsRetainBoundedEncodings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clusterMap := clustermap.NewMap()
		clusterMap.ApplyDelta(newDelta(1, 1))
		sender, cursor := NewSender(clusterMap), clusterMap.Cursor()
		clusterMap.ApplyDelta(newDelta(1000, 3000))
		var sentSize, retainedSize, lastSize int
		for ; sentSize < 2*maxRetainedSize; cursor.Revision++ {
			call := &transport.Call{}
			_, err := sender.HandleRequest(t.Context(), call, &cursor)
			require.NoError(t, err)
			lastSize = len(call.Reply.Parts[0])
			sentSize += lastSize
		}
		for _, encoded := range sender.encodings {
			retainedSize += len(encoded)
		}
		require.LessOrEqual(t, retainedSize, maxRetainedSize+lastSize)
	})
}

func TestClientsCannotOccupyTheSnapshotTransfersOfNodes(t *testing.T) {
	clusterMap := clustermap.NewMap()
	clusterMap.ApplyDelta(newDelta(1, 1))
	sender, server := NewSender(clusterMap), transport.NewServer(transport.ServerConfig{})
	// The replies are never released, like those that a caller does not read.
	handleRequest := func(ctx context.Context, call *transport.Call, since *clustermap.Cursor) (*protocol.Empty, error) {
		defer func() { call.Reply.Release = nil }()
		return sender.HandleRequest(ctx, call, since)
	}
	protocol.GetMap.Handle(server, handleRequest)
	protocol.WatchMap.Handle(server, handleRequest)
	listener, err := transport.Listen(":0", transport.Security{})
	require.NoError(t, err)
	go func() { _ = server.Serve(listener, nil) }()
	defer server.Drain()
	client := transport.NewClient(transport.ClientConfig{})
	defer client.Close()
	fetchSnapshot := func(method protocol.MapMethod) error {
		_, _, err := FetchDelta(t.Context(), client, method, transport.Peer{Address: listener.Addr().String()}, clustermap.Cursor{})
		return err
	}
	for range maxSnapshotTransferCount {
		require.NoError(t, fetchSnapshot(protocol.GetMap))
	}
	require.ErrorIs(t, fetchSnapshot(protocol.GetMap), errcode.Overloaded)
	require.NoError(t, fetchSnapshot(protocol.WatchMap))
}

func FuzzDecodeDelta(f *testing.F) {
	seed := newDelta(1, 2)
	seed.Servers = seed.Servers[:2]
	encoded, err := encodeDelta(seed)
	require.NoError(f, err)
	f.Add(encoded[:len(encoded)-checksum.Size])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		delta, err := DecodeDelta(appendChecksum(slices.Clone(encoded)))
		if err != nil {
			require.ErrorIs(t, err, errcode.Corrupt)
			return
		}
		clustermap.NewMap().ApplyDelta(delta)
		canonical, err := encodeDelta(delta)
		require.NoError(t, err)
		delta, err = DecodeDelta(canonical)
		require.NoError(t, err)
		repeated, err := encodeDelta(delta)
		require.NoError(t, err)
		require.Equal(t, canonical, repeated)
	})
}
