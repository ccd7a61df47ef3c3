package shardstore

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func refuseWrites(operation memfs.Operation, path string) error {
	switch operation {
	case memfs.Read, memfs.GetSize, memfs.ListDirectory:
		return nil
	}
	if strings.HasPrefix(path, "/data") {
		return syscall.EROFS
	}
	return nil
}

func TestReadOnlyDirectoryServesVerifiedRangesAndReportsNothing(t *testing.T) {
	running, path := startWithShard(t)
	fs := running.fs.Crash()
	require.NoError(t, startFixture(t, fs, "/data", "/other").Close())
	fs = fs.Crash()
	fs.SetHook(refuseWrites)
	running.fs.SetHook(refuseWrites)
	running.node.Directories.List()[0].MarkFailed(syscall.EROFS)
	for _, f := range []*fixture{running, startFixture(t, fs, "/data", "/other")} {
		f.updateReadOnlyShards()
		require.True(t, f.HasShard(testVolume, testGeneration, 0))
		location := f.requireReadable()
		require.NoError(t, f.VerifyRange(testVolume, 0, location))
		require.Empty(t, f.listReports())
		_, err := f.getManifest(&protocol.GetManifestRequest{Volume: testVolume, Generation: testGeneration})
		require.ErrorIs(t, err, errcode.Moved, "no job may rely on it")

		f.fs.EditFile(path, func(contents []byte) []byte {
			contents = append([]byte{}, contents...)
			contents[dataOffset] ^= 1
			return contents
		})
		require.ErrorIs(t, f.VerifyRange(testVolume, 0, location), errcode.Moved)
		require.False(t, f.HasShard(testVolume, testGeneration, 0))
	}
}

func TestHungReadOnlyDirectoryBlocksNoRead(t *testing.T) {
	f, _ := startWithShard(t)
	f.node.Directories.List()[0].MarkFailed(syscall.EROFS)
	f.updateReadOnlyShards()
	f.fs.SetHook(func(memfs.Operation, string) error {
		<-t.Context().Done()
		return nil
	})
	results := make(chan error, 1)
	go func() {
		_, err := f.Find(testNeedles[0].ID, testGeneration)
		results <- err
	}()
	select {
	case err := <-results:
		require.ErrorIs(t, err, errcode.Unavailable)
	case <-time.After(time.Minute):
		t.Fatal("the read waits for the disk")
	}
}

func TestOnlyDirectoryOpensWhileItIsReadOnly(t *testing.T) {
	running, _ := startWithShard(t)
	fs := running.fs.Crash()
	fs.SetHook(refuseWrites)
	knownbug.ExpectFailure(t, "K1054", func() error {
		directories, err := datadir.Options{}.Open(fs, []string{"/data"}, slog.New(slog.DiscardHandler))
		if err != nil {
			require.ErrorIs(t, err, syscall.EROFS)
			return err
		}
		require.NoError(t, directories.Close())
		return nil
	})
}
