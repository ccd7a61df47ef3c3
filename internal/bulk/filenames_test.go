package bulk

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func TestVerifiedUploadSkipsSnapshotDirectories(t *testing.T) {
	t.Chdir(t.TempDir())
	name := photoid.ID{Volume: 10, Checksum: checksum.Compute([]byte("equal"))}.String()
	for _, directory := range []string{"", "0000000a/", ".snapshot/daily.0/", "old/", "20270109/", "old/0000000a/", "0000000a/.snapshot/"} {
		writeEqualFiles(t, "photos/"+directory+name)
	}
	outcome := runPutWithOptions(t, FileOptions{VerifiesNames: true}, "photos")
	require.NoError(t, outcome.err)
	assert.Equal(t, map[string]string{"photos/" + name: "equal", "photos/0000000a/" + name: "equal"}, mapKeysToContents(t, outcome))
	assert.Contains(t, outcome.stderr, "skips the subdirectory photos/old")
	assert.Contains(t, outcome.stderr, "subdirectory photos/20270109")
}
