package datadir

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestConcurrentProbesKeepADirectoryInService(t *testing.T) {
	directory := openSet(t, memfs.New(), "/a").List()[0]
	var probes sync.WaitGroup
	for range 4 {
		probes.Go(func() {
			for range 500 {
				directory.runProbe()
			}
		})
	}
	probes.Wait()
	require.False(t, directory.IsFailed())
}
