package journalsync

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestBlockedJournalSyncDelaysOnlyItsVolume(t *testing.T) {
	c := startParallelTest(t)
	stopServers(c.tables[clustermap.QuorumSize:]...)
	survivors, slow := c.tables[:clustermap.QuorumSize], c.tables[1]
	other := *c.placement
	other.Volume++
	for _, table := range survivors {
		require.NoError(t, table.ApplyRoute(&clustermap.Route{Placement: &other}))
	}
	var isBlocked atomic.Bool
	released := make(chan struct{})
	releaseSyncs := sync.OnceFunc(func() { close(released) })
	defer releaseSyncs()
	getFS(slow).SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Sync && strings.Contains(path, testVolume.String()) {
			isBlocked.Store(true)
			<-released
		}
		return nil
	})
	require.NoError(t, c.tables[0].persistReceived(testVolume, nil, []tombstone.Tombstone{{Key: testPhoto.Key, Cookie: testPhoto.Cookie}}))
	require.ErrorIs(t, slow.WaitForFullSync(t.Context(), testVolume), errcode.NotSynced)
	c.waitUntil(func() bool { return slow.hasStalledWrites(testVolume) })
	require.False(t, slow.hasStalledWrites(other.Volume))
	c.commitEpoch(func(*clustermap.Placement) {})
	c.waitUntil(isBlocked.Load)

	for _, table := range survivors {
		c.waitUntil(func() bool { return table.WaitForFullSync(t.Context(), other.Volume) == nil })
	}
	releaseSyncs()
	c.waitForSyncedEpoch(survivors...)
	require.True(t, c.readIsDeleted(slow, testPhoto))
	c.waitUntil(func() bool { return !slow.hasStalledWrites(testVolume) })
}
