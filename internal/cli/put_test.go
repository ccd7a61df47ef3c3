package cli

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestImportRefusesAListThatIsAFileOfItsManifest(t *testing.T) {
	useClosedEndpoint(t)
	const input = "1\thttp://127.0.0.1:1/1"
	for _, listPath := range []string{"m", "m.sources", "m.state", "m.url-digests"} {
		t.Chdir(t.TempDir())
		require.NoError(t, os.WriteFile(listPath, []byte(input), 0o600))
		_, _, stderr := runCommand("put", "--timeout", "100ms", "--manifest", "m", "--from-urls", "./"+listPath)
		assert.Contains(t, stderr, "is a file of the manifest", listPath)
		content, err := os.ReadFile(listPath)
		require.NoError(t, err)
		assert.Equal(t, input, string(content), listPath)
	}
}

func TestWriteOutputFileKeepsSymbolicLink(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, errors.Join(os.WriteFile("photo", []byte("old"), 0o600), os.Symlink("photo", "link")))
	require.NoError(t, writeOutputFile("link", []byte("new")))
	content, err := os.ReadFile("photo")
	require.NoError(t, err)
	assert.Equal(t, "new", string(content))
}
