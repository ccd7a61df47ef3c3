package datadir

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestHungDirectoryIsAvoidedAndThenLeavesService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := memfs.New()
		set := openSet(t, fs, "/hung", "/healthy")
		fs.SetHook(func(_ memfs.Operation, path string) error {
			if strings.HasPrefix(path, "/hung") {
				<-t.Context().Done()
			}
			return nil
		})
		startTime := time.Now()
		for range 20 {
			report := set.Inspect()[0]
			synctest.Wait()
			require.Empty(t, report.Failure)
			require.Positive(t, report.FreeBytes)
			chosen, err := set.Choose(Shards, 1)
			require.NoError(t, err)
			require.Equal(t, "/healthy", chosen.Path)
		}
		require.Equal(t, StallTimeout, time.Since(startTime), "only the first check waits")

		require.NoError(t, set.RaiseFence(7))
		require.Equal(t, StallTimeout+hangTimeout, time.Since(startTime))
		require.NotEmpty(t, set.Inspect()[0].Failure)
		require.Len(t, set.List(), 1)
	})
}

func TestStalledDirectoryIsStillInspected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := memfs.New()
		set := openSet(t, fs, "/slow")
		go func() { _ = set.List()[0].RunOperation(func() error { <-t.Context().Done(); return nil }) }()
		time.Sleep(2 * StallTimeout)
		inspectTwice := func() clustermap.DirectoryReport {
			set.Inspect()
			synctest.Wait()
			defer synctest.Wait()
			return set.Inspect()[0]
		}
		fs.SetCapacity(1)
		require.Zero(t, inspectTwice().FreeBytes)
		fs.LoseFile("/slow/identity")
		require.NotEmpty(t, inspectTwice().Failure)
	})
}

func TestHungDirectoryDoesNotDelayTheStateFileOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := memfs.New()
		set := openSet(t, fs, "/hung", "/healthy")
		fs.SetHook(func(_ memfs.Operation, path string) error {
			if strings.HasPrefix(path, "/hung") {
				<-t.Context().Done()
			}
			return nil
		})
		go func() { _ = set.WriteState(PeersFile, struct{}{}) }()
		synctest.Wait()
		require.Contains(t, fs.Crash().ListPaths(), "/healthy/peers")
		time.Sleep(2 * hangTimeout)
	})
}
