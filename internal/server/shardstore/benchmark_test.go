package shardstore

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

func makeFullVolumeNeedles() []shardtest.Needle {
	return shardtest.MakeNeedles(slices.Repeat([]int{shardtest.MinRecordSize}, 100_000)...)
}

// writeSparseFile writes a shard file of the right size that holds only its header.
func writeSparseFile(b *testing.B, path string, header *shard.Header) {
	_, err := shard.Create(vfs.OS, path, header)
	require.NoError(b, err)
	require.NoError(b, os.Rename(path+vfs.TemporarySuffix, path))
	file, err := shard.Open(vfs.OS, path)
	require.NoError(b, err)
	require.NoError(b, errors.Join(os.Truncate(path, file.Size()), file.Close()))
}

func measureHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle frees the objects that had finalizers.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkOpen loads 1,400 shards of 3 GB, each with the index of 100,000 needles.
func BenchmarkOpen(b *testing.B) {
	const shardCount = 1400
	n := *nodetest.Start(b, vfs.OS, clustermap.NewMap())
	header := shardtest.Encode(b, testGeneration, makeFullVolumeNeedles()).GetHeader(0)
	header.NeedleBytes[0] = 3e9
	for range shardCount {
		header.Volume++
		writeSparseFile(b, n.Directories.List()[0].Join(datadir.Shards, header.GetName(1).String()), header)
	}
	for b.Loop() {
		n.Server = transport.NewServer(transport.ServerConfig{Logger: n.Logger})
		store, err := Open(&n)
		b.StopTimer()
		require.NoError(b, err)
		require.Len(b, store.ListVolumes(), shardCount)
		require.False(b, store.listCopies(header.Volume)[0].isCorrupt.Load())
		openHeapBytes := measureHeapBytes()
		require.NoError(b, store.Close())
		b.ReportMetric((openHeapBytes-measureHeapBytes())/shardCount, "heap-B/shard")
		b.StartTimer()
	}
}

// BenchmarkFindSection is the store's part of a direct read, from the page cache.
func BenchmarkFindSection(b *testing.B) {
	n, needles := nodetest.Start(b, vfs.OS, clustermap.NewMap()), makeFullVolumeNeedles()
	generation := shardtest.Encode(b, testGeneration, needles)
	generation.WriteFile(b, vfs.OS, n.Directories.List()[0].Join(datadir.Shards, generation.GetHeader(0).GetName(1).String()), 0)
	store, err := Open(n)
	require.NoError(b, err)
	defer store.Close()
	b.ReportAllocs()
	for index := 0; b.Loop(); index = (index + 7919*clustermap.DataShardCount) % len(needles) {
		location, err := store.Find(needles[index].ID, testGeneration)
		if err == nil {
			_, err = store.GetSection(testVolume, 0, location)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
