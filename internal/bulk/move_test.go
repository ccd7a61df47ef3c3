package bulk

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/manifest"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func requireMove(t *testing.T, oldPath, newPath string, expected manifest.MoveResult) {
	t.Helper()
	result, err := manifest.MovePaths(testManifestPath, "", oldPath, newPath)
	require.NoError(t, err)
	require.Equal(t, expected, result)
}

// mapNamesToIDs requires that outcome is a success.
func mapNamesToIDs(t require.TestingT, outcome putOutcome) map[string]client.ID {
	require.NoError(t, outcome.err, outcome.stderr)
	ids := map[string]client.ID{}
	for _, text := range outcome.lines {
		line, err := manifest.ParseLine(text)
		require.NoError(t, err)
		ids[line.Name] = line.ID
	}
	return ids
}

func putPhotos(t *testing.T) map[string]client.ID {
	return mapNamesToIDs(t, runPut(t.Context(), "photos", nil))
}

func TestEqualFileWithTheOldNameOfARenamedFileKeepsTheIDUnlessTheMoveIsRecorded(t *testing.T) {
	for _, expectedPath := range []string{"photos/a", "photos/b"} {
		createPhotos(t, 0, "a")
		id := putPhotos(t)["photos/a"]
		require.NoError(t, errors.Join(os.Rename("photos/a", "photos/b"), os.WriteFile("photos/a", []byte("a"), 0o644)))
		if expectedPath == "photos/b" {
			requireMove(t, "photos/a", "photos/b", manifest.MoveResult{MovedCount: 1})
		}
		ids := putPhotos(t)
		assert.Equal(t, id, ids[expectedPath])
		assert.NotEqual(t, ids["photos/a"], ids["photos/b"])
	}
}

func TestFileThatIsCopiedWithItsManifestAndRenamedGetsNoSecondID(t *testing.T) {
	createPhotos(t, 0, "a", "b")
	ids := putPhotos(t)
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(".")))
	t.Chdir(copyDirectory)
	require.NoError(t, os.Rename("photos/a", "photos/c"))
	requireRefusal(t, runPut(t.Context(), "photos/c", nil), "manifest move")
	requireMove(t, "photos/a", "photos/c", manifest.MoveResult{MovedCount: 1})
	assert.Equal(t, map[string]client.ID{"photos/c": ids["photos/a"], "photos/b": ids["photos/b"]}, putPhotos(t))
}

func TestManifestThatIsMovedAloneNeedsOneMove(t *testing.T) {
	createPhotos(t, 3)
	ids := putPhotos(t)
	require.NoError(t, errors.Join(os.Rename(testManifestPath, "m"), os.Rename(testManifestPath+".state", "m.state")))
	requireRefusal(t, runPutWithOptions(t, FileOptions{ManifestPath: "m"}, "photos"), "3 of 3 failed")
	_, err := manifest.MovePaths("m", "", ".", "photos")
	require.NoError(t, err)
	assert.Equal(t, ids, mapNamesToIDs(t, runPutWithOptions(t, FileOptions{ManifestPath: "m"}, "photos")))
}

func TestSwappedNamesFailUntilBothMovesAreRecorded(t *testing.T) {
	createPhotos(t, 0, "a", "b")
	ids := putPhotos(t)
	require.NoError(t, errors.Join(os.Rename("photos/a", "c"), os.Rename("photos/b", "photos/a"), os.Rename("c", "photos/b")))
	requireRefusal(t, runPut(t.Context(), "photos", nil), "2 of 2 failed")
	requireMove(t, "photos/a", "photos/b", manifest.MoveResult{MovedCount: 1})
	requireMove(t, "photos/b", "photos/a", manifest.MoveResult{MovedCount: 1, KeptCount: 1})
	assert.Equal(t, map[string]client.ID{"photos/a": ids["photos/b"], "photos/b": ids["photos/a"]}, putPhotos(t))
}

func TestMoveChangesOnlyThePathsOfItsFiles(t *testing.T) {
	createPhotos(t, 0, "old/a")
	writeEqualFiles(t, "photos/older/a", "photos/twin")
	putPhotos(t)
	edited := strings.ReplaceAll(strings.Join(readManifestLines(t), ""), "\n", "\tnote\r\n")
	require.NoError(t, errors.Join(os.WriteFile(testManifestPath, []byte(edited), 0), os.Rename("photos/old", "photos/new")))
	for _, test := range []struct{ oldPath, newPath, expectedError string }{
		{"photos/old", "photos/nwe", "no such file"},
		{"photos/ol", "photos/new", "no line of the manifest"},
		{"photos/old", "photos/older", "no line has moved"},
		{"photos/older/a", "photos/twin", "no line has moved"},
	} {
		_, err := manifest.MovePaths(testManifestPath, "", test.oldPath, test.newPath)
		assert.ErrorContains(t, err, test.expectedError)
	}
	requireMove(t, "./photos/old/", "photos/new/", manifest.MoveResult{MovedCount: 1})
	assert.Equal(t, strings.Replace(edited, "\told/", "\tnew/", 1), readFile(t, testManifestPath))
}

