package cli

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestLineIndexMatchesAMapOfSlices(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		index, err := newLineIndex(directory, rapid.Int64Range(0, 3).Draw(t, "estimatedCount"))
		require.NoError(t, err)
		defer index.Close()
		keys, expected := rapid.SampledFrom([]string{"a", "b", "c", "d"}), map[string][]lineRange{}
		for offset, key := range rapid.SliceOf(keys).Draw(t, "addedKeys") {
			line := lineRange{int64(offset) << 33, uint32(offset)}
			index.addLine(key, line)
			expected[key] = slices.Insert(expected[key], 0, line)
		}
		require.NoError(t, index.finishWrites())
		for _, key := range rapid.SliceOf(keys).Draw(t, "searchedKeys") {
			var visited, kept []lineRange
			_, err := index.searchLines(key, func(line lineRange) (verdict lineVerdict, _ error) {
				visited = append(visited, line)
				if verdict.removesLine = rapid.Bool().Draw(t, "removesLine"); !verdict.removesLine {
					kept = append(kept, line)
				}
				return verdict, nil
			})
			require.NoError(t, err)
			require.Equal(t, expected[key], visited)
			expected[key] = kept
		}
	})
}
