package resolver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const volume = 1

func newRoute(version uint64, address string) *clustermap.Route {
	route := &clustermap.Route{Placement: &clustermap.Placement{Volume: volume, Epoch: clustermap.Epoch{Counter: version}}}
	for slot := range route.Placement.Members {
		route.Placement.Members[slot] = clustermap.ServerID(slot + 1)
		route.Servers = append(route.Servers, clustermap.Server{ID: route.Placement.Members[slot], Address: address, Version: version})
	}
	return route
}

func isUnresponsive(address string) bool { return address == "unresponsive" }

func TestOlderPlacementReplacesOnlyTheDisprovedOne(t *testing.T) {
	cache := NewCache(nil, isUnresponsive)
	wrong, current, stale := newRoute(9, "a"), newRoute(5, "a"), newRoute(4, "a")
	cache.OverwriteRoute(wrong)
	cache.MergeEntries(nil, current.Placement)
	require.Same(t, wrong.Placement, cache.GetPlacement(volume))
	cache.CorrectRoute(wrong.Placement, current)
	cache.CorrectRoute(wrong.Placement, stale)
	require.Same(t, current.Placement, cache.GetPlacement(volume))
}

func TestOlderAddressReplacesOnlyADisprovedOne(t *testing.T) {
	cache, older := NewCache(nil, isUnresponsive), newRoute(1, "older")
	cache.OverwriteRoute(newRoute(9, "newer"))
	cache.DisproveAddress(cache.GetPeer(1))
	cache.MergeEntries(older.Servers)
	require.Equal(t, "older", cache.GetPeer(1).Address)
	require.Equal(t, "newer", cache.GetPeer(2).Address)
	cache.OverwriteRoute(newRoute(9, "unresponsive"))
	cache.MergeEntries(older.Servers)
	require.Equal(t, "older", cache.GetPeer(2).Address)
}

func TestHintsNeverEnterTheBaseMap(t *testing.T) {
	base := clustermap.NewMap()
	base.MergeRoute(newRoute(1, "first"))
	cache, hint := NewCache(base, isUnresponsive), newRoute(2, "hint")
	cache.CorrectRoute(cache.GetPlacement(volume), hint)
	require.Same(t, hint.Placement, cache.GetPlacement(volume))
	require.Equal(t, "hint", cache.GetPeer(1).Address)
	require.EqualValues(t, 1, base.GetPlacement(volume).Epoch.Counter)
	base.MergeRoute(newRoute(3, "third"))
	require.EqualValues(t, 3, cache.GetPlacement(volume).Epoch.Counter)
	require.Equal(t, "third", cache.GetPeer(1).Address)
}

func TestCoordinatorsAreBalancedAndStable(t *testing.T) {
	const keysPerMember = 1000
	before, after := newRoute(1, "a"), newRoute(2, "a")
	after.Placement.Members[0], after.Servers[0].ID = 99, 99
	keyCounts := map[clustermap.ServerID]int{}
	for key := range photoid.Key(keysPerMember * clustermap.ShardCount) {
		first, second := NewView(before).RankCoordinators(key)[0].ID, NewView(after).RankCoordinators(key)[0].ID
		keyCounts[first]++
		require.True(t, first == second || first == 1 || second == 99, "key %d moved between unchanged members", key)
	}
	for _, member := range before.Placement.Members {
		require.InEpsilon(t, keysPerMember, keyCounts[member], 0.15)
	}
}
