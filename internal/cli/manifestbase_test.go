package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

// runPutIn uploads root from workingDirectory.
func runPutIn(t *testing.T, workingDirectory, manifestPath, root string) putOutcome {
	return runPutWithPolicy(t, workingDirectory, manifestPath, root, equalFilesFail)
}

func runPutWithPolicy(t *testing.T, workingDirectory, manifestPath, root string, policy equalFilePolicy) putOutcome {
	t.Chdir(workingDirectory)
	return runUploaderWithManifest(manifestPath, pathManifest, nil, func(u *uploader) error {
		u.equalFiles = policy
		return u.uploadPaths(t.Context(), []string{root}, 1)
	}, root)
}

// removeStateFiles leaves the manifest as 9004693 wrote it.
func removeStateFiles(t *testing.T, manifestPath string) {
	require.NoError(t, errors.Join(os.RemoveAll(manifestPath+".state"), os.RemoveAll(manifestPath+".sources"), os.RemoveAll(manifestPath+".url-digests")))
}

func assertAmbiguous(t *testing.T, outcome putOutcome) {
	t.Helper()
	assert.Error(t, outcome.err)
	assert.Empty(t, outcome.lines)
	assert.Contains(t, outcome.stderr, "--equal-files=moved")
}

func assertPossibleCopy(t *testing.T, outcome putOutcome) {
	t.Helper()
	assert.Error(t, outcome.err)
	assert.Empty(t, outcome.lines)
	assert.Regexp(t, "still exists.*--equal-files=new.*--equal-files=copied", outcome.stderr)
	assert.NotContains(t, outcome.stderr, "remove its line")
}

// uploadAlbum uploads three files from album/photos in a new directory, in which manifestPath starts too.
func uploadAlbum(t *testing.T, manifestPath string, keepsState bool) (parent string, outcome putOutcome) {
	parent = t.TempDir()
	require.NoError(t, os.MkdirAll(parent+"/album/photos", 0o755))
	for _, name := range []string{"a", "b", "equal"} {
		require.NoError(t, os.WriteFile(parent+"/album/photos/"+name, []byte(name), 0o644))
	}
	manifestPath = filepath.Join(parent, manifestPath)
	outcome = runPutIn(t, parent+"/album", manifestPath, "photos")
	require.NoError(t, outcome.err)
	if !keepsState {
		removeStateFiles(t, manifestPath)
	}
	return parent, outcome
}

func assertResumed(t *testing.T, first, repeated putOutcome) {
	t.Helper()
	require.NoError(t, repeated.err, repeated.stderr)
	assert.Zero(t, repeated.uploadCount)
	require.Len(t, repeated.lines, len(first.lines))
	for index, line := range first.lines {
		assert.Equal(t, line[:photoid.TextSize], repeated.lines[index][:photoid.TextSize])
	}
}

func TestManifestWithoutStateResumesAfterARename(t *testing.T) {
	parent, first := uploadAlbum(t, "album/m.tsv", false)
	require.NoError(t, os.Rename("photos", "pictures"))
	assertAmbiguous(t, runPutIn(t, parent+"/album", "m.tsv", "pictures"))
	assertResumed(t, first, runPutWithPolicy(t, parent+"/album", "m.tsv", "pictures", equalFilesAreMoved))
}

func TestResumedRunRecordsTheIdentitiesThatAManifestLacks(t *testing.T) {
	parent, first := uploadAlbum(t, "album/m.tsv", false)
	assertResumed(t, first, runPutIn(t, parent+"/album", "m.tsv", "photos"))
	require.NoError(t, os.Rename("photos", "pictures"))
	assertResumed(t, first, runPutIn(t, parent+"/album", "m.tsv", "pictures"))
}

