package filedrop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestReturningDirectoryUndoesNoSalvageRecord(t *testing.T) {
	disk := memfs.New()
	// runServer stores a record of volume in paths, and returns the number of records.
	runServer := func(volume clustermap.VolumeID, paths ...string) int {
		disk = disk.Crash()
		n := nodetest.Start(t, disk, clustermap.NewMap(), paths...)
		defer nodetest.Stop(n)
		var records salvageRecords
		records.load(n)
		require.NoError(t, records.storeRecord(n.Directories, volume, &protocol.SalvageRecord{CoversAll: true}))
		return len(records.stored.Load().Records)
	}
	runServer(1, "/a", "/b")
	runServer(2, "/a")
	runServer(3, "/b")
	for _, paths := range [][]string{{"/a", "/b"}, {"/a"}, {"/b"}} {
		require.Equal(t, 3, runServer(1, paths...), "directories %v", paths)
	}
}
