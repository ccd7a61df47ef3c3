package memfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// newTwoDisks returns the synced files /a/file and /ab/file, and the first one open.
func newTwoDisks(t *testing.T) (*memfs.FS, vfs.File) {
	fs := memfs.New()
	for _, directory := range []string{"/a", "/ab"} {
		require.NoError(t, fs.CreateDirectory(directory))
		require.NoError(t, vfs.ReplaceFile(fs, directory+"/file", []byte("old")))
	}
	file, err := fs.Open("/a/file")
	require.NoError(t, err)
	return fs, file
}

func TestCloneKeepsUnsyncedWritesUntilACrash(t *testing.T) {
	fs, file := newTwoDisks(t)
	require.NoError(t, file.WriteDirectAt(0, []byte("new")))
	cloned := fs.Clone()
	require.NoError(t, file.Sync())
	require.Equal(t, "new", string(cloned.ReadFiles()["/a/file"]))
	require.Equal(t, "old", string(cloned.Crash().ReadFiles()["/a/file"]))
}

func TestCopyDirectoryReplacesOnlyItsTree(t *testing.T) {
	fs, _ := newTwoDisks(t)
	backup := fs.Crash()
	for _, path := range []string{"/a/file", "/a/added", "/ab/file"} {
		require.NoError(t, vfs.ReplaceFile(fs, path, []byte("new")))
	}
	fs.CopyDirectory(backup, "/a")
	require.Equal(t, map[string][]byte{"/a/file": []byte("old"), "/ab/file": []byte("new")}, fs.Crash().ReadFiles())
}

func TestMoveDirectoryTakesOpenFilesAlong(t *testing.T) {
	fs, file := newTwoDisks(t)
	fs.MoveDirectory("/a", "/moved")
	require.NoError(t, file.WriteDirectAt(0, []byte("new")))
	require.Equal(t, []string{"/ab/file", "/moved/file"}, fs.Crash().ListPaths())
	require.Equal(t, "new", string(fs.ReadFiles()["/moved/file"]))
}

func TestEditedAndLostFilesStaySoAfterACrash(t *testing.T) {
	fs, _ := newTwoDisks(t)
	fs.EditFile("/a/file", func(contents []byte) []byte { return contents[:1] })
	fs.LoseFile("/ab/file")
	expected := map[string][]byte{"/a/file": []byte("o")}
	require.Equal(t, expected, fs.ReadFiles())
	require.Equal(t, expected, fs.Crash().ReadFiles())
}
