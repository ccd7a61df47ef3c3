package bulk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func writeEqualFiles(t *testing.T, paths ...string) {
	for _, path := range paths {
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte("equal"), 0o644)))
	}
}

func TestEqualFilesOfTwoWorkingDirectoriesGetTwoIDs(t *testing.T) {
	for name, secondRoot := range map[string]string{"another relative path": "bob", "the same relative path": "alice"} {
		t.Run(name, func(t *testing.T) {
			createPhotos(t, 1)
			writeEqualFiles(t, "alice/a.jpg")
			first := runPut(t.Context(), "alice", nil)
			firstDirectory, err := os.Getwd()
			require.NoError(t, errors.Join(first.err, err))

			createPhotos(t, 1)
			writeEqualFiles(t, secondRoot+"/a.jpg")
			require.NoError(t, os.Symlink(filepath.Join(firstDirectory, testManifestPath), testManifestPath))
			second := runPut(t.Context(), secondRoot, nil)
			require.NoError(t, second.err)
			assert.Equal(t, 1, second.uploadCount)
			assert.Equal(t, putOutcome{lines: second.lines}, runPut(t.Context(), secondRoot, nil))
			t.Chdir(firstDirectory)
			assert.Equal(t, putOutcome{lines: first.lines}, runPut(t.Context(), "alice", nil))
		})
	}
}

func TestEqualFilesWhoseNamesDifferInSpacesKeepTheirIDs(t *testing.T) {
	createPhotos(t, 1)
	writeEqualFiles(t, "photos/a.jpg", "photos/a.jpg ", "photos/a.jpg  ")
	lines := runPut(t.Context(), "photos", nil).lines
	assert.Equal(t, putOutcome{lines: lines}, runPut(t.Context(), "photos", nil))
}

func TestEqualFileBehindASymbolicLinkGetsItsOwnID(t *testing.T) {
	createPhotos(t, 1)
	writeEqualFiles(t, "a.jpg", "other/a.jpg", "other/inner/b.jpg")
	require.NoError(t, os.Symlink("other/inner", "link"))
	assert.Equal(t, 1, runPut(t.Context(), "a.jpg", nil).uploadCount)
	assert.Equal(t, 1, runPut(t.Context(), "link/../a.jpg", nil).uploadCount)
	assert.Zero(t, runPut(t.Context(), "other/a.jpg", nil).uploadCount)
}

func TestFileThatEqualsAnUnreadableOneFails(t *testing.T) {
	createPhotos(t, 1)
	writeEqualFiles(t, "a.jpg", "b.jpg")
	require.NoError(t, runPut(t.Context(), "a.jpg", nil).err)
	// ELOOP stands for EACCES, which root does not get.
	require.NoError(t, errors.Join(os.Remove("a.jpg"), os.Symlink("a.jpg", "a.jpg")))
	requireRefusal(t, runPut(t.Context(), "b.jpg", nil), "no longer has that content")
}

func TestPutResumesAfterItsWorkingDirectoryHasMoved(t *testing.T) {
	parent := t.TempDir()
	writeEqualFiles(t, parent+"/old/photos/a.jpg", parent+"/old/photos/b.jpg")
	t.Chdir(parent + "/old")
	lines := runPut(t.Context(), "photos", nil).lines
	manifestLines := readManifestLines(t)
	require.NoError(t, os.Rename(parent+"/old", parent+"/new"))
	t.Chdir(parent + "/new")
	assert.Equal(t, putOutcome{lines: lines}, runPut(t.Context(), "photos", nil))
	assert.Equal(t, manifestLines, readManifestLines(t))
}
