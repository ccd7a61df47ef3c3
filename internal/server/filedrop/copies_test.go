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

// storeAndReload stores first in two directories and second in only one, and returns the record of a start with both.
func storeAndReload(t *testing.T, first, second *protocol.SalvageRecord, secondPath string) *protocol.SalvageRecord {
	const volume = 7
	disk := memfs.New()
	runServer := func(record *protocol.SalvageRecord, paths ...string) *protocol.SalvageRecord {
		disk = disk.Crash()
		n := nodetest.Start(t, disk, clustermap.NewMap(), paths...)
		defer nodetest.Stop(n)
		var records salvageRecords
		records.load(n)
		if record != nil {
			require.NoError(t, records.storeRecord(n.Directories, volume, record))
		}
		return records.getRecord(volume)
	}
	runServer(first, "/a", "/b")
	runServer(second, secondPath)
	return runServer(nil, "/a", "/b")
}

func TestDirectoryThatMissedASalvageCoversNoFileAgain(t *testing.T) {
	intact, failed, log := protocol.ShardCopy{ShardIndex: 1}, protocol.ShardCopy{ShardIndex: 2}, &protocol.ReplicaReport{NeedleCount: 3}
	retiredEpoch := clustermap.Epoch{Incarnation: 1, Counter: 9}
	for _, path := range []string{"/a", "/b"} {
		first := &protocol.SalvageRecord{Shards: []protocol.ShardCopy{intact, failed}, LogNeedleCount: 3, IsLogChecked: true}
		require.True(t, storeAndReload(t, first, nil, path).CoversLog(log))
		second := &protocol.SalvageRecord{Shards: []protocol.ShardCopy{intact}, LogNeedleCount: 3, IsLogChecked: true, HasDamagedLog: true, RetiredEpoch: retiredEpoch}
		require.Equal(t, second, storeAndReload(t, first, second, path))

		superseded, current := &protocol.SalvageRecord{CoversAll: true}, &protocol.SalvageRecord{FenceEpoch: retiredEpoch, IsLogChecked: true}
		require.Equal(t, current, storeAndReload(t, superseded, current, path))
	}
}

func TestPartialRecordOfAnEarlierReleaseCoversNoLog(t *testing.T) {
	require.False(t, storeAndReload(t, &protocol.SalvageRecord{LogNeedleCount: 3}, nil, "/a").CoversLog(&protocol.ReplicaReport{NeedleCount: 3}))
}
