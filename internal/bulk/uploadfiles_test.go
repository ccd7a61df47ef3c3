package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/manifest"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// createPhotos enters a new working directory and fills photos/ with files that contain their names.
func createPhotos(t *testing.T, numberedCount int, names ...string) {
	t.Chdir(t.TempDir())
	for index := range numberedCount {
		names = append(names, fmt.Sprint(index))
	}
	for _, name := range names {
		path := filepath.Join("photos", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(name), 0o644))
	}
}

func TestPutResumesWithUnusualNames(t *testing.T) {
	names := []string{"a b.jpg", "tab\t", "line\nbreak", "return\r", "\x1b[31m", "\xff\xfe", `"quoted"`, `back\slash`, "日本/語.png", "space "}
	createPhotos(t, 0, names...)
	first := runPut(t.Context(), "photos", nil)
	require.NoError(t, first.err)
	assert.Len(t, first.lines, len(names))
	for _, line := range first.lines {
		assert.Regexp(t, `^[a-z2-7]{32}\t\P{Cc}+\n$`, line)
	}
	second := runPut(t.Context(), "photos/", nil)
	assert.Equal(t, putOutcome{lines: first.lines}, second)

	require.NoError(t, os.WriteFile("photos/a b.jpg", []byte("changed"), 0o644))
	assert.Equal(t, 1, runPut(t.Context(), "./photos", nil).uploadCount)
}

func TestPutResumesFromEveryTruncationOfCRLFManifest(t *testing.T) {
	createPhotos(t, 0, "1", "10")
	lines := runPut(t.Context(), "photos", nil).lines
	manifestText := strings.ReplaceAll(strings.Join(readManifestLines(t), "\n"), "\n", "\r\n")
	for length := range len(manifestText) + 1 {
		require.NoError(t, os.WriteFile(testManifestPath, []byte(manifestText[:length]), 0o600))
		missingLines := slices.DeleteFunc(slices.Clone(lines), func(line string) bool {
			return strings.Contains(manifestText[:length], line[:photoid.TextSize])
		})
		resumed := runPut(t.Context(), "photos", nil)
		require.NoError(t, resumed.err)
		require.Equal(t, len(missingLines), resumed.uploadCount, "length %d", length)
		require.Equal(t, putOutcome{lines: resumed.lines}, runPut(t.Context(), "photos", nil), "length %d", length)
	}
}

func TestPutResumesFromAnEditedManifest(t *testing.T) {
	for name, replacer := range map[string]*strings.Replacer{
		"third column":  strings.NewReplacer("\n", "\tnote\n"),
		"CR line ends":  strings.NewReplacer("\n", "\r"),
		"trailing tabs": strings.NewReplacer("\n", "\t\t\n"),
		"padded cells":  strings.NewReplacer("\t", " \t\t ", "\n", "  \n \t\n\t "),
	} {
		t.Run(name, func(t *testing.T) {
			createPhotos(t, 3, "a b", "tab\t")
			lines := runPut(t.Context(), "photos", nil).lines
			edited := "\ufeff" + replacer.Replace(strings.Join(readManifestLines(t), ""))
			require.NoError(t, os.WriteFile(testManifestPath, []byte(edited), 0o600))
			assert.Equal(t, putOutcome{lines: lines}, runPut(t.Context(), "photos", nil))
			resumed, err := os.ReadFile(testManifestPath)
			require.NoError(t, err)
			assert.Equal(t, strings.TrimSpace(edited), strings.TrimSpace(string(resumed)), "every line must match by its path")
		})
	}
}

func TestPutResumesAfterARename(t *testing.T) {
	createPhotos(t, 0, "old/a", "old/b")
	// These two differ, and have the same CRC-32C.
	colliding := []string{"content 1371838", "content 2000402"}
	require.Equal(t, checksum.Compute([]byte(colliding[0])), checksum.Compute([]byte(colliding[1])))
	for name, content := range map[string]string{"twin1": "twin", "twin2": "twin", "collision": colliding[0]} {
		require.NoError(t, os.WriteFile("photos/old/"+name, []byte(content), 0o644))
	}
	require.Equal(t, 5, runPut(t.Context(), "photos", nil).uploadCount)
	require.NoError(t, errors.Join(os.Rename("photos/old", "photos/new"), os.WriteFile("photos/another", []byte(colliding[1]), 0o644)))

	refused := runPut(t.Context(), "photos", nil)
	require.ErrorContains(t, refused.err, "5 of 6 failed")
	assert.Regexp(t, `photos/new/a: it equals /.*/photos/old/a of manifest line \d.*manifest move`, refused.stderr)
	assert.Equal(t, 1, refused.uploadCount, "the file with the same checksum is new")
	requireMove(t, "photos/old", "photos/new", manifest.MoveResult{MovedCount: 5})
	renamed := runPut(t.Context(), "photos", nil)
	require.NoError(t, renamed.err)
	assert.Zero(t, renamed.uploadCount)
	ids := map[client.ID]bool{}
	for _, text := range renamed.lines {
		line, err := manifest.ParseLine(text)
		require.NoError(t, err)
		expected, err := os.ReadFile(line.Name)
		require.NoError(t, err)
		stored, _ := storedPhotos.Load(line.ID)
		assert.Equal(t, expected, stored, line.Name)
		ids[line.ID] = true
	}
	assert.Len(t, ids, 6, "each file has its own ID")
	assert.Equal(t, putOutcome{lines: renamed.lines}, runPut(t.Context(), "photos", nil))

	require.NoError(t, os.WriteFile("photos/new/twin3", []byte("twin"), 0o644))
	assert.Equal(t, 1, runPut(t.Context(), "photos", nil).uploadCount, "a copy is a new file")
}

