package journalsync

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

const archivedTestCount = 1000

// startArchivedCluster returns 15 servers, of which the 14 members have the tombstone of testPhoto only on disk.
func startArchivedCluster(t *testing.T) *testCluster {
	c := newCluster(t, clustermap.ShardCount+1, newMemoryFS, 0)
	tombstones := make([]tombstone.Tombstone, archivedTestCount)
	for index := range tombstones {
		tombstones[index] = tombstone.Tombstone{Key: photoid.Key(index + 1), Cookie: testPhoto.Cookie, RecordSize: 100}
	}
	c.placement.Epoch.Counter++
	c.assignMembers(c.placement)
	// No member polls before all have the tombstones, because a late poll for them would load an archive.
	for _, table := range c.tables[:clustermap.ShardCount] {
		table.node.Map.MergeRoute(&clustermap.Route{Placement: c.placement})
		require.NoError(t, table.journals.GetOrCreate(testVolume, tombstone.Intact).Append(tombstone.Update{Placement: c.placement, Tombstones: tombstones}))
	}
	for _, table := range c.tables[:clustermap.ShardCount] {
		c.waitUntil(func() bool {
			// The use of any other journal evicts that of testVolume.
			_, _ = table.journals.GetOrCreate(testVolume+1, tombstone.Intact).Verify()
			return table.getJournalState(testVolume).Log.CountArchived() > 0
		})
	}
	c.waitForSyncedEpoch(c.tables[:clustermap.ShardCount]...)
	return c
}

func TestNewMemberCatchesUpFromArchives(t *testing.T) {
	c := startArchivedCluster(t)
	joining := c.tables[clustermap.ShardCount]
	c.commitEpoch(func(placement *clustermap.Placement) { placement.Members[13] = joining.node.ID })
	require.True(t, c.readIsDeleted(joining, testPhoto))
	require.EqualValues(t, archivedTestCount, joining.GetJournalSummary(testVolume).Count)
}

func TestMemberCatchesUpAfterItLosesAnArchive(t *testing.T) {
	c := startArchivedCluster(t)
	table := c.tables[3]
	require.NoError(t, getFS(table).Remove(table.node.Directories.List()[0].Join(datadir.Journals, testVolume.String()+".journal")))
	c.waitUntil(func() bool {
		isDeleted, err := table.IsDeleted(testPhoto)
		if !isDeleted && errcode.Classify(err) != errcode.NotSynced {
			t.Errorf("IsDeleted returns false and %v, expected true or NotSynced", err)
		}
		return isDeleted && table.GetJournalSummary(testVolume).Condition == tombstone.Intact
	})
	c.waitForSyncedEpoch(table)
	require.Equal(t, 1, table.getStatus(testVolume).LossCount)
	require.Equal(t, c.tables[0].GetJournalSummary(testVolume), table.GetJournalSummary(testVolume))
}

func TestBarrierNeedsNoArchive(t *testing.T) {
	c := startArchivedCluster(t)
	recent := photoid.ID{Volume: testVolume, Key: archivedTestCount + 1, Cookie: 1}
	for _, table := range c.tables[:clustermap.ShardCount] {
		getFS(table).SetHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.Read && strings.HasSuffix(path, ".journal") {
				t.Errorf("server reads %s, expected no read of a journal", path)
			}
			return nil
		})
	}
	for _, table := range c.tables[:clustermap.QuorumSize] {
		require.NoError(t, table.persistReceived(testVolume, nil, []tombstone.Tombstone{tombstone.New(recent, 100)}))
	}
	require.True(t, c.readIsDeleted(c.tables[13], recent))
	require.False(t, c.readIsDeleted(c.tables[13], photoid.ID{Volume: testVolume, Key: archivedTestCount + 2}))
}

// A delete may take readbarrier.QuorumTimeout, but its check of the existence fails once a load has taken datadir.StallTimeout.
func TestDeleteWaitsForASlowLoadOfAnArchive(t *testing.T) {
	table := startArchivedCluster(t).tables[0]
	var delay sync.Once
	getFS(table).SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Read && strings.HasSuffix(path, ".journal") {
			delay.Do(func() { time.Sleep(2 * datadir.StallTimeout) })
		}
		return nil
	})
	knownbug.ExpectFailure(t, "K1106", func() error {
		_, err := table.IsDeleted(testPhoto)
		if err != nil {
			require.ErrorContains(t, err, "the disk has not returned them")
		}
		return err
	})
}
