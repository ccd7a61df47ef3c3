package memfs

import (
	"bytes"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const testPath = "/file"

func openSyncedFile(t *testing.T, contents string) (*FS, vfs.File) {
	fs := New()
	require.NoError(t, vfs.ReplaceFile(fs, testPath, []byte(contents)))
	file, err := fs.Open(testPath)
	require.NoError(t, err)
	return fs, file
}

func readContents(t *testing.T, fs *FS) string {
	contents, err := vfs.ReadFile(fs, testPath)
	require.NoError(t, err)
	return string(contents)
}

func TestCrashKeepsOnlySyncedState(t *testing.T) {
	fs, file := openSyncedFile(t, "synced")
	_, err := file.WriteAt([]byte("unsynced"), 0)
	require.NoError(t, err)
	require.NoError(t, fs.Rename(testPath, "/renamed"))
	crashed := fs.Crash()
	require.Equal(t, "synced", readContents(t, crashed))
	_, err = crashed.Open("/renamed")
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestFailedSyncLosesWrites(t *testing.T) {
	fs, file := openSyncedFile(t, "old")
	_, err := file.WriteAt([]byte("new"), 0)
	require.NoError(t, err)
	fs.FailCall(0, syscall.EIO)
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	require.NoError(t, file.Sync())
	require.Equal(t, "new", readContents(t, fs))
	require.Equal(t, "old", readContents(t, fs.Crash()))
}

func TestCrashTornKeepsEverySubsetOfSectors(t *testing.T) {
	fs, file := openSyncedFile(t, "")
	_, err := file.WriteAt(bytes.Repeat([]byte{1}, 2*sectorSize), 0)
	require.NoError(t, err)
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		contents := readContents(t, fs.CrashTorn(seed))
		require.Equal(t, contents, readContents(t, fs.CrashTorn(seed)))
		outcomes[contents] = true
	}
	require.Len(t, outcomes, 4)
}

func TestWritePastCapacityIsPartial(t *testing.T) {
	fs, file := openSyncedFile(t, "ab")
	fs.SetCapacity(3)
	count, err := file.WriteAt([]byte("cd"), 2)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, 1, count)
	require.Equal(t, "abc", readContents(t, fs))
}
