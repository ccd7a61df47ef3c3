package vfs_test

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// runOnEachFS holds the in-memory file system to the behaviour of the real one.
func runOnEachFS(t *testing.T, test func(t *testing.T, fs vfs.FS, directory string)) {
	for name, fs := range map[string]vfs.FS{"os": vfs.OS, "memfs": memfs.New()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "parent", "child")
			require.NoError(t, fs.CreateDirectory(directory))
			test(t, fs, directory)
		})
	}
}

func TestFileOperations(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, fs vfs.FS, directory string) {
		path := filepath.Join(directory, "file")
		file, err := fs.Create(path)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("ab"), 2)
		require.NoError(t, err)
		require.NoError(t, file.WriteDirectAt(4, []byte("c"), []byte("d")))
		require.NoError(t, file.WriteBack(t.Context(), ioscheduler.Seal, 6))
		require.NoError(t, file.Truncate(5))
		require.NoError(t, file.Truncate(6))
		file.Preallocate(0, 1<<20)
		require.NoError(t, file.Sync())
		contents, err := vfs.ReadFile(fs, path)
		require.NoError(t, err)
		require.Equal(t, "\x00\x00abc\x00", string(contents))
		count, err := file.ReadDirectAt(contents, 3)
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, "bc\x00", string(contents[:count]))

		require.NoError(t, fs.Remove(path))
		section, err := vfs.Section{File: file, Offset: 2, Length: 3}.Read()
		require.NoError(t, err)
		require.Equal(t, "abc", string(section.Bytes))
		_, err = vfs.Section{File: file, Offset: 2, Length: 5}.Read()
		require.ErrorIs(t, err, io.EOF)

		require.NoError(t, file.Close())
		_, err = file.ReadAt(contents, 0)
		require.ErrorIs(t, err, os.ErrClosed)
		require.Error(t, file.Sync())
	})
}

func TestDirectoryOperations(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, fs vfs.FS, directory string) {
		require.NoError(t, vfs.ReplaceFile(fs, filepath.Join(directory, "b"), nil))
		require.NoError(t, fs.CreateDirectory(filepath.Join(directory, "a")))
		names, err := fs.ListDirectory(directory)
		require.NoError(t, err)
		require.Equal(t, []string{"a", "b"}, names)

		missingPath := filepath.Join(directory, "missing")
		_, err = fs.Open(missingPath)
		require.ErrorIs(t, err, os.ErrNotExist)
		_, err = fs.Create(filepath.Join(missingPath, "file"))
		require.ErrorIs(t, err, os.ErrNotExist)
		require.ErrorIs(t, fs.Remove(missingPath), os.ErrNotExist)

		usage, err := fs.GetUsage(directory)
		require.NoError(t, err)
		require.Positive(t, usage.FreeBytes)
		require.GreaterOrEqual(t, usage.CapacityBytes, usage.FreeBytes)
	})
}

func TestDirectoryLockIsExclusive(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, fs vfs.FS, directory string) {
		for range 2 {
			lock, err := fs.LockDirectory(directory)
			require.NoError(t, err)
			_, err = fs.LockDirectory(directory)
			require.ErrorIs(t, err, syscall.EWOULDBLOCK)
			require.NoError(t, lock.Close())
		}
	})
}

func TestReplaceFileIsAtomicAtEveryStep(t *testing.T) {
	for callIndex, hasFailed := 0, func() bool { return true }; hasFailed(); callIndex++ {
		fs := memfs.New()
		require.NoError(t, vfs.ReplaceFile(fs, "/file", []byte("old")))
		hasFailed = fs.FailCall(callIndex, syscall.EIO)
		expected := []string{"new"}
		if err := vfs.ReplaceFile(fs, "/file", []byte("new")); hasFailed() {
			require.ErrorIs(t, err, syscall.EIO)
			expected = append(expected, "old")
		}
		for seed := range uint64(20) {
			contents, err := vfs.ReadFile(fs.CrashTorn(seed), "/file")
			require.NoError(t, err)
			require.Contains(t, expected, string(contents))
		}
	}
}
