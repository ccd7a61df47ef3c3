package filedrop

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestReturningDirectoryUndoesNoDiscardRecord(t *testing.T) {
	disk := memfs.New()
	// runServer stores a record of volume in paths, and returns the number of records.
	runServer := func(volume clustermap.VolumeID, paths ...string) int {
		disk = disk.Crash()
		n := nodetest.Start(t, disk, clustermap.NewMap(), paths...)
		defer nodetest.Stop(n)
		var records discardRecords
		records.load(n)
		require.NoError(t, records.storeRecord(n.Directories, volume, &protocol.DiscardRecord{CoversAll: true}))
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
func storeAndReload(t *testing.T, first, second *protocol.DiscardRecord, secondPath string) *protocol.DiscardRecord {
	const volume = 7
	disk := memfs.New()
	runServer := func(record *protocol.DiscardRecord, paths ...string) *protocol.DiscardRecord {
		disk = disk.Crash()
		n := nodetest.Start(t, disk, clustermap.NewMap(), paths...)
		defer nodetest.Stop(n)
		var records discardRecords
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

func TestDirectoryThatMissedADiscardRestoresNoEarlierRecord(t *testing.T) {
	epoch := clustermap.Epoch{Incarnation: 1, Counter: 9}
	current := &protocol.DiscardRecord{CoversAll: true, FenceEpoch: epoch}
	for _, path := range []string{"/a", "/b"} {
		for _, earlier := range []*protocol.DiscardRecord{{CoversAll: true}, {FenceEpoch: epoch}, {CoversAll: true, FenceEpoch: epoch, RetiredEpoch: epoch}} {
			require.Equal(t, current, storeAndReload(t, earlier, current, path))
		}
	}
}

func TestDiscardFileGoldenBytes(t *testing.T) {
	fields := discardFields{Records: map[clustermap.VolumeID]*protocol.DiscardRecord{7: {CoversAll: true, FenceEpoch: clustermap.Epoch{Incarnation: 1, Counter: 2}}}}
	encoded, err := datadir.SalvageFile.Format.Encode(fields)
	require.NoError(t, err)
	require.Equal(t, "42454c4c53414c56"+"00000001"+"0000000d"+"a101a107a2"+"04f5"+"0ea201010202", hex.EncodeToString(encoded[:len(encoded)-checksum.Size]))
}

func TestRecordsOfAnEarlierReleaseOpen(t *testing.T) {
	encoded, err := datadir.SalvageFile.Format.Encode(map[int]map[int]map[int]any{1: {
		7: {2: 9, 3: true, 4: true}, 8: {1: []protocol.ShardCopy{{Generation: 5}}, 2: 9, 10: true, 15: true},
	}})
	require.NoError(t, err)
	var decoded discardFields
	_, err = datadir.SalvageFile.Format.Decode(bytes.NewReader(encoded), &decoded)
	require.NoError(t, err)
	require.Equal(t, map[clustermap.VolumeID]*protocol.DiscardRecord{7: {CoversAll: true}, 8: {}}, decoded.Records)
}
