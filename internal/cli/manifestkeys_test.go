package cli

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func TestImportStoresAKeyThatEqualsTheLegacySpellingOfAnother(t *testing.T) {
	const paddedInput, plainInput = "\"cover \"\t@/1\n", "cover\t@/2\n"
	runImport := startPathSource(t)
	lines := runImport(paddedInput).lines
	id, _, _ := strings.Cut(lines[0], "\t")
	require.NoError(t, os.WriteFile(testManifestPath, []byte(id+"\tcover\n"), 0o600))
	require.NoError(t, os.Remove(testManifestPath+".state"))
	require.Equal(t, putOutcome{lines: lines}, runImport(paddedInput))

	plain := runImport(plainInput)
	assert.Equal(t, 1, plain.uploadCount)
	assert.Equal(t, putOutcome{lines: plain.lines}, runImport(plainInput))
	assert.Equal(t, putOutcome{lines: lines}, runImport(paddedInput))
}

func TestImportStoresAKeyBeforeTheKeyWithItsLegacySpellingIsRepeated(t *testing.T) {
	runImport := startPathSource(t)
	id, _, _ := strings.Cut(runImport("\"cover \"\t@/1\n").lines[0], "\t")
	require.NoError(t, os.WriteFile(testManifestPath, []byte(id+"\tcover\n"), 0o600))
	require.NoError(t, os.Remove(testManifestPath+".state"))
	outcome := runImport("cover\t@/2\n")
	knownbug.ExpectFailure(t, "K156", func() error {
		if outcome.err == nil && outcome.uploadCount == 0 {
			return errors.New("the key has the photo of another key")
		}
		return nil
	})
}
