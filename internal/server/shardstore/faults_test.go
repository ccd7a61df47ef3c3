package shardstore

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestFailedListingAtStartHidesNoShard(t *testing.T) {
	original, _ := startWithShard(t)
	fs := original.fs.Crash()
	n := nodetest.Start(t, fs, clustermap.NewMap())
	fs.FailCall(0, syscall.EMFILE)
	_, err := Open(n)
	require.ErrorIs(t, err, syscall.EMFILE)
}

// requireReturnFromHungDirectory blocks the first hungOperation on shard files, and then fails the directory's probe.
func (f *fixture) requireReturnFromHungDirectory(hungOperation memfs.Operation, call func()) {
	directory := f.node.Directories.List()[0]
	var isHung, hasReturned atomic.Bool
	f.fs.SetHook(func(operation memfs.Operation, path string) error {
		if operation == hungOperation && strings.Contains(path, string(datadir.Shards)) && isHung.CompareAndSwap(false, true) {
			directory.ReportError(syscall.EIO)
			<-f.t.Context().Done()
		}
		if isHung.Load() {
			return syscall.EIO
		}
		return nil
	})
	go func() {
		call()
		hasReturned.Store(true)
	}()
	require.Eventually(f.t, hasReturned.Load, 30*time.Second, time.Millisecond)
}

// A drop holds the server's fence, for which the next fence and then every order waits.
func TestHungDropEndsWhenItsDirectoryFails(t *testing.T) {
	f, _ := startWithShard(t)
	shardCopy := f.getOnlyReport().ShardCopy
	f.requireReturnFromHungDirectory(memfs.Remove, func() { _ = f.Drop(testVolume, shardCopy) })
}

func TestHungListingDoesNotStopMaintenance(t *testing.T) {
	f, _ := startWithShard(t)
	f.requireReturnFromHungDirectory(memfs.ListDirectory, func() { f.runMaintenance(time.Now()) })
}

func TestHungTransferExpiresWhenItsDirectoryFails(t *testing.T) {
	f := startFixture(t, memfs.New())
	f.beginPartialTransfer()
	f.requireReturnFromHungDirectory(memfs.Remove, func() { f.runMaintenance(time.Now().Add(transferExpiry)) })
	require.Empty(t, f.transfers)
}

func TestShardWithAnIOErrorCountsAfterARestartOnlyIfItReadsBack(t *testing.T) {
	for _, isPermanent := range []bool{true, false} {
		original, path := startWithShard(t)
		contents := original.fs.ReadFiles()[path]
		original.fs.DamageBlock(path, dataOffset)
		original.requireScrubResult(1)
		fs := original.fs.Crash()
		if !isPermanent {
			file, err := fs.Open(path)
			require.NoError(t, err)
			_, err = file.WriteAt(contents, 0)
			require.NoError(t, errors.Join(err, file.Sync()))
		}
		f := startFixture(t, fs)
		require.True(t, f.getOnlyReport().IsCorrupt)
		require.True(t, f.getOnlyReport().AwaitsReadBack)
		f.verifyMarkedCopies(t.Context(), f.node.Directories.List()[0])
		require.False(t, f.getOnlyReport().AwaitsReadBack)
		require.Equal(t, isPermanent, f.getOnlyReport().IsCorrupt)
		require.Equal(t, isPermanent, startFixture(t, fs.Crash()).getOnlyReport().IsCorrupt)
	}
}

func TestShardWithAnUnreadableLastBlockDoesNotCountAfterARestart(t *testing.T) {
	for _, isPermanent := range []bool{true, false} {
		original, path := startWithShard(t)
		contents := original.fs.ReadFiles()[path]
		original.fs.DamageBlock(path, int64(len(contents)-1))
		original.requireScrubResult(1)
		f := startFixture(t, original.fs.Crash())
		require.True(t, f.getOnlyReport().IsCorrupt)
		require.True(t, f.getOnlyReport().AwaitsReadBack)
		if !isPermanent {
			file, err := f.fs.Open(path)
			require.NoError(t, err)
			_, err = file.WriteAt(append(contents, make([]byte, vfs.AlignUp(len(contents))-len(contents))...), 0)
			require.NoError(t, errors.Join(err, file.Truncate(int64(len(contents))), file.Sync()))
		}
		f.verifyMarkedCopies(t.Context(), f.node.Directories.List()[0])
		f = startFixture(t, f.fs.Crash())
		require.Equal(t, isPermanent, f.getOnlyReport().IsCorrupt)
		require.NoError(t, f.Drop(testVolume, f.getOnlyReport().ShardCopy))
		require.NotContains(t, f.fs.Crash().ReadFiles(), path+markFileSuffix)
	}
}

func TestCorruptShardInAStalledDirectoryIsMarked(t *testing.T) {
	f, path := startWithShard(t)
	directory := f.node.Directories.List()[0]
	go func() { _ = directory.RunOperation(func() error { <-t.Context().Done(); return nil }) }()
	require.Eventually(t, func() bool { return !f.node.Directories.HasResponsiveDirectory() }, 30*time.Second, time.Millisecond)
	flipByte(dataOffset)(f, path)
	f.requireScrubResult(1)
	markedSize := int(f.listCopies(testVolume)[0].file.Size()) + 1
	require.Eventually(t, func() bool { return len(f.fs.Crash().ReadFiles()[path]) == markedSize }, 10*time.Second, time.Millisecond)
}
