package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