func TestFilesThatAreCopiedAndRemovedKeepTheirIDsOnRequest(t *testing.T) {
	parent, first := uploadAlbum(t, "m.tsv", true)
	require.NoError(t, errors.Join(os.CopyFS(parent+"/copy", os.DirFS(parent+"/album")), os.RemoveAll(parent+"/album")))
	assertAmbiguous(t, runPutIn(t, parent+"/copy", "../m.tsv", "photos"))
	assertResumed(t, first, runPutWithPolicy(t, parent+"/copy", "../m.tsv", "photos", equalFilesAreMoved))
	require.NoError(t, os.Rename("photos", "pictures"))
	assertResumed(t, first, runPutIn(t, parent+"/copy", "../m.tsv", "pictures"))
}

func TestManifestWithoutStateResumesFromAnotherDirectory(t *testing.T) {
	for _, manifestPath := range []string{"album/m.tsv", "m.tsv"} {
		parent, first := uploadAlbum(t, manifestPath, false)
		assertResumed(t, first, runPutIn(t, t.TempDir(), filepath.Join(parent, manifestPath), parent+"/album/photos"))
	}
}

func TestEqualFileFailsWhileTheBaseDirectoryIsUnknown(t *testing.T) {
	parent, _ := uploadAlbum(t, "m.tsv", false)
	writeEqualFiles(t, parent+"/other/photos/equal")
	require.NoError(t, os.WriteFile(parent+"/other/photos/new", []byte("new"), 0o644))
	outcome := runPutIn(t, parent+"/other", "../m.tsv", "photos")
	assert.ErrorContains(t, outcome.err, "1 of 2 failed")
	assert.Regexp(t, "photos/equal: cannot tell .*base_directory", outcome.stderr)

	require.NoError(t, os.WriteFile("../m.tsv.state", fmt.Appendf(nil, `{"base_directory": %q}`, parent+"/album"), 0o600))
	outcome = runPutIn(t, parent+"/other", "../m.tsv", "photos")
	require.NoError(t, outcome.err)
	assert.Equal(t, 1, outcome.uploadCount)
}

func TestManifestResumesInACopyOfItsDirectory(t *testing.T) {
	parent, first := uploadAlbum(t, "album/m.tsv", true)
	require.NoError(t, os.CopyFS(parent+"/copy", os.DirFS(parent+"/album")))
	assertResumed(t, first, runPutIn(t, parent+"/copy", "m.tsv", "photos"))
}

func TestAbsoluteLinesFollowACopyOfTheManifestWithItsDirectory(t *testing.T) {
	parent, _ := uploadAlbum(t, "album/m.tsv", true)
	writeEqualFiles(t, "photos/second")
	require.NoError(t, runPutIn(t, parent, "album/m.tsv", "album/photos").err)
	require.NoError(t, os.Rename("album/photos/second", "album/photos/renamed"))
	first := runPutIn(t, parent+"/album", "m.tsv", parent+"/album/photos")
	require.NoError(t, os.CopyFS(parent+"/copy", os.DirFS(parent+"/album")))
	for range 2 {
		assertResumed(t, first, runPutIn(t, parent+"/copy", "m.tsv", "photos"))
	}
	writeEqualFiles(t, "photos/second")
	assert.Equal(t, 1, runPutIn(t, parent+"/copy", "m.tsv", "photos").uploadCount)
}

func TestCopiedManifestWithoutStateUploadsNoFileOfAnAbsoluteLine(t *testing.T) {
	for policy, expectedUploadCount := range map[equalFilePolicy]int{equalFilesAreCopied: 0, equalFilesAreNew: 1} {
		parent, _ := uploadAlbum(t, "album/m.tsv", true)
		writeEqualFiles(t, "photos/second")
		first := runPutIn(t, parent+"/album", "m.tsv", parent+"/album/photos")
		removeStateFiles(t, "m.tsv")
		require.NoError(t, os.CopyFS(parent+"/copy", os.DirFS(parent+"/album")))
		assertResumed(t, first, runPutIn(t, parent+"/album", "m.tsv", "photos"))

		outcome := runPutIn(t, parent+"/copy", "m.tsv", "photos")
		require.ErrorContains(t, outcome.err, "1 of 4 failed")
		assert.Zero(t, outcome.uploadCount)
		assert.Regexp(t, "photos/second: cannot tell .*--equal-files=copied", outcome.stderr)
		outcome = runPutWithPolicy(t, parent+"/copy", "m.tsv", "photos", policy)
		require.NoError(t, outcome.err)
		assert.Equal(t, expectedUploadCount, outcome.uploadCount)
	}
}

