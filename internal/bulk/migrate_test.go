package bulk

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/manifest"
)

// fixtureRoot is the directory in which testdata/write-manifests.sh runs.
const fixtureRoot = "/tmp/bellstore-manifests"

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// runForEachRelease runs test in a directory with the manifests of each release, as if they had been written there.
func runForEachRelease(t *testing.T, test func(t *testing.T, release, root string)) {
	for _, release := range []string{"9004693", "f728bdf"} {
		t.Run(release, func(t *testing.T) {
			root, err := filepath.EvalSymlinks(t.TempDir())
			require.NoError(t, errors.Join(err, exec.Command("tar", "-C", root, "-xzf", "testdata/manifests-"+release+".tar.gz").Run()))
			t.Chdir(root)
			for _, pattern := range []string{"beside.*", "lists/*"} {
				paths, _ := filepath.Glob(pattern)
				for _, path := range paths {
					require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(readFile(t, path), fixtureRoot, root)), 0))
				}
			}
			// The repeat of 9004693 printed one ID for "twin" and "twin ", although its manifest has two.
			for _, name := range []string{"beside", "lists/below"} {
				pattern := regexp.MustCompile(`\w+\tphotos/twin ?\n`)
				corrected := pattern.ReplaceAllString(readFile(t, name+".out"), "") + strings.Join(pattern.FindAllString(readFile(t, name+".tsv"), -1), "")
				require.NoError(t, os.WriteFile(name+".out", []byte(corrected), 0))
			}
			paths, _ := filepath.Glob("store/*")
			for _, path := range paths {
				id, err := client.ParseID(filepath.Base(path))
				require.NoError(t, err)
				storedPhotos.Store(id, []byte(readFile(t, path)))
			}
			test(t, release, root)
		})
	}
}

