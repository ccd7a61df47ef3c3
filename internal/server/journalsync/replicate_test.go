package journalsync

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func failJournalWrites(operation memfs.Operation, path string) error {
	if operation == memfs.Write && strings.Contains(path, ".journal") {
		return syscall.EIO
	}
	return nil
}

// No journal holds the tombstones beforehand, so no poll can spread those that the rounds have not delivered.
func TestReplicationNeedsEveryPageOnAQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustermap.ShardCount, newMemoryFS)
	var tombstones []tombstone.Tombstone
	for key := range photoid.Key(replicationPageLength + 1) {
		tombstones = append(tombstones, tombstone.New(photoid.ID{Volume: testVolume, Key: key}, 100))
	}
	for _, table := range c.tables[clustermap.QuorumSize-1:] {
		getFS(table).SetHook(failJournalWrites)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, c.tables[0].ReplicateTombstones(ctx, testVolume, tombstones[:1]), errcode.Unavailable)

	getFS(c.tables[clustermap.QuorumSize-1]).SetHook(nil)
	require.NoError(t, c.tables[0].ReplicateTombstones(t.Context(), testVolume, tombstones))
	for _, table := range c.tables[:clustermap.QuorumSize] {
		require.Len(t, table.getJournalState(testVolume).Log.Entries, len(tombstones))
	}
}