func TestDirectoryThatIsReplacedByALinkNeedsNoMove(t *testing.T) {
	createPhotos(t, 0, "old/a")
	lines := runPut(t.Context(), "photos/old", nil).lines
	require.NoError(t, errors.Join(os.Rename("photos/old", "elsewhere"), os.Symlink("../elsewhere", "photos/old")))
	assert.Equal(t, putOutcome{lines: lines}, runPut(t.Context(), "photos/old", nil))
}

func TestCopyOfADeletedOrVanishedFileIsUploadedOnlyOnRequest(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		for _, isRemoved := range []bool{!isDeleted, true} {
			createPhotos(t, 1)
			writeEqualFiles(t, "a", "b")
			id := mapNamesToIDs(t, runPut(t.Context(), "a", nil))["a"]
			if isDeleted {
				storedPhotos.Delete(id)
			}
			if isRemoved {
				require.NoError(t, os.Remove("a"))
			}
			requireRefusal(t, runPut(t.Context(), "b", nil), "--equal-files=new")
			outcome := runPutWithOptions(t, FileOptions{EqualFilesAreNew: true}, "b")
			assert.Equal(t, 1, outcome.uploadCount)
			assert.Equal(t, putOutcome{lines: outcome.lines}, runPut(t.Context(), "b", nil))
		}
	}
}

func TestChangedFileWithTheSameChecksumAndAnotherSizeIsUploaded(t *testing.T) {
	createPhotos(t, 0, "a")
	storedPhotos.Store(putPhotos(t)["photos/a"], []byte("stands for a longer content with that checksum"))
	assert.Equal(t, 1, runPut(t.Context(), "photos", nil).uploadCount)
}

func TestVerifiedFileKeepsItsIDAtAnyPath(t *testing.T) {
	createPhotos(t, 1)
	name := photoid.ID{Volume: 1, Checksum: checksum.Compute([]byte("equal"))}.String()
	otherName := photoid.ID{Volume: 2, Checksum: checksum.Compute([]byte("equal"))}.String()
	writeEqualFiles(t, "a/"+name, "b/00000001/"+name+".jpg", "c/"+otherName)
	options := FileOptions{VerifiesNames: true, SkipsDeleted: true}
	id := mapNamesToIDs(t, runPutWithOptions(t, options, "a"))["a/"+name]
	require.NoError(t, errors.Join(os.RemoveAll("a"), os.Remove(testManifestPath+".state")))
	assert.Equal(t, map[string]client.ID{"b/00000001/" + name + ".jpg": id}, mapNamesToIDs(t, runPutWithOptions(t, options, "b")))
	storedPhotos.Delete(id)
	outcome := runPutWithOptions(t, options, "b", "c")
	assert.Equal(t, []string{"c/" + otherName}, slices.Collect(maps.Keys(mapNamesToIDs(t, outcome))))
	assert.Contains(t, outcome.stderr, "skipped")
}

// The files have only two contents, so most of them are equal.
func TestEachFileKeepsOneUnsharedIDInRandomHistories(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		createPhotos(t, 0, "a/.keep", "b/.keep")
		expected, pathCount := putPhotos(t), 0
		drawNewPath := func() string {
			pathCount++
			return fmt.Sprint(rapid.SampledFrom([]string{"photos/a/", "photos/b/"}).Draw(r, "directory"), pathCount)
		}
		for range 6 {
			path := drawNewPath()
			if rapid.Bool().Draw(r, "isRename") {
				oldPath := rapid.SampledFrom(slices.Sorted(maps.Keys(expected))).Draw(r, "oldPath")
				require.NoError(r, os.Rename(oldPath, path))
				require.Zero(r, runPut(t.Context(), "photos", nil).uploadCount)
				_, err := manifest.MovePaths(testManifestPath, "", oldPath, path)
				require.NoError(r, err)
				expected[path] = expected[oldPath]
				delete(expected, oldPath)
			} else {
				require.NoError(r, os.WriteFile(path, []byte(rapid.StringMatching("[xy]").Draw(r, "content")), 0o644))
				id := mapNamesToIDs(r, runPut(t.Context(), path, nil))[path]
				require.NotContains(r, slices.Collect(maps.Values(expected)), id)
				expected[path] = id
			}
		}
		require.Equal(r, expected, mapNamesToIDs(r, runPut(t.Context(), "photos", nil)))
	})
}

func TestFileWithOnlyTheChecksumOfADeletedPhotoIsUploaded(t *testing.T) {
	for _, removedPath := range []string{"old", testManifestPath + ".bellstore-fingerprints"} {
		createPhotos(t, 1)
		require.NoError(t, errors.Join(os.WriteFile("old", []byte("content 1371838"), 0o644), os.WriteFile("new", []byte("content 2000402"), 0o644)))
		storedPhotos.Delete(mapNamesToIDs(t, runPut(t.Context(), "old", nil))["old"])
		require.NoError(t, os.Remove(removedPath))
		outcome := runPut(t.Context(), "new", nil)
		require.NoError(t, outcome.err, outcome.stderr)
		assert.Equal(t, 1, outcome.uploadCount)
	}
}
