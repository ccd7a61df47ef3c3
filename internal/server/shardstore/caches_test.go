package shardstore

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/clockcache"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestShardsStayReadableWithRoomForOneDescriptorAndOneTable(t *testing.T) {
	fs, caches := memfs.New(), shard.Caches{Descriptors: clockcache.New(1), OffsetTables: clockcache.New(1)}
	store, err := openWithCaches(nodetest.Start(t, fs, clustermap.NewMap()), caches)
	require.NoError(t, err)
	f := &fixture{Store: store, t: t, fs: fs, generation: shardtest.Encode(t, testGeneration, testNeedles)}
	require.NoError(t, f.installShard(0))
	require.NoError(t, f.installShard(1))
	isAdopted, err := f.Adopt(t.Context(), testVolume, testGeneration, 0, new(progress.Counter))
	require.NoError(t, err)
	require.True(t, isAdopted)
	var tableSizes []int64
	for index := range 4 {
		expected := testNeedles[index%2]
		section, err := f.FindRecord(t.Context(), expected.ID, testGeneration, 1<<20)
		require.NoError(t, err)
		_, err = f.FindRecord(t.Context(), testNeedles[(index+1)%2].ID, testGeneration, 1<<20) // It evicts the descriptor of section.
		require.NoError(t, err)
		record, err := section.Read()
		require.NoError(t, err)
		require.Equal(t, expected.Record, record.Bytes)
		tableSizes = append(tableSizes, caches.OffsetTables.GetWeight())
	}
	require.EqualValues(t, 1, caches.Descriptors.GetWeight())
	require.InDelta(t, 20, tableSizes[3], 5, "a table of one needle")
	require.NoError(t, f.Close())
	require.Zero(t, caches.Descriptors.GetWeight()+caches.OffsetTables.GetWeight())
}

func TestStartReadsTheHeadersOfAllDisksAtOnce(t *testing.T) {
	const fileCount, readDuration = 4 * maxConcurrentLoads, 10 * time.Millisecond
	paths := []string{"/a", "/b", "/c", "/d"}
	fs := memfs.New()
	f := startFixture(t, fs, paths...)
	for _, directory := range f.node.Directories.List() {
		stop := f.StartRelocation(f.generation.GetHeader(0).GetName(0), directory)
		for range fileCount {
			require.NoError(t, f.installShard(0))
		}
		stop()
	}
	fs = fs.Crash()
	synctest.Test(t, func(t *testing.T) {
		directories, err := datadir.Open(fs, paths, f.node.Logger)
		require.NoError(t, err)
		disks, openCount := map[string]chan struct{}{}, new(atomic.Int64)
		for _, path := range paths {
			disks[path] = make(chan struct{}, 1)
		}
		fs.SetHook(func(operation memfs.Operation, path string) error {
			if disk := disks[path[:2]]; operation == memfs.Open && strings.HasSuffix(path, ".shard") {
				disk <- struct{}{}
				time.Sleep(readDuration)
				openCount.Add(1)
				<-disk
			}
			return nil
		})
		restarted := &node.Node{Directories: directories, Server: f.node.Server, Metrics: f.node.Metrics, Logger: f.node.Logger, MarkChanged: func(clustermap.VolumeID) {}}
		startTime := time.Now()
		_, err = Open(restarted)
		require.NoError(t, err)
		require.EqualValues(t, len(paths)*fileCount, openCount.Load())
		require.Equal(t, fileCount*readDuration, time.Since(startTime))
	})
}

func TestReportReadsNoDisk(t *testing.T) {
	f, _ := startWithShard(t)
	f.fs.SetHook(func(memfs.Operation, string) error { return syscall.EIO })
	report := protocol.VolumeReport{Volume: testVolume}
	f.FillReport(&report)
	require.True(t, report.Shards[0].IsVerified)
	// A failed write probe would remove the shard from the report.
	f.fs.SetHook(func(_ memfs.Operation, path string) error {
		if strings.HasSuffix(path, ".shard") {
			return syscall.EIO
		}
		return nil
	})
	require.False(t, f.getOnlyReport().IsVerified, "after CheckVerifiedCopies")
}
