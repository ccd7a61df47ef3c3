package consensus

import (
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
)

func TestCheckBeforeAnAppendReadsOnlyThePathToTheLastLeaf(t *testing.T) {
	directory := t.TempDir()
	filled := fillStorage(t, directory)
	entries := make([]*raft.Log, 5000)
	for index := range entries {
		entries[index] = &raft.Log{Index: filled.lastIndex + 1 + uint64(index), Term: 8, Data: make([]byte, 200)}
	}
	require.NoError(t, filled.StoreLogs(entries))
	require.NoError(t, filled.close())
	countPages := func(isAppend bool) int {
		reader := boltReader{contents: readFile(t, directory, databaseFileName), checksSizes: true, readsLastChild: isAppend}
		require.NoError(t, reader.walkFile(func(_, _, _ []byte) {}))
		return len(reader.visitedPages)
	}
	require.Greater(t, countPages(false), 250)
	require.Less(t, countPages(true), 10)
}
