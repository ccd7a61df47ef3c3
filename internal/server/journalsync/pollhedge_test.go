package journalsync

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

// startBareQuorum returns one of 10 live members. Another calls delayPoll before it answers a poll for a read of that one.
func startBareQuorum(t *testing.T, delayPoll func(context.Context)) *Table {
	c := startCluster(t, clustermap.ShardCount, newMemoryFS)
	reader, peer := c.tables[0], c.tables[1]
	stopServers(c.tables[clustermap.QuorumSize:]...)
	// The hedges of a sync find the stopped members.
	c.readIsDeleted(reader, testPhoto)
	time.Sleep(readbarrier.PollTimeout)
	protocol.PollDigests.Handle(peer.node.Server, func(context.Context, *transport.Call, *protocol.DigestPoll) (*protocol.DigestPoll, error) {
		return nil, errClosed
	})
	protocol.Sync.Handle(peer.node.Server, func(ctx context.Context, call *transport.Call, request *protocol.SyncRequest) (*protocol.SyncResponse, error) {
		isAwaited := slices.ContainsFunc(request.Queries, func(query protocol.JournalQuery) bool { return query.IsAwaited })
		if request.Sender.ID == reader.node.ID && isAwaited {
			delayPoll(ctx)
		}
		return peer.handleSync(ctx, call, request)
	})
	return reader
}

func TestSyncWithoutASpareMemberOutlastsRepeatedRetransmissions(t *testing.T) {
	reader := startBareQuorum(t, func(context.Context) { time.Sleep(1400 * time.Millisecond) })
	knownbug.ExpectFailure(t, "K150", func() error {
		// A poll that happens to start after a read has arrived can answer one of them.
		return errors.Join(reader.WaitForBarrier(t.Context(), testVolume), reader.WaitForBarrier(t.Context(), testVolume))
	})
}

func TestSyncWithoutASpareMemberSurvivesAStalledConnection(t *testing.T) {
	var hasStalled atomic.Bool
	reader := startBareQuorum(t, func(ctx context.Context) {
		if hasStalled.CompareAndSwap(false, true) {
			<-ctx.Done()
		}
	})
	for !hasStalled.Load() {
		require.NoError(t, reader.WaitForBarrier(t.Context(), testVolume))
	}
}
