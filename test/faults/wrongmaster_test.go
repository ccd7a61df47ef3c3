package faults

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const wrongRoundCount = 30

// listDataFiles returns the paths of the volume's shards and logs on all running servers.
func (v *volume) listDataFiles() (paths []string) {
	for _, server := range v.listRunningServers() {
		paths = slices.Concat(paths, v.listFiles(server, datadir.Shards), v.listFiles(server, datadir.Replicas))
	}
	return paths
}

// drawWrongPlacement returns a well-formed placement in which any field may differ from actual.
func drawWrongPlacement(random *rand.Rand, actual *clustermap.Placement, servers []clustermap.Server) *clustermap.Placement {
	wrong := *actual
	wrong.State, wrong.Replicas = []clustermap.State{clustermap.Sealed, clustermap.Retired, clustermap.State(random.IntN(int(clustermap.Retired)))}[random.IntN(3)], nil
	wrong.Generation = []clustermap.Generation{actual.Generation, actual.Generation + 1, 0}[random.IntN(3)]
	for range []int{0, 1, 4, clustermap.ShardCount}[random.IntN(4)] {
		wrong.Members[random.IntN(clustermap.ShardCount)] = servers[random.IntN(len(servers))].ID
	}
	return &wrong
}

// buildDropOrder names every file on server, except those that the server needs under the order's own placement.
func (v *volume) buildDropOrder(server *localcluster.Node, route *clustermap.Route) protocol.DropOrder {
	var id clustermap.ServerID
	require.NoError(v.T, id.UnmarshalText([]byte(server.ID)))
	placement := route.Placement
	slot, isMember := placement.FindSlot(id)
	dropsLogs := placement.State >= clustermap.Sealed
	order := protocol.DropOrder{Order: protocol.Order{Incarnation: placement.Epoch.Incarnation, Route: route}, Replica: dropsLogs, UnreadableLog: dropsLogs, Journal: !isMember}
	for _, path := range v.listFiles(server, datadir.Shards) {
		if name, _ := shard.ParseName(filepath.Base(path)); !isMember || name.ShardIndex != slot || name.Generation != placement.Generation {
			order.Shards = append(order.Shards, protocol.ShardCopy{Generation: name.Generation, ShardIndex: name.ShardIndex, InstallID: name.InstallID})
		}
	}
	return order
}

// The test takes the role of the master, for a sealed and a writable volume, which have no obsolete file.
func TestWrongMasterErasesNoFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	volumes := []*volume{c.createSealedVolume(), c.fillVolume()}
	var servers []clustermap.Server
	for _, server := range c.getStatus().Servers {
		servers = append(servers, server.Server)
	}
	actual := []*clustermap.Placement{volumes[0].getPlacement(), volumes[1].getPlacement()}
	expectedFiles := [][]string{volumes[0].listDataFiles(), volumes[1].listDataFiles()}
	c.KillNodes(c.Masters()...)

	random := rand.New(rand.NewPCG(1, 0))
	sendOrders := func(round int, selectPlacement func(*clustermap.Placement) *clustermap.Placement) {
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		defer cancel()
		routes := make([]*clustermap.Route, len(volumes))
		for index := range volumes {
			routes[index] = &clustermap.Route{Placement: selectPlacement(actual[index]), Servers: servers}
			routes[index].Placement.Epoch.Counter += uint64(round)
		}
		// The second order finds the placement on every member.
		for range 2 {
			var calls sync.WaitGroup
			for _, server := range c.listRunningServers() {
				orders := []protocol.DropOrder{volumes[0].buildDropOrder(server, routes[0]), volumes[1].buildDropOrder(server, routes[1])}
				orders[0].DiscardsOmitted, orders[1].DiscardsOmitted = round%2 == 0, round%2 == 0
				calls.Go(func() { _, _ = protocol.Drop.Call(ctx, c.connections, newPeer(server), &orders) })
			}
			calls.Wait()
		}
		for index, v := range volumes {
			require.Equal(t, expectedFiles[index], v.listDataFiles(), "round %d, placement %+v", round, routes[index].Placement)
		}
	}
	for round := range wrongRoundCount {
		sendOrders(round+1, func(placement *clustermap.Placement) *clustermap.Placement {
			return drawWrongPlacement(random, placement, servers)
		})
	}
}

// A volume is created with the ID of a sealed one, as by masters that have lost their log.
func TestVolumeIDCollisionKeepsTheOlderShards(t *testing.T) {
	t.Parallel()
	older := startCluster(t, localcluster.Config{}).createSealedVolume()
	olderFiles, created := older.listDataFiles(), *older.getPlacement()
	created.Epoch = clustermap.Epoch{Incarnation: created.Epoch.Incarnation + 1, Counter: 1}
	created.State, created.Generation, created.SizeLimit = clustermap.Writable, 0, 1<<30
	created.Replicas = created.Members[:clustermap.ReplicaCount]
	order := protocol.Order{Incarnation: created.Epoch.Incarnation, Route: &clustermap.Route{Placement: &created}}
	_, err := protocol.ApplyPlacements.Call(t.Context(), older.connections, newPeer(older.listMembers()[0]), &[]protocol.Order{order})
	require.NoError(t, err)
	older.waitForCondition("the masters have the new volume", func() bool { return older.getPlacement().Epoch.Incarnation >= created.Epoch.Incarnation })

	// Each operation ends only when the leader awaits no further drop.
	older.runOperation("seal")
	older.runOperation("scrub")
	require.Len(t, older.listDataFiles(), 2*clustermap.ShardCount)
	require.Subset(t, older.listDataFiles(), olderFiles)
}
