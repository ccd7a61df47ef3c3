package cli

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
)

// listedEntryCount fills listBufferSize several times.
const listedEntryCount = 10_000

// generateEntries numbers its entries by their size, and ends with the error of finish, if any.
func generateEntries(finish func() error) iter.Seq2[client.ListEntry, error] {
	return func(yield func(client.ListEntry, error) bool) {
		for size := range listedEntryCount {
			if !yield(client.ListEntry{Size: size}, nil) {
				return
			}
		}
		if err := finish(); err != nil {
			yield(client.ListEntry{}, err)
		}
	}
}

func buildExpectedListing() string {
	var lines strings.Builder
	for size := range listedEntryCount {
		fmt.Fprintf(&lines, "%s\t%d\n", client.ID{}, size)
	}
	return lines.String()
}

func TestListPrintsWholeLinesBeforeAVolumeEnds(t *testing.T) {
	var stdout strings.Builder
	batch := startBatch(t.Context(), &printer{stdout: &stdout, stderr: io.Discard}, "list", 1, 0)
	expected, failure := buildExpectedListing(), errors.New("the last page failed")
	err := listVolume(batch, "00000001", generateEntries(func() error {
		require.Less(t, len(expected)-stdout.Len(), listBufferSize)
		require.True(t, strings.HasSuffix(stdout.String(), "\n"))
		return failure
	}), nil)
	require.ErrorIs(t, err, failure)
	require.Equal(t, expected, stdout.String())
}

func TestListFileGetsNoLineOfAFailedVolume(t *testing.T) {
	directory := t.TempDir()
	file, err := openListFile(filepath.Join(directory, "live.tsv"), "")
	require.NoError(t, err)
	defer file.closeFiles()
	batch := startBatch(t.Context(), &printer{stderr: io.Discard}, "list", 1, 0)
	for index, failure := range []error{nil, errors.New("the last page failed"), nil} {
		require.ErrorIs(t, listVolume(batch, fmt.Sprint(index), generateEntries(func() error { return failure }), file), failure)
	}
	require.NoError(t, file.commit())
	content, err := os.ReadFile(file.path)
	require.NoError(t, err)
	require.Equal(t, strings.Repeat(buildExpectedListing(), 2), string(content))
	names, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, names, 1)
}
