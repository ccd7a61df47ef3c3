package gossip

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
)

// countExchanges returns the number of peers that the fast rounds of 10 s draw from serverCount servers.
// getState returns the digest and the map cursor of a round.
func countExchanges(t *testing.T, serverCount int, getState func(round uint64) (uint64, clustermap.Cursor)) (exchangeCount int) {
	servers := make([]clustermap.Server, serverCount)
	for index := range servers {
		servers[index] = clustermap.Server{ID: clustermap.ServerID(index + 1), Address: fmt.Sprint("server:", index)}
	}
	synctest.Test(t, func(*testing.T) {
		service := &Service{node: &node.Node{}, masters: leaderclient.New(nil, nil), pacer: newExchangePacer()}
		for round := range uint64(10 * time.Second / fastInterval) {
			digest, cursor := getState(round)
			service.pacer.recordRound(digest, cursor, time.Now())
			exchangeCount += len(service.chooseAddresses(servers, true, nil))
			time.Sleep(fastInterval)
		}
	})
	return exchangeCount
}

func TestExchangedEntriesDoNotGrowWithTheCluster(t *testing.T) {
	withoutMasters := func(round uint64) (uint64, clustermap.Cursor) { return round, clustermap.Cursor{} }
	require.Equal(t, 300, countExchanges(t, 30, withoutMasters))
	for _, serverCount := range []int{300, 1000} {
		require.InDelta(t, 12_500, serverCount*countExchanges(t, serverCount, withoutMasters), 500, "%d servers", serverCount)
	}
	require.Positive(t, countExchanges(t, 2*exchangedEntryBurst, withoutMasters))
}

func TestExchangesPauseOnlyWhileTheMapStreamChangesTheAddressBook(t *testing.T) {
	countWithChanges := func(lastEntryChange, lastCursorChange uint64) int {
		return countExchanges(t, 30, func(round uint64) (uint64, clustermap.Cursor) {
			return 1 + min(round, lastEntryChange), clustermap.Cursor{Incarnation: 1 + min(round, lastCursorChange)}
		})
	}
	require.Zero(t, countWithChanges(100, 100))
	require.Equal(t, 240, countWithChanges(0, 100), "only placements change")
	require.Equal(t, 240, countWithChanges(100, 0), "the masters have failed")
}
