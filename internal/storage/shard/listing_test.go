package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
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

func TestListNeedleIDsBetweenReadsOnlyThePagesOfItsKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := makeEntries(6*entriesPerPage, rapid.IntRange(1, 3*entriesPerPage).Draw(t, "repeatCount"))
		reader, _ := encodeReader(entries)
		keys := rapid.Uint32Max(uint32(entries[len(entries)-1].ID.Key) + 2)
		first, last := photoid.Key(keys.Draw(t, "first")), photoid.Key(keys.Draw(t, "last"))
		first, last = min(first, last), max(first, last)
		listed, err := (&File{index: *reader}).ListNeedleIDsBetween(first, last)
		require.NoError(t, err)
		expected := slices.DeleteFunc(entries, func(entry IndexEntry) bool { return entry.ID.Key < first || entry.ID.Key > last })
		require.LessOrEqual(t, len(listed), len(expected)+2*entriesPerPage)
		for _, entry := range expected {
			_, found := slices.BinarySearchFunc(listed, entry.ID, photoid.Compare)
			require.True(t, found)
		}
	})
}
