package cli

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func TestEqualFilesThatSwapTheirNamesKeepTheirIDs(t *testing.T) {
	directory := t.TempDir()
	writeEqualFiles(t, directory+"/photos/a", directory+"/photos/b")
	first := runPutIn(t, directory, "m.tsv", "photos")
	require.NoError(t, errors.Join(os.Rename("photos/a", "c"), os.Rename("photos/b", "photos/a"), os.Rename("c", "photos/b")))
	swapper := strings.NewReplacer("/a\n", "/b\n", "/b\n", "/a\n")
	for range 2 {
		assert.ElementsMatch(t, []string{swapper.Replace(first.lines[0]), swapper.Replace(first.lines[1])}, runPutIn(t, directory, "m.tsv", "photos").lines)
	}
}

func TestEqualFileTakesItsLineAtThePathOfARenamedFile(t *testing.T) {
	directory := t.TempDir()
	writeEqualFiles(t, directory+"/photos/a", directory+"/photos/b")
	first := runPutIn(t, directory, "m.tsv", "photos")
	require.NoError(t, errors.Join(os.Rename("photos/b", "photos/c"), os.Rename("photos/a", "photos/b")))
	renamer := strings.NewReplacer("/a\n", "/b\n", "/b\n", "/c\n")
	assert.ElementsMatch(t, []string{renamer.Replace(first.lines[0]), renamer.Replace(first.lines[1])}, runPutIn(t, directory, "m.tsv", "photos").lines)
}

func TestRenamedFilesWithOneChecksumKeepTheirIDs(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(directory+"/photos", 0o755))
	for _, name := range []string{"a", "b"} {
		// Every content that ends with its own CRC has the same CRC.
		content := binary.LittleEndian.AppendUint32([]byte(name), checksum.Compute([]byte(name)))
		require.NoError(t, os.WriteFile(directory+"/photos/"+name, content, 0o644))
	}
	first := runPutIn(t, directory, "m.tsv", "photos")
	require.NoError(t, errors.Join(os.Rename("photos/a", "photos/c"), os.Rename("photos/b", "photos/d"), os.Remove("m.tsv.sources")))
	assertResumed(t, first, runPutWithPolicy(t, directory, "m.tsv", "photos", equalFilesAreMoved))
}

func TestDistantFileTakesNoLineForWhichCloserFilesTie(t *testing.T) {
	directory := t.TempDir()
	writeEqualFiles(t, directory+"/photos/trip/a")
	first := runPutIn(t, directory, "m.tsv", "photos")
	writeEqualFiles(t, "photos/first/a", "photos/second/a", "photos/b")
	require.NoError(t, os.RemoveAll("photos/trip"))
	assert.ErrorContains(t, runPutWithPolicy(t, directory, "m.tsv", "photos", equalFilesAreMoved).err, "3 of 3 failed")

	line := strings.Replace(first.lines[0], "/trip/", "/second/", 1)
	require.NoError(t, os.WriteFile("m.tsv", []byte(line), 0o600))
	repeated := runPutIn(t, directory, "m.tsv", "photos")
	require.NoError(t, repeated.err)
	assert.Contains(t, repeated.lines, line)
}

func TestEqualFileWithTheOldNameOfARenamedFileGetsItsOwnID(t *testing.T) {
	for name, addEqualFile := range map[string]func() error{
		"hard link": func() error { return os.Link("photos/renamed", "photos/other/a") },
		"copy of a file that is not uploaded": func() error {
			return errors.Join(os.Rename("photos/renamed", "outside"), os.WriteFile("photos/a", []byte("equal"), 0o644))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			writeEqualFiles(t, directory+"/photos/a")
			id := runPutIn(t, directory, "m.tsv", "photos").lines[0][:photoid.TextSize]
			require.NoError(t, errors.Join(os.Rename("photos/a", "photos/renamed"), os.Mkdir("photos/other", 0o755), addEqualFile()))
			lines := runPutIn(t, directory, "m.tsv", "photos").lines
			knownbug.ExpectFailure(t, "K211", func() error {
				for _, line := range lines {
					if strings.HasPrefix(line, id) && strings.HasSuffix(line, "/a\n") {
						return fmt.Errorf("the equal file has the ID of the original: %q", line)
					}
				}
				return nil
			})
		})
	}
}

func TestSourcesOfARemovedManifestHaveABucketEach(t *testing.T) {
	const fileCount = 50
	directory := t.TempDir()
	for index := range fileCount {
		writeEqualFiles(t, fmt.Sprint(directory, "/photos/", index))
	}
	require.NoError(t, errors.Join(runPutIn(t, directory, "m.tsv", "photos").err, os.Remove("m.tsv")))
	m, err := openManifest("m.tsv", pathManifest)
	require.NoError(t, err)
	assert.GreaterOrEqual(t, len(m.sources.index.buckets), fileCount)
	require.NoError(t, m.Close())
}

func TestCopyAtTheOldPathTakesNoIDOfAnUnreadableRenamedFile(t *testing.T) {
	directory := t.TempDir()
	if os.Geteuid() == 0 { // File modes do not apply to root.
		const unprivilegedUserID = 65534
		require.NoError(t, errors.Join(os.Chmod(filepath.Dir(directory), 0o755), os.Chown(directory, unprivilegedUserID, -1)))
		t.Chdir(directory)
		require.NoError(t, syscall.Seteuid(unprivilegedUserID))
		t.Cleanup(func() { require.NoError(t, syscall.Seteuid(0)) })
	}
	writeEqualFiles(t, directory+"/photos/a")
	first := runPutIn(t, directory, "m.tsv", "photos")
	require.NoError(t, errors.Join(os.Rename("photos/a", "photos/renamed"), os.Chmod("photos/renamed", 0)))
	writeEqualFiles(t, "photos/a")
	outcome := runPutIn(t, directory, "m.tsv", "photos")
	assert.ErrorContains(t, outcome.err, "2 of 2 failed")
	assert.Contains(t, outcome.stderr, "permission denied")

	require.NoError(t, os.Chmod("photos/renamed", 0o644))
	outcome = runPutIn(t, directory, "m.tsv", "photos")
	require.NoError(t, outcome.err)
	assert.Contains(t, outcome.lines, strings.Replace(first.lines[0], "/a\n", "/renamed\n", 1))
}