func TestCopiedManifestWithOnlyAbsoluteLinesUploadsNoFileUnconfirmed(t *testing.T) {
	for _, keepsState := range []bool{false, true} {
		for policy, expectedUploadCount := range map[equalFilePolicy]int{equalFilesAreCopied: 0, equalFilesAreNew: 2} {
			parent := t.TempDir()
			writeEqualFiles(t, parent+"/album/photos/a", parent+"/album/photos/b")
			first := runPutIn(t, parent+"/album", "m.tsv", parent+"/album/photos")
			if !keepsState {
				removeStateFiles(t, "m.tsv")
			}
			require.NoError(t, os.CopyFS(parent+"/copy", os.DirFS(parent+"/album")))
			assertResumed(t, first, runPutIn(t, parent+"/album", "m.tsv", "photos"))

			assertPossibleCopy(t, runPutIn(t, parent+"/copy", "m.tsv", parent+"/copy/photos"))
			outcome := runPutWithPolicy(t, parent, "copy/m.tsv", "copy/photos", policy)
			require.NoError(t, outcome.err)
			assert.Equal(t, expectedUploadCount, outcome.uploadCount)
			assertResumed(t, outcome, runPutIn(t, parent+"/copy", "m.tsv", "photos"))
		}
	}
}

func TestManifestResumesFromOutsideItsRenamedBaseDirectory(t *testing.T) {
	parent, first := uploadAlbum(t, "m.tsv", true)
	require.NoError(t, os.Rename(parent+"/album", parent+"/renamed"))
	assertResumed(t, first, runPutIn(t, parent, "m.tsv", "renamed"))
}

func TestEqualFileFailsWhileTheOriginalIsNotMounted(t *testing.T) {
	// A symbolic link to another file system stands for a mount, which needs root.
	disk, err := os.MkdirTemp("/dev/shm", "bellstore-test") //nolint:usetesting // t.TempDir is on the same file system.
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(disk)) })
	directory := t.TempDir()
	writeEqualFiles(t, disk+"/a.jpg")
	require.NoError(t, os.Symlink(disk, directory+"/disk"))
	if !isMountPoint(directory + "/disk") {
		t.Skip("TMPDIR is on the file system of /dev/shm")
	}
	require.Equal(t, 1, runPutIn(t, directory, "m.tsv", "disk").uploadCount)

	require.NoError(t, errors.Join(os.Remove("disk"), os.Mkdir("disk", 0o755)))
	writeEqualFiles(t, "b.jpg")
	outcome := runPutIn(t, directory, "m.tsv", "b.jpg")
	assert.Empty(t, outcome.lines)
	assert.Contains(t, outcome.stderr+fmt.Sprint(outcome.err), "disk is not mounted")

	require.NoError(t, errors.Join(os.Remove("disk"), os.Symlink(disk, "disk")))
	assert.Equal(t, 1, runPutIn(t, directory, "m.tsv", "b.jpg").uploadCount)
}

// In both cases, every path that put can know of is as after a rename of the original.
func TestEqualFileGetsItsOwnIDWhileTheOriginalIsAtAnUnknownPath(t *testing.T) {
	for name, isMoved := range map[string]bool{"moved original": true, "manifest without state": false} {
		t.Run(name, func(t *testing.T) {
			parent, _ := uploadAlbum(t, "m.tsv", isMoved)
			if isMoved {
				require.NoError(t, os.Rename("photos/equal", t.TempDir()+"/equal"))
				writeEqualFiles(t, parent+"/other/a.jpg")
			} else {
				require.NoError(t, os.CopyFS(parent+"/other", os.DirFS("photos")))
			}
			assertAmbiguous(t, runPutIn(t, parent, "m.tsv", "other"))
			outcome := runPutWithPolicy(t, parent, "m.tsv", "other", equalFilesAreNew)
			require.NoError(t, outcome.err)
			assert.Len(t, outcome.lines, outcome.uploadCount)
		})
	}
}

