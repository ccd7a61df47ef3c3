package clockcache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsedEntryOutlastsAScanAndTheWeightStaysBounded(t *testing.T) {
	cache, entries := New(10), make([]Entry, 100)
	isEvicted := make([]bool, len(entries))
	for index := range entries {
		cache.Add(&entries[index], int64(1+index%3), func() { isEvicted[index] = true })
		entries[0].MarkUsed()
		require.LessOrEqual(t, cache.GetWeight(), int64(10))
	}
	require.False(t, isEvicted[0])
	require.NotContains(t, isEvicted[1:90], false)
	for index := range entries {
		cache.Remove(&entries[index])
	}
	require.Zero(t, cache.GetWeight())
	require.False(t, isEvicted[99])
}