// requireRecordedIDs requires that outcome has uploaded nothing, and has the IDs that the release printed for name.
func requireRecordedIDs(t *testing.T, name string, outcome putOutcome) {
	t.Helper()
	// 9004693 printed some names in another spelling, so only the IDs of quoted names are compared.
	getIDs := func(lines []string) (ids []string) {
		for _, line := range lines {
			ids = append(ids, line[:strings.IndexByte(line, '\t')])
		}
		return ids
	}
	recordedLines := slices.Sorted(strings.Lines(readFile(t, name+".out")))
	require.Equal(t, putOutcome{lines: outcome.lines}, outcome)
	require.Equal(t, getIDs(recordedLines), getIDs(outcome.lines))
	for index, line := range outcome.lines {
		if !strings.Contains(line, `"`) && !strings.Contains(line, `\`) {
			require.Equal(t, recordedLines[index], line)
		}
	}
}

func getBaseDirectory(release string) string {
	if release == "9004693" {
		return "."
	}
	return ""
}

func TestFileManifestsOfEachReleaseMigrateWhole(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release, root string) {
		for _, name := range []string{"beside", "lists/below"} {
			options, original := FileOptions{ManifestPath: name + ".tsv"}, readFile(t, name+".tsv")
			if release == "9004693" {
				requireRefusal(t, runPutWithOptions(t, options, "photos"), "--base")
				require.Equal(t, original, readFile(t, name+".tsv"))
			}
			for _, options.BaseDirectory = range []string{getBaseDirectory(release), "", "lists"} {
				requireRecordedIDs(t, name, runPutWithOptions(t, options, "photos", root+"/outside"))
			}
			assert.Equal(t, strings.Count(original, "\n"), strings.Count(readFile(t, name+".tsv"), "\n"))
			assert.NotContains(t, readFile(t, name+".tsv"), root)
			assert.Len(t, manifest.ListFiles(name+".tsv"), 3)
		}
	})
}

func TestMovedManifestOfAnEarlierReleaseNeedsItsBaseDirectory(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release, root string) {
		copyDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(".")))
		t.Chdir(copyDirectory)
		options := FileOptions{ManifestPath: "lists/below.tsv"}
		requireRefusal(t, runPutWithOptions(t, options, "photos"), "--base")
		options.BaseDirectory = "."
		if release == "9004693" { // It recorded no directory, so nothing says that its absolute paths have moved.
			requireRefusal(t, runPutWithOptions(t, options, "photos", "outside"), "manifest move "+root+" ")
			_, err := manifest.MovePaths(options.ManifestPath, ".", root, ".")
			require.NoError(t, err)
		}
		outcome := runPutWithOptions(t, options, "photos", "outside")
		assert.Len(t, mapNamesToIDs(t, outcome), strings.Count(readFile(t, "lists/below.out"), "\n"))
		assert.Zero(t, outcome.uploadCount)
	})
}

func TestRelativePathsFollowACopyOfTheirManifestFromTheirRecordedBase(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release, root string) {
		if release == "9004693" { // It recorded no directory.
			return
		}
		copyDirectory, err := filepath.EvalSymlinks(t.TempDir())
		require.NoError(t, errors.Join(err, os.CopyFS(copyDirectory, os.DirFS("."))))
		t.Chdir(copyDirectory)
		options := FileOptions{ManifestPath: "lists/below.tsv"}
		refusal := runPutWithOptions(t, options, "photos")
		options.BaseDirectory = root
		outcome := runPutWithOptions(t, options, "photos", "outside")
		assert.Len(t, mapNamesToIDs(t, outcome), strings.Count(readFile(t, "lists/below.out"), "\n"))
		assert.Zero(t, outcome.uploadCount)
		requireRefusal(t, refusal, "pass --base "+copyDirectory+" if its files have moved with it")
	})
}

func TestCopiedManifestWithoutAStateFileRefusesTheOriginalTreeAsItsBase(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, _, root string) {
		for _, name := range []string{"beside", "lists/below"} {
			copyDirectory, err := filepath.EvalSymlinks(t.TempDir())
			require.NoError(t, errors.Join(err, os.RemoveAll(root+"/"+name+".tsv.state"), os.CopyFS(copyDirectory, os.DirFS(root))))
			options := FileOptions{ManifestPath: copyDirectory + "/" + name + ".tsv", BaseDirectory: root}
			original := readFile(t, options.ManifestPath)
			requireRefusal(t, runPutWithOptions(t, options, copyDirectory+"/photos"), "pass --base "+copyDirectory+" ")
			require.Equal(t, original, readFile(t, options.ManifestPath))

			options.BaseDirectory = copyDirectory
			requireRefusal(t, runPutWithOptions(t, options, "photos"), "pass --base "+root+" ")
			t.Chdir(copyDirectory)
			requireRefusal(t, runPutWithOptions(t, options, "photos", "outside"), "manifest move "+root+" "+copyDirectory+" --base ")
			options.EqualFilesAreNew = true
			requireRecordedIDs(t, name, runPutWithOptions(t, options, "photos", root+"/outside"))
			t.Chdir(root)
		}
	})
}

func TestManifestInACopiedTreeKeepsItsBaseIfEqualFilesAreNew(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, _, root string) {
		copyDirectory := t.TempDir()
		require.NoError(t, errors.Join(os.RemoveAll("beside.tsv.state"), os.CopyFS(copyDirectory, os.DirFS("."))))
		options := FileOptions{ManifestPath: copyDirectory + "/beside.tsv", BaseDirectory: root, EqualFilesAreNew: true}
		requireRecordedIDs(t, "beside", runPutWithOptions(t, options, "photos", root+"/outside"))
	})
}

func TestAbsolutePathsWithoutAStateFileAreRefusedInACopyOfTheirTree(t *testing.T) {
	createPhotos(t, 2)
	lines := runPut(t.Context(), "photos", nil).lines
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, errors.Join(err, os.WriteFile("m", []byte(strings.ReplaceAll(strings.Join(lines, ""), "\t", "\t"+root+"/original/")), 0o600)))
	for _, name := range []string{"original", "moved", "unrelated"} {
		require.NoError(t, os.CopyFS(root+"/"+name, os.DirFS(".")))
	}
	options := FileOptions{ManifestPath: "m"}
	t.Chdir(root + "/original")
	assert.Equal(t, putOutcome{lines: lines}, runPutWithOptions(t, options, "photos/0", "photos/1"))

	t.Chdir(root + "/moved")
	requireRefusal(t, runPutWithOptions(t, options, "photos"), "manifest move "+root+"/original "+root+"/moved ")
	_, err = manifest.MovePaths("m", "", root+"/original", root+"/moved")
	require.NoError(t, err)
	assert.Equal(t, putOutcome{lines: lines}, runPutWithOptions(t, options, "photos/0", "photos/1"))

	t.Chdir(root + "/unrelated")
	options.EqualFilesAreNew = true
	require.NoError(t, runPutWithOptions(t, options, "photos").err)
}

func TestAbsolutePathBesideRelativeOnesIsRefusedInACopyOfItsTree(t *testing.T) {
	createPhotos(t, 2)
	lines := runPut(t.Context(), "photos", nil).lines
	original, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, errors.Join(err, os.CopyFS(original, os.DirFS("."))))
	copied, err := os.Getwd()
	require.NoError(t, err)
	for _, path := range []string{"m", filepath.Join(t.TempDir(), "m")} {
		require.NoError(t, os.WriteFile(path, []byte(lines[0]+strings.Replace(lines[1], "\t", "\t"+original+"/", 1)), 0o600))
		options := FileOptions{ManifestPath: path, BaseDirectory: "."}
		requireRefusal(t, runPutWithOptions(t, options, "photos"), "manifest move "+original+" "+copied+" --base . ")
		_, err = manifest.MovePaths(path, ".", original, copied)
		require.NoError(t, err)
		assert.Equal(t, putOutcome{lines: lines}, runPutWithOptions(t, options, "photos/0", "photos/1"))
	}
}

func TestAbsolutePathsOfAnEarlierReleaseFollowACopyOfTheirManifest(t *testing.T) {
	createPhotos(t, 2)
	lines := runPut(t.Context(), "photos", nil).lines
	root, err := os.Getwd()
	state := fmt.Sprintf(`{"base_directory": "/home", "manifest_directory": %q}`, root)
	require.NoError(t, errors.Join(err, os.WriteFile("m.state", []byte(state), 0o600),
		os.WriteFile("m", []byte(strings.ReplaceAll(strings.Join(lines, ""), "\t", "\t"+root+"/")), 0o600)))
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(".")))
	t.Chdir(copyDirectory)
	assert.Equal(t, putOutcome{lines: lines}, runPutWithOptions(t, FileOptions{ManifestPath: "m"}, "photos/0", "photos/1"))
}

// Each step leaves the files of a migration that was killed after it.
func TestInterruptedMigrationResumes(t *testing.T) {
	const path = "lists/below.tsv"
	for stepCount := range 6 {
		runForEachRelease(t, func(t *testing.T, release, root string) {
			options := FileOptions{ManifestPath: path, BaseDirectory: getBaseDirectory(release)}
			require.NoError(t, os.CopyFS("original", os.DirFS("lists")))
			require.NoError(t, runPutWithOptions(t, options, "photos").err)
			migrated, state := readFile(t, path), readFile(t, path+".state")
			require.NoError(t, errors.Join(os.RemoveAll("lists"), os.Rename("original", "lists")))
			for _, runStep := range []func() error{
				func() error { return os.WriteFile(path+".pending-rewrite", []byte(migrated[:100]), 0o600) },
				func() error { return os.WriteFile(path+".pending-rewrite", []byte(migrated), 0o600) },
				func() error { return os.Rename(path+".pending-rewrite", path+".pending-migration") },
				func() error { return os.RemoveAll(path + ".sources") },
				func() error { return os.WriteFile(path+".state", []byte(state), 0o600) },
			}[:stepCount] {
				require.NoError(t, runStep())
			}
			requireRecordedIDs(t, "lists/below", runPutWithOptions(t, options, "photos", root+"/outside"))
			assert.Equal(t, migrated, readFile(t, path))
			assert.Len(t, manifest.ListFiles(path), 3)
		})
	}
}

// A directory that is not empty makes the removal of MANIFEST.sources fail, between the rewrite and the commit.
func TestMigrationChangesNoLineBeforeItsCommit(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release, root string) {
		const path = "lists/below.tsv"
		options, original := FileOptions{ManifestPath: path, BaseDirectory: getBaseDirectory(release)}, readFile(t, path)
		require.NoError(t, errors.Join(os.RemoveAll(path+".sources"), os.MkdirAll(path+".sources/file", 0o700)))
		requireRefusal(t, runPutWithOptions(t, options, "photos"), "not empty")
		require.FileExists(t, path+".pending-migration")
		require.Equal(t, original, readFile(t, path))
		require.NoError(t, os.RemoveAll(path+".sources"))
		requireRecordedIDs(t, "lists/below", runPutWithOptions(t, options, "photos", root+"/outside"))
	})
}

func TestURLManifestsOfEachReleaseMigrateWhole(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release, root string) {
		// The recorded digests include the source's address, so every request is sent to this server instead.
		source := httptest.NewServer(http.FileServer(http.Dir(root + "/source")))
		original := http.DefaultTransport
		http.DefaultTransport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("tcp", source.Listener.Addr().String())
		}}
		defer func() { http.DefaultTransport = original }()
		defer source.Close()
		input, names := readFile(t, "urls.txt"), []string{"keys", "input-unterminated", "unterminated"}
		if release == "f728bdf" {
			require.NoError(t, os.Rename("source", "absent"))
			requireRecordedIDs(t, "keys", runPutURLsWithOptions(t, URLOptions{ManifestPath: "keys.tsv", IsSourceImmutable: true, IgnoredParameters: []string{"token"}},
				strings.ReplaceAll(input, "first", "second")))
			require.NoError(t, os.Rename("absent", "source"))
		}
		for _, name := range slices.Concat(names, names) {
			outcome := runPutURLsWithOptions(t, URLOptions{ManifestPath: name + ".tsv"}, input)
			requireRecordedIDs(t, name, outcome)
			assert.Equal(t, map[string]string{
				"3,01637037d6": "photo 1", "cover ": "photo 2", `12" vinyl`: "photo 3", `scans\tree`: "photo 4", `C:\Photos`: "photo 5", "é": "photo 6", "last": "photo 7",
			}, mapKeysToContents(t, outcome))
			assert.NotContains(t, readFile(t, name+".tsv.state"), "unconfirmed")
		}
	})
}

func TestManifestOfAnotherKindOrVersionStaysUnchanged(t *testing.T) {
	runImport := startPathSource(t)
	lines := runImport("a//b\t@/1\n").lines
	requireRefusal(t, runPut(t.Context(), "photos", nil), "use another manifest")
	require.NoError(t, os.WriteFile(testManifestPath+".state", []byte(`{"version": 3}`), 0))
	requireRefusal(t, runImport("a//b\t@/1\n"), "version is 3")
	assert.Equal(t, lines, readManifestLines(t))
}