func removePathLine(lines []string, path string) []string {
	return slices.DeleteFunc(lines, func(line string) bool { return strings.HasSuffix(line, "\t"+path+"\n") })
}

func moveManifest(t *testing.T, directory string) {
	require.NoError(t, errors.Join(os.Rename("m.tsv", directory+"/m.tsv"), os.Rename("m.tsv.state", directory+"/m.tsv.state")))
}

func TestManifestBesideAMirrorResumesInTheWorkingDirectory(t *testing.T) {
	for _, keepsState := range []bool{true, false} {
		parent, first := uploadAlbum(t, "album/m.tsv", true)
		require.NoError(t, errors.Join(os.CopyFS(parent+"/backup/photos", os.DirFS("photos")), os.Remove("photos/a")))
		moveManifest(t, parent+"/backup")
		if !keepsState {
			require.NoError(t, os.Remove(parent+"/backup/m.tsv.state"))
		}
		first.lines = removePathLine(first.lines, "photos/a")
		if outcome := runPutIn(t, parent, "backup/m.tsv", "album/photos"); keepsState {
			assertResumed(t, first, outcome)
		} else {
			assert.Zero(t, outcome.uploadCount)
			assert.Contains(t, outcome.stderr, "base_directory")
		}
		assertResumed(t, first, runPutIn(t, parent+"/album", "../backup/m.tsv", "photos"))
	}
}

func TestOneEqualFileDoesNotRelocateTheBaseDirectory(t *testing.T) {
	parent, _ := uploadAlbum(t, "album/m.tsv", true)
	writeEqualFiles(t, parent+"/other/photos/equal")
	moveManifest(t, parent+"/other")
	assertPossibleCopy(t, runPutIn(t, parent+"/other", "m.tsv", "photos"))
	assert.Equal(t, 1, runPutWithPolicy(t, parent+"/other", "m.tsv", "photos", equalFilesAreNew).uploadCount)
}

