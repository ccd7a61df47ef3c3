package datadir

import (
	"strings"
	"sync"
	"syscall"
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

// statfs(2) shows neither a user's quota nor, in its free blocks, a lack of inodes.
func TestDirectoryThatRefusesWritesForLackOfSpaceReportsNoFreeSpace(t *testing.T) {
	for _, errno := range []error{syscall.EDQUOT, syscall.ENOSPC} {
		fs := memfs.New()
		set := openSet(t, fs, "/exhausted", "/other")
		exhausted := set.List()[0]
		fs.SetHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.Create && strings.HasPrefix(path, exhausted.Path) {
				return errno
			}
			return nil
		})
		exhausted.ReportError(errno)
		set.Inspect()
		set.probes.Wait()
		require.False(t, exhausted.IsFailed())
		require.Zero(t, set.Inspect()[0].FreeBytes)
		for range 50 {
			chosen, err := set.Choose(Shards, 0)
			require.NoError(t, err)
			require.Equal(t, "/other", chosen.Path)
		}

		set.probes.Wait()
		fs.SetHook(nil)
		set.Inspect()
		set.probes.Wait()
		require.Positive(t, set.Inspect()[0].FreeBytes)
	}
}
