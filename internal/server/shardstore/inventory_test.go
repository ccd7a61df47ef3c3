package shardstore

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func resizeFile(size int64) func(*fixture, string) {
	return func(f *fixture, path string) {
		file, err := f.fs.Open(path)
		require.NoError(f.t, err)
		require.NoError(f.t, file.Truncate(size))
	}
}

func flipByte(offset int64) func(*fixture, string) {
	return func(f *fixture, path string) { shardtest.FlipByte(f.t, f.fs, path, offset) }
}

var damageCases = map[string]struct {
	apply            func(f *fixture, path string)
	isDetectedAtOpen bool
}{
	"data":      {apply: flipByte(dataOffset)},
	"index":     {apply: flipByte(indexOffset)},
	"checksums": {apply: flipByte(checksumsOffset)},
	"removed":   {apply: func(f *fixture, path string) { require.NoError(f.t, f.fs.Remove(path)) }},
	"header":    {flipByte(20), true},
	"empty":     {resizeFile(0), true},
	"truncated": {resizeFile(indexOffset), true},
	"extended":  {resizeFile(1 << 20), true},
	"replaced":  {func(f *fixture, path string) { f.generation.WriteFile(f.t, f.fs, path, 1) }, true},
}

func TestScrubAndAdoptionDetectDamage(t *testing.T) {
	for name, damage := range damageCases {
		t.Run(name, func(t *testing.T) {
			scrubbed, path := startWithShard(t)
			damage.apply(scrubbed, path)
			scrubbed.requireScrubResult(1)

			f, path := startWithShard(t)
			damage.apply(f, path)
			isAdopted, err := f.Adopt(t.Context(), testVolume, testGeneration, 0, new(progress.Counter))
			require.NoError(t, err)
			require.False(t, isAdopted)
			f.dropCorruptCopy()
		})
	}
}

func (f *fixture) dropCorruptCopy() {
	report := f.getOnlyReport()
	require.True(f.t, report.IsCorrupt)
	require.False(f.t, report.IsVerified)
	require.NoError(f.t, f.Drop(testVolume, report.ShardCopy))
	require.Empty(f.t, f.ListVolumes())
	require.Empty(f.t, startFixture(f.t, f.fs.Crash()).listFiles())
}

func TestOpenReportsDamagedFile(t *testing.T) {
	for name, damage := range damageCases {
		if damage.isDetectedAtOpen {
			t.Run(name, func(t *testing.T) {
				f, path := startWithShard(t)
				damage.apply(f, path)
				nodetest.Stop(f.node)
				startFixture(t, f.fs).dropCorruptCopy()
			})
		}
	}
}

func TestRemovedFileIsDetectedWithoutScrub(t *testing.T) {
	for _, detectRemoval := range []func(*fixture){func(f *fixture) { f.runMaintenance(time.Now()) }, func(f *fixture) { f.listReports() }} {
		f, path := startWithShard(t)
		require.NoError(t, f.fs.Remove(path))
		detectRemoval(f)
		require.True(t, f.listCopies(testVolume)[0].isCorrupt.Load())
		f.requireReadable()
	}
}

func TestRemovedFileIsDetectedInAStalledDirectory(t *testing.T) {
	f, path := startWithShard(t)
	f.node.Directories.List()[0].RunUntilStalled(func() { <-t.Context().Done() })
	require.Eventually(t, func() bool { return !f.node.Directories.HasResponsiveDirectory() }, 5*time.Second, time.Millisecond)
	require.NoError(t, f.fs.Remove(path))
	f.runMaintenance(time.Now())
	require.Eventually(t, f.listCopies(testVolume)[0].isCorrupt.Load, 5*time.Second, time.Millisecond)
}