// Each history ends with a run from the root directory, which appends absolute lines.
func TestDirectoryThatIsCopiedWithItsManifestIsNeverUploadedAgain(t *testing.T) {
	histories := map[string]func(t *testing.T, parent, manifestPath string){
		"only absolute lines": func(*testing.T, string, string) {},
		"relative to the parent": func(t *testing.T, parent, manifestPath string) {
			require.NoError(t, runPutIn(t, parent, manifestPath, "album/photos").err)
		},
		"relative and absolute lines": func(t *testing.T, parent, manifestPath string) {
			require.NoError(t, runPutIn(t, parent+"/album", manifestPath, "photos/a").err)
		},
		"superseded relative lines": func(t *testing.T, parent, manifestPath string) {
			require.NoError(t, os.Rename(parent+"/album/photos", parent+"/album/old"))
			require.NoError(t, errors.Join(runPutIn(t, parent+"/album", manifestPath, "old").err, os.Rename("old", "photos")))
		},
		"removed relative file": func(t *testing.T, parent, manifestPath string) {
			require.NoError(t, os.WriteFile(parent+"/album/test", []byte("test"), 0o644))
			require.NoError(t, errors.Join(runPutIn(t, parent+"/album", manifestPath, "test").err, os.Remove("test")))
		},
	}
	for name, runHistory := range histories {
		for _, manifestName := range []string{"m.tsv", "meta/m.tsv"} {
			for _, change := range []string{"none", "no state files", "no sources", "edited state"} {
				t.Run(fmt.Sprint(name, ", ", manifestName, ", ", change), func(t *testing.T) {
					parent := t.TempDir()
					original, copied := parent+"/album/"+manifestName, parent+"/copy/"+manifestName
					writeEqualFiles(t, parent+"/album/photos/a", parent+"/album/photos/b", parent+"/album/meta/notes")
					runHistory(t, parent, original)
					first := runPutIn(t, "/", original, parent+"/album/photos")
					require.NoError(t, errors.Join(first.err, os.CopyFS(parent+"/copy", os.DirFS(parent+"/album"))))
					switch change {
					case "no state files":
						removeStateFiles(t, copied)
					case "no sources":
						require.NoError(t, os.Remove(copied+".sources"))
					case "edited state":
						require.NoError(t, os.WriteFile(copied+".state", fmt.Appendf(nil, `{"base_directory": %q}`, parent+"/copy"), 0o600))
					}
					// The first run sees only one of the files, and the later ones have a state of the new directory.
					assert.Zero(t, runPutIn(t, "/", copied, parent+"/copy/photos/a").uploadCount)
					assert.Zero(t, runPutIn(t, parent+"/copy", copied, "photos").uploadCount)
					outcome := runPutWithPolicy(t, parent+"/copy", copied, "photos", equalFilesAreCopied)
					if strings.Contains(outcome.stderr, "base_directory") {
						require.NoError(t, os.WriteFile(copied+".state", fmt.Appendf(nil, `{"base_directory": %q}`, parent+"/copy"), 0o600))
						outcome = runPutWithPolicy(t, parent+"/copy", copied, "photos", equalFilesAreCopied)
					}
					assertResumed(t, first, outcome)
					writeEqualFiles(t, "new")
					assert.Equal(t, 1, runPutIn(t, parent+"/copy", copied, "new").uploadCount)
				})
			}
		}
	}
}

func TestMovedPolicyTakesNoLineWhoseFileExists(t *testing.T) {
	parent, _ := uploadAlbum(t, "album/m.tsv", true)
	require.NoError(t, os.Rename(parent+"/album", parent+"/renamed"))
	writeEqualFiles(t, parent+"/renamed/day2/other", parent+"/renamed/day3/equal")
	assert.Equal(t, 1, runPutWithPolicy(t, parent+"/renamed", "m.tsv", "day2", equalFilesAreMoved).uploadCount)
	assertPossibleCopy(t, runPutWithPolicy(t, parent+"/renamed", "m.tsv", "day3", equalFilesAreMoved))
}

func TestManifestWithoutStateUploadsADuplicateInAnotherDirectory(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		parent, first := uploadAlbum(t, "album/m.tsv", false)
		for _, text := range first.lines {
			line, err := parseManifestLine(text)
			require.NoError(t, err)
			if isDeleted {
				storedPhotos.Delete(line.id)
			}
		}
		writeEqualFiles(t, "day2/other", "day2/equal")
		outcome := runPutIn(t, parent+"/album", "m.tsv", "day2")
		require.NoError(t, outcome.err, outcome.stderr)
		assert.Equal(t, 2, outcome.uploadCount)

		require.NoError(t, os.CopyFS(parent+"/copy", os.DirFS(parent+"/album")))
		assertPossibleCopy(t, runPutIn(t, "/", parent+"/copy/m.tsv", parent+"/copy/photos"))
	}
}

func TestDeletedPhotoThatTwoArgumentsNameIsNotUploadedInACopy(t *testing.T) {
	parent, first := uploadAlbum(t, "album/m.tsv", true)
	line, err := parseManifestLine(first.lines[0])
	require.NoError(t, errors.Join(err, os.CopyFS(parent+"/copy", os.DirFS(parent+"/album"))))
	storedPhotos.Delete(line.id)
	t.Chdir(parent + "/copy")
	roots := []string{"photos", line.name}
	outcome := runUploaderWithManifest("m.tsv", pathManifest, nil, func(u *uploader) error { return u.uploadPaths(t.Context(), roots, 1) }, roots...)
	assert.ErrorContains(t, outcome.err, "2 of 4 failed")
	assert.Zero(t, outcome.uploadCount)
}

