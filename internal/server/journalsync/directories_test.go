package journalsync

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// storeTestTombstone confirms a delete on a server with the one directory /data, and returns its disk at that time.
func storeTestTombstone(t *testing.T) *memfs.FS {
	table, err := Open(nodetest.Start(t, memfs.New(), clustermap.NewMap()))
	require.NoError(t, err)
	// No background task runs, so the disk holds only what the confirmation has waited for.
	require.NoError(t, table.Close())
	placement := &clustermap.Placement{Volume: testVolume, Epoch: clustermap.Epoch{Counter: 1}, MoveTarget: table.node.ID}
	tombstones := tombstone.EncodeList([]tombstone.Tombstone{tombstone.New(testPhoto, 0)})
	_, err = table.storeTombstones(&protocol.TombstoneRequest{Route: &clustermap.Route{Placement: placement}, Tombstones: tombstones})
	require.NoError(t, err)
	return getFS(table).Crash()
}

func TestJournalIsRecordedBeforeADeleteIsConfirmed(t *testing.T) {
	n := nodetest.Start(t, storeTestTombstone(t), clustermap.NewMap())
	require.Contains(t, n.Directories.ListExpectedFiles(datadir.Journals), testVolume)
}

func TestJournalLeavesADirectoryThatFailsDuringTheStart(t *testing.T) {
	fs := storeTestTombstone(t)
	n := nodetest.Start(t, fs, clustermap.NewMap(), "/data", "/other")
	failing := n.Directories.List()[0]
	fs.SetHook(func(operation memfs.Operation, path string) error {
		switch {
		case operation == memfs.Read && strings.HasPrefix(path, "/data/journals/"):
			failing.ReportError(syscall.EIO)
			require.Eventually(t, failing.IsFailed, time.Minute, time.Millisecond)
		case operation == memfs.Create && strings.HasPrefix(path, "/data/"):
			return syscall.EIO
		}
		return nil
	})
	table, err := Open(n)
	require.NoError(t, err)
	require.NoError(t, table.Close())
	_, err = vfs.ReadFile(fs, "/other/journals/00000001.journal")
	require.NoError(t, err)
}
