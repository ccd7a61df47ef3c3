package bulk

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bulk/manifest"
)

func writeLegacyManifest(t *testing.T, content string) {
	require.NoError(t, os.WriteFile(testManifestPath, []byte(content), 0o600))
	require.NoError(t, errors.Join(os.RemoveAll(testManifestPath+".state"), os.RemoveAll(testManifestPath+".url-digests")))
}

func TestImportStoresAKeyThatEqualsTheLegacySpellingOfAnother(t *testing.T) {
	const paddedInput, plainInput = "\"cover \"\t@/1\n", "cover\t@/2\n"
	runImport := startPathSource(t)
	lines := runImport(paddedInput).lines
	id, _, _ := strings.Cut(lines[0], "\t")
	writeLegacyManifest(t, id+"\tcover\n")
	require.Equal(t, putOutcome{lines: lines}, runImport(paddedInput))

	plain := runImport(plainInput)
	assert.Equal(t, 1, plain.uploadCount)
	assert.Equal(t, putOutcome{lines: plain.lines}, runImport(plainInput))
	assert.Equal(t, putOutcome{lines: lines}, runImport(paddedInput))
}

func TestImportFailsAKeyBeforeTheKeyWithItsLegacySpellingIsRepeated(t *testing.T) {
	runImport := startPathSource(t)
	id, _, _ := strings.Cut(runImport("\"cover \"\t@/1\n").lines[0], "\t")
	writeLegacyManifest(t, id+"\tcover\n")
	for _, input := range []string{"cover\t@/2\n", "cover\t@/2?expired\n"} {
		outcome := runImport(input)
		assert.Empty(t, outcome.lines)
		assert.Zero(t, outcome.uploadCount)
		assert.Error(t, outcome.err)
	}
	assert.Zero(t, runImport("\"cover \"\t@/1\n").uploadCount)
	assert.Equal(t, map[string]string{"cover": "/2"}, mapKeysToContents(t, runImport("cover\t@/2\n")))
}

func TestImportVerifiesALegacyLineOnce(t *testing.T) {
	runImport := startPathSource(t)
	lines := runImport("1\t@/1\n").lines
	writeLegacyManifest(t, lines[0])
	assert.Equal(t, putOutcome{lines: lines}, runImport("1\t@/1\n"))
	assert.Equal(t, putOutcome{lines: lines}, runImport("1\t@/1?Expires=0\n"))
	assert.Equal(t, lines, readManifestLines(t))
}

func TestKeysWithOneLegacySpellingAndEqualPhotosGetSeparateIDs(t *testing.T) {
	const input = "\"cover \"\t@/1\n\" cover\"\t@/1\ncover\t@/1\n"
	runImport := startPathSource(t)
	id, _, _ := strings.Cut(runImport("cover\t@/1\n").lines[0], "\t")
	writeLegacyManifest(t, id+"\tcover\n")
	outcome := runImport(input)
	require.NoError(t, outcome.err)
	assert.Equal(t, 2, outcome.uploadCount)
	assert.Equal(t, 1, strings.Count(strings.Join(outcome.lines, ""), id))
	assert.Equal(t, putOutcome{lines: outcome.lines}, runImport(input))
}

func TestImportDoesNotReplaceTheDeletedPhotoOfALegacyLine(t *testing.T) {
	runImport := startPathSource(t)
	line, err := manifest.ParseLine(runImport("cover\t@/1\n").lines[0])
	require.NoError(t, err)
	writeLegacyManifest(t, line.ID.String()+"\tcover\n")
	storedPhotos.Delete(line.ID)
	outcome := runImport("\"cover \"\t@/changed\n")
	assert.Zero(t, outcome.uploadCount)
	assert.Contains(t, outcome.stderr, "if it was deleted")
}

func TestImportResumesFromAKeyWithABackslashThatASpreadsheetHasQuoted(t *testing.T) {
	const input = "a\\new\t@/1\n"
	runImport := startPathSource(t)
	lines := runImport(input).lines
	require.NoError(t, os.WriteFile(testManifestPath, []byte(strings.Replace(lines[0], `a\new`, `"a\new"`, 1)), 0o600))
	assert.Equal(t, putOutcome{lines: lines}, runImport(input))
	assert.Equal(t, 1, runImport("\"a\new\"\t@/1\n").uploadCount, "the key with a line end is another key")
	assert.Equal(t, putOutcome{lines: lines}, runImport(input))
}

func TestImportResumesFromAKeyThatWasRenamedInALegacyManifest(t *testing.T) {
	runImport := startPathSource(t)
	line := runImport("old\t@/1\n").lines[0]
	writeLegacyManifest(t, line)
	require.NoError(t, runImport("old\t@/1\n").err)
	line = strings.Replace(line, "\told", "\tnew", 1)
	require.NoError(t, os.WriteFile(testManifestPath, []byte(line), 0o600))
	assert.Equal(t, putOutcome{lines: []string{line}}, runImport("new\t@/1\n"))
}
