package journalsync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

const testVolume clustermap.VolumeID = 1

var testPhoto = photoid.ID{Volume: testVolume, Key: 5, Cookie: 6}

// testCluster is a set of servers on loopback, each with its own map. The first 14 hold testVolume.
type testCluster struct {
	t             testing.TB
	tables        []*Table
	placement     *clustermap.Placement
	residentLimit int
}

func newMemoryFS() vfs.FS { return memfs.New() }

func startCluster(t testing.TB, serverCount int, newFS func() vfs.FS) *testCluster {
	c := newCluster(t, serverCount, newFS, tombstone.DefaultResidentLimit)
	c.commitEpoch(c.assignMembers)
	c.waitForSyncedEpoch(c.tables[:clustermap.ShardCount]...)
	return c
}

// newCluster returns running servers without a journal.
func newCluster(t testing.TB, serverCount int, newFS func() vfs.FS, residentLimit int) *testCluster {
	c := &testCluster{t: t, residentLimit: residentLimit, placement: &clustermap.Placement{Volume: testVolume, Epoch: clustermap.Epoch{Incarnation: 3}}}
	for range serverCount {
		c.tables = append(c.tables, c.startServer(newFS()))
	}
	for _, table := range c.tables {
		c.copyAddresses(table.node.Map)
	}
	return c
}

func (c *testCluster) assignMembers(placement *clustermap.Placement) {
	for slot := range placement.Members {
		placement.Members[slot] = c.tables[slot].node.ID
	}
}

func (c *testCluster) copyAddresses(destination *clustermap.Map) {
	for _, table := range c.tables {
		destination.MergeServers(table.node.Self())
	}
}

func (c *testCluster) startServer(fs vfs.FS) *Table {
	clusterMap := clustermap.NewMap()
	c.copyAddresses(clusterMap)
	table, err := openWithLimit(nodetest.Start(c.t, fs, clusterMap), c.residentLimit)
	require.NoError(c.t, err)
	go table.Run(c.t.Context())
	c.t.Cleanup(func() { _ = table.Close() })
	return table
}

func stopServers(tables ...*Table) {
	for _, table := range tables {
		_ = table.Close()
		nodetest.Stop(table.node)
	}
}

func getFS(table *Table) *memfs.FS {
	return table.node.Directories.FS.(*datadir.CheckedFS).FS.(*memfs.FS)
}

// commitEpoch tells the first server alone of a new placement.
func (c *testCluster) commitEpoch(change func(*clustermap.Placement)) {
	c.placement = new(*c.placement)
	c.placement.Epoch.Counter++
	change(c.placement)
	require.NoError(c.t, c.tables[0].ApplyRoute(&clustermap.Route{Placement: c.placement}))
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, 20*time.Second, 200*time.Microsecond)
}

func (c *testCluster) waitForSyncedEpoch(tables ...*Table) {
	c.t.Helper()
	for _, table := range tables {
		c.waitUntil(func() bool {
			status := table.getStatus(c.placement.Volume)
			return status.SyncedEpoch == c.placement.Epoch && status.IsClaimed
		})
	}
}

// readIsDeleted retries until the server has synced, and then checks its journal.
func (c *testCluster) readIsDeleted(table *Table, id photoid.ID) bool {
	c.t.Helper()
	c.waitUntil(func() bool { return table.WaitForFullSync(c.t.Context(), id.Volume) == nil })
	return hasTombstone(table, id)
}

// hasTombstone panics if the journal cannot tell, which needs an archive.
func hasTombstone(table *Table, id photoid.ID) bool {
	isDeleted, err := table.IsDeleted(id)
	if err != nil {
		panic(err)
	}
	return isDeleted
}