func TestDescriptorLimitIsNotCorruption(t *testing.T) {
	f, _ := startWithShard(t)
	f.fs.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Open {
			return syscall.EMFILE
		}
		return nil
	})
	_, err := f.Scrub(t.Context(), testVolume, new(progress.Counter))
	require.Error(t, err)
	f.fs.SetHook(nil)
	f.requireScrubResult(0)
}

func TestAdoptionDefeatsDelayedDrop(t *testing.T) {
	original, _ := startWithShard(t)
	f := startFixture(t, original.fs.Crash())
	before := f.getOnlyReport()
	require.False(t, before.IsVerified)
	isAdopted, err := f.Adopt(t.Context(), testVolume, testGeneration, 0, new(progress.Counter))
	require.NoError(t, err)
	require.True(t, isAdopted)
	require.NoError(t, f.Drop(testVolume, before.ShardCopy))
	require.True(t, f.getOnlyReport().IsVerified)
	require.Equal(t, f.getOnlyReport().ShardCopy, startFixture(t, f.fs.Crash()).getOnlyReport().ShardCopy)
	f.requireReadable()
}

func TestForeignFileIsNeverDeleted(t *testing.T) {
	for name, replaceFile := range map[string]func(*fixture, string){
		"other cluster": func(f *fixture, path string) {
			f.generation.Cluster++
			f.generation.WriteFile(t, f.fs, path, 0)
		},
		"other version": func(f *fixture, path string) {
			header, err := fileheader.Format{Magic: "BELLSHRD", Version: 2}.Encode(nil)
			require.NoError(t, err)
			require.NoError(t, vfs.ReplaceFile(f.fs, path, header))
		},
	} {
		f, path := startWithShard(t)
		replaceFile(f, path)
		shardCopy := f.getOnlyReport().ShardCopy
		for _, store := range []*fixture{f, startFixture(t, f.fs.Crash())} {
			require.NoError(t, store.Drop(testVolume, shardCopy), name)
			require.Empty(t, store.ListVolumes(), name)
			require.Len(t, store.listFiles(), 1, name)
		}
	}
}

func TestFilesAreLoadedWhenServerJoinsCluster(t *testing.T) {
	fs := memfs.New()
	n := nodetest.Start(t, fs, clustermap.NewMap())
	var err error
	n.Directories, err = datadir.Open(fs, []string{"/new"}, n.Logger)
	require.NoError(t, err)
	generation := shardtest.Encode(t, testGeneration, testNeedles)
	generation.WriteFile(t, fs, "/new/shards/"+generation.GetHeader(0).GetName(1).String(), 0)
	store, err := Open(n)
	require.NoError(t, err)
	require.Empty(t, store.ListVolumes())
	require.NoError(t, n.Directories.JoinCluster(nodetest.Cluster))
	store.runMaintenance(time.Now())
	require.True(t, store.HasShard(testVolume, testGeneration, 0))
}

func TestFailedDirectoryLosesOnlyItsShards(t *testing.T) {
	f := startFixture(t, memfs.New(), "/intact", "/failed")
	for shardIndex, directory := range f.node.Directories.List() {
		f.generation.WriteFile(t, f.fs, directory.Join(datadir.Shards, f.generation.GetHeader(shardIndex).GetName(1).String()), shardIndex)
	}
	f = startFixture(t, f.fs.Crash(), "/intact", "/failed")
	scrubCtx, endScrub := context.WithCancel(t.Context())
	f.fs.SetHook(func(_ memfs.Operation, path string) error {
		if !strings.HasPrefix(path, "/failed") {
			return nil
		}
		// The write probe waits, because the scrub would otherwise return the failure of the directory.
		if !strings.HasPrefix(path, "/failed/shards") {
			<-scrubCtx.Done()
		}
		return syscall.EIO
	})
	f.requireScrubResult(1)
	endScrub()
	require.Eventually(t, func() bool { return len(f.listReports()) == 1 }, 10*time.Second, time.Millisecond)
	f.requireReadable()
	require.NoError(t, f.installShard(1))
}
