package diskmap

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMapListsTheValuesOfAKeyNewestFirst(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		m, err := New(directory, rapid.Int64Range(0, 3).Draw(t, "estimatedCount"))
		require.NoError(t, err)
		defer m.Close()
		expected, keys := map[string][]string{}, rapid.StringMatching(`[ab]{0,2}`)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				key, value := keys.Draw(t, "key"), strings.Repeat(keys.Draw(t, "value"), rapid.SampledFrom([]int{1, 40_000}).Draw(t, "count"))
				require.NoError(t, m.AddValue(key, value))
				expected[key] = slices.Insert(expected[key], 0, value)
			},
			"list": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				var values []string
				for value, err := range m.ListValues(key) {
					require.NoError(t, err)
					values = append(values, value)
				}
				require.Equal(t, expected[key], values)
			},
		})
	})
}
