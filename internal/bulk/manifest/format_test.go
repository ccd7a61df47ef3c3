package manifest

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
)

const goldenID = "q3nbk5jqaaaaggjbxsgvgbhz53z5cwbk"

func TestFilesHaveTheirGoldenBytes(t *testing.T) {
	t.Chdir(t.TempDir())
	id, err := client.ParseID(goldenID)
	require.NoError(t, errors.Join(err, os.Mkdir("lists", 0o700), os.WriteFile("keys", []byte(goldenID+"\ttrunc"), 0o600)))
	paths, err := Open("lists/paths", Options{Kind: Paths})
	require.NoError(t, err)
	_, err = Open("lists/paths", Options{Kind: Paths})
	require.ErrorContains(t, err, "locked")
	require.NoError(t, errors.Join(paths.AppendLine(id, "./photos//a\t.jpg"), paths.Close()))
	keys, err := Open("keys", Options{Kind: Keys})
	require.NoError(t, err)
	require.NoError(t, errors.Join(keys.AppendLine(id, "a//b"), keys.RecordSource(id, Source{"0123 ab=cd", `"etag"`}), keys.Close()))
	for path, expected := range map[string]string{
		"lists/paths":       goldenID + "\t\"../photos/a\\t.jpg\"\n",
		"lists/paths.state": "{\n  \"version\": 2,\n  \"kind\": \"paths\"\n}\n",
		"keys":              goldenID + "\ta//b\n",
		"keys.url-digests":  goldenID + "\t0123 ab=cd\t\"etag\"\n",
		"keys.state": "{\n  \"version\": 2,\n  \"kind\": \"keys\",\n  \"unconfirmed\": [\n    {\n      \"id\": \"" + goldenID +
			"\",\n      \"key\": \"trunc\"\n    }\n  ]\n}\n",
	} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.Equal(t, expected, string(content), path)
	}
}