func TestEqualFileTakesNoLineWhoseFileTheRunFindsAfterTheManifestHasMoved(t *testing.T) {
	for _, policy := range []equalFilePolicy{equalFilesFail, equalFilesAreMoved} {
		parent, first := uploadAlbum(t, "album/m.tsv", true)
		moveManifest(t, parent)
		writeEqualFiles(t, "photos/0")
		repeated := runPutWithPolicy(t, parent+"/album", "../m.tsv", "photos", policy)
		require.Equal(t, 1, repeated.uploadCount)
		repeated.lines, repeated.uploadCount = removePathLine(repeated.lines, "photos/0"), 0
		assertResumed(t, first, repeated)
	}
}

func TestManifestWithoutStateResumesAfterItsFirstFilesAreRemoved(t *testing.T) {
	directory := t.TempDir()
	for index := range maxSampledLineCount {
		writeEqualFiles(t, fmt.Sprint(directory, "/january/", index), fmt.Sprint(directory, "/february/photo", index))
	}
	require.NoError(t, runPutIn(t, directory, "m.tsv", "january").err)
	first := runPutIn(t, directory, "m.tsv", "february")
	require.NoError(t, errors.Join(os.RemoveAll("january"), os.Remove("m.tsv.state")))
	assertResumed(t, first, runPutIn(t, directory, "m.tsv", "february"))
}

func TestEqualFilesKeepTheirIDsInARenamedDirectory(t *testing.T) {
	directory := t.TempDir()
	writeEqualFiles(t, directory+"/photos/user1/a", directory+"/photos/user2/a", directory+"/photos/user3/a")
	first := runPutIn(t, directory, "m.tsv", "photos")
	require.NoError(t, os.Rename("photos", "pictures"))
	writeEqualFiles(t, "pictures/user0/a")
	repeated := runPutIn(t, directory, "m.tsv", "pictures")
	require.Equal(t, 1, repeated.uploadCount)
	repeated.lines, repeated.uploadCount = removePathLine(repeated.lines, "pictures/user0/a"), 0
	assertResumed(t, first, repeated)
}

func TestEqualFilesFailWhenEachIsRenamed(t *testing.T) {
	for name, test := range map[string]struct {
		areLinks                              bool
		policy                                equalFilePolicy
		expectedRemedy, expectedLineTieRemedy string
	}{
		"hard links":           {true, equalFilesFail, "into its line", "which were equal; write its path into its line"},
		"no identities":        {false, equalFilesFail, "--equal-files=moved", "--equal-files=moved"},
		"no identities, moved": {false, equalFilesAreMoved, "into its line", "which were equal; write its path into its line"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			writeEqualFiles(t, directory+"/photos/a", directory+"/photos/b")
			if test.areLinks {
				require.NoError(t, errors.Join(os.Remove(directory+"/photos/b"), os.Link(directory+"/photos/a", directory+"/photos/b")))
			}
			require.NoError(t, runPutIn(t, directory, "m.tsv", "photos").err)
			require.NoError(t, errors.Join(os.Rename("photos/a", "photos/c"), os.Rename("photos/b", "photos/d")))
			if !test.areLinks {
				require.NoError(t, os.Remove("m.tsv.sources"))
			}
			repeated := runPutWithPolicy(t, directory, "m.tsv", "photos", test.policy)
			assert.ErrorContains(t, repeated.err, "2 of 2 failed")
			assert.Empty(t, repeated.lines)
			assert.Contains(t, repeated.stderr, test.expectedRemedy)

			// With one file left, only the two lines tie.
			require.NoError(t, os.Remove("photos/d"))
			repeated = runPutWithPolicy(t, directory, "m.tsv", "photos", test.policy)
			assert.ErrorContains(t, repeated.err, "1 of 1 failed")
			assert.Empty(t, repeated.lines)
			assert.Contains(t, repeated.stderr, test.expectedLineTieRemedy)
		})
	}
}