func TestFileOfSeveralArgumentsIsStoredOnce(t *testing.T) {
	createPhotos(t, 2)
	roots := []string{"photos/0", "photos/0", "photos", "./photos/../photos/1"}
	for _, expectedUploadCount := range []int{2, 0} {
		outcome := runPutWithOptions(t, FileOptions{}, roots...)
		require.NoError(t, outcome.err)
		assert.Equal(t, expectedUploadCount, outcome.uploadCount)
		assert.Len(t, outcome.lines, 5)
		assert.Len(t, slices.CompactFunc(outcome.lines, func(a, b string) bool { return a[:photoid.TextSize] == b[:photoid.TextSize] }), 2)
		assert.Len(t, readManifestLines(t), 2)
	}
}

func TestPutSkipsTheTemporaryFilesOfAKilledRun(t *testing.T) {
	createPhotos(t, 2, ".manifest.tsv.state5577006791947779410", ".manifest.tsv8674665223082153551", ".bellstore-1298498081", ".manifest.tsv.state.jpg", "other/.manifest.tsv8674665223082153551")
	for _, expectedUploadCount := range []int{4, 0} {
		outcome := runPut(t.Context(), "photos", nil)
		require.NoError(t, outcome.err)
		assert.Equal(t, expectedUploadCount, outcome.uploadCount)
	}
}

func TestPutLeavesForeignManifestUnchanged(t *testing.T) {
	createPhotos(t, 1, "manifest.tsv")
	outcome := runPut(t.Context(), "photos", nil)
	assert.ErrorContains(t, outcome.err, "line 1")
	content, err := os.ReadFile(testManifestPath)
	require.NoError(t, err)
	assert.Equal(t, "manifest.tsv", string(content))
}

func TestPutReportsFailuresAndContinues(t *testing.T) {
	createPhotos(t, 5, "huge")
	require.NoError(t, errors.Join(os.Truncate("photos/huge", 1<<36), unix.Mkfifo("photos/fifo", 0o600),
		os.Symlink("missing", "photos/dangling"), os.Symlink(".", "photos/cycle")))
	outcome := runPut(t.Context(), "photos", nil)
	assert.ErrorContains(t, outcome.err, "4 of 9 failed")
	assert.Len(t, outcome.lines, 5)
	for _, name := range []string{"huge", "fifo", "dangling", "cycle"} {
		assert.Contains(t, outcome.stderr, "photos/"+name+": ")
	}
}

func TestInterruptedPutRecordsEveryUpload(t *testing.T) {
	createPhotos(t, 100)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	first := runPut(ctx, "photos", func(uploadNumber uint64) error {
		if uploadNumber >= 30 {
			interrupt()
		}
		return nil
	})
	assert.ErrorIs(t, first.err, context.Canceled)
	assert.Less(t, first.uploadCount, 30+testConcurrency)
	assert.Equal(t, 100, first.uploadCount+runPut(t.Context(), "photos", nil).uploadCount)
}

func TestPutStopsWhenEveryUploadWouldFail(t *testing.T) {
	createPhotos(t, 200)
	for code, failureLimit := range map[errcode.Code]int{errcode.Unauthorized: 1, errcode.Unavailable: maxConsecutiveOutageCount} {
		outcome := runPut(t.Context(), "photos", func(uint64) error { return code })
		assert.ErrorIs(t, outcome.err, code)
		assert.Less(t, outcome.uploadCount, failureLimit+testConcurrency)
	}
}

func FuzzManifestLine(f *testing.F) {
	f.Add("photos/a.jpg")
	f.Add("\"line\nbreak\xff")
	id, err := client.ParseID(photoid.ID{Volume: 1, Checksum: checksum.Compute(nil)}.String())
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, path string) {
		text := manifest.FormatLine(id, path)
		require.False(t, strings.ContainsAny(text, "\r\n\x00"))
		line, err := manifest.ParseLine(text)
		require.NoError(t, err)
		require.Equal(t, id, line.ID)
		require.Equal(t, strings.TrimSpace(path), strings.TrimSpace(line.Name))
		_, err = manifest.ParseLine(id.String() + "\t" + path)
		require.NoError(t, err)
	})
}

func TestRepeatChecksMoreFilesAtOnceThanAFirstRunUploads(t *testing.T) {
	const photoCount = 4 * checksPerTransfer * testConcurrency
	createPhotos(t, photoCount)
	for _, expectedConcurrency := range []int{testConcurrency, checksPerTransfer * testConcurrency} {
		synctest.Test(t, func(t *testing.T) {
			store := &fakeStore{beforeUpload: func(uint64) error { time.Sleep(time.Second); return nil }}
			store.getMetadata = func(ctx context.Context, id client.ID) (client.Metadata, error) {
				time.Sleep(time.Second)
				return new(fakeStore).GetMetadata(ctx, id)
			}
			startTime, config := time.Now(), Config{Store: store, Output: &fakeOutput{}, Concurrency: testConcurrency}
			require.NoError(t, UploadFiles(t.Context(), config, []string{"photos"}, FileOptions{ManifestPath: testManifestPath}))
			assert.Equal(t, time.Duration(photoCount/expectedConcurrency)*time.Second, time.Since(startTime))
		})
	}
}
