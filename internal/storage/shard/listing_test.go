package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestListEntriesFromFindsRepeatedKeysAcrossPages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := makeEntries(4*entriesPerPage, rapid.IntRange(1, 3*entriesPerPage).Draw(t, "repeatCount"))
		reader, _ := encodeReader(entries)
		startIndex, maxCount := rapid.IntRange(0, len(entries)-1).Draw(t, "startIndex"), rapid.IntRange(1, len(entries)).Draw(t, "maxCount")
		listed, err := (&File{index: *reader}).ListEntriesFrom(entries[startIndex].ID, maxCount)
		require.NoError(t, err)
		require.True(t, slices.Equal(entries[startIndex:min(startIndex+maxCount, len(entries))], listed))
	})
}