func TestCopyThatIsVisitedBeforeItsRenamedOriginalGetsItsOwnID(t *testing.T) {
	for _, policy := range []equalFilePolicy{equalFilesFail, equalFilesAreMoved} {
		directory := t.TempDir()
		writeEqualFiles(t, directory+"/trip/a")
		first := runPutIn(t, directory, "m.tsv", "trip")
		require.NoError(t, os.Rename("trip", "trip-2026"))
		writeEqualFiles(t, "favorites/best")
		roots := []string{"favorites", "trip-2026"}
		repeated := runUploaderWithManifest("m.tsv", pathManifest, nil, func(u *uploader) error {
			u.equalFiles = policy
			return u.uploadPaths(t.Context(), roots, 1)
		}, roots...)
		require.NoError(t, repeated.err)
		assert.Equal(t, 1, repeated.uploadCount)
		assert.Contains(t, repeated.lines, first.lines[0][:photoid.TextSize]+"\ttrip-2026/a\n")
	}
}

func TestDeletedPhotoOfAnOlderManifestIsNotUploadedFromARenamedCopy(t *testing.T) {
	parent := t.TempDir()
	writeEqualFiles(t, parent+"/album/photos/a/0")
	runPutOf := func(directory string) putOutcome { return runPutIn(t, "/", directory+"/m.tsv", directory+"/photos") }
	line, err := parseManifestLine(runPutOf(parent + "/album").lines[0])
	require.NoError(t, err)
	removeStateFiles(t, parent+"/album/m.tsv")
	storedPhotos.Delete(line.id)
	require.Error(t, runPutOf(parent+"/album").err)
	require.NoError(t, errors.Join(os.CopyFS(parent+"/copy", os.DirFS(parent+"/album")), os.Rename(parent+"/copy/photos/a", parent+"/copy/photos/b")))
	outcome := runPutOf(parent + "/copy")
	assert.Error(t, outcome.err)
	assert.Zero(t, outcome.uploadCount)
}

func TestDeletedPhotoIsNotUploadedAfterARunThatSawOnlyItsCopy(t *testing.T) {
	parent := t.TempDir()
	writeEqualFiles(t, parent+"/photos/a/0")
	line, err := parseManifestLine(runPutIn(t, parent, "m.tsv", "photos").lines[0])
	require.NoError(t, err)
	storedPhotos.Delete(line.id)
	require.NoError(t, errors.Join(os.Rename(parent+"/photos/a", parent+"/photos/b"), os.CopyFS(parent+"/photos/a", os.DirFS(parent+"/photos/b"))))
	require.Error(t, runPutIn(t, parent, "m.tsv", "photos/a").err)
	outcome := runPutIn(t, parent, "m.tsv", "photos")
	assert.Error(t, outcome.err)
	assert.NotContains(t, strings.Join(outcome.lines, ""), "photos/b/0")
}

func TestFileThatIsCopiedWithItsManifestAndRenamedGetsNoSecondID(t *testing.T) {
	parent := t.TempDir()
	writeEqualFiles(t, parent+"/album/photos/a")
	require.NoError(t, runPutIn(t, "/", parent+"/album/m.tsv", parent+"/album/photos").err)
	require.NoError(t, errors.Join(os.CopyFS(parent+"/copy", os.DirFS(parent+"/album")), os.Rename(parent+"/copy/photos/a", parent+"/copy/photos/b")))
	outcome := runPutIn(t, "/", parent+"/copy/m.tsv", parent+"/copy/photos")
	knownbug.ExpectFailure(t, "K435", func() error {
		if outcome.uploadCount != 0 {
			return fmt.Errorf("uploadCount is %d, expected 0", outcome.uploadCount)
		}
		return nil
	})
}
