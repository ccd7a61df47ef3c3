package filecheck

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// countingStore has the counts of the size checks of the files in /added.
type countingStore []atomic.Int64

func (s countingStore) ListFiles(directory *datadir.Directory) (files []File) {
	for index := 0; index < len(s) && directory.Path == "/added"; index++ {
		files = append(files, File{CheckSize: func() { s[index].Add(1) }})
	}
	return files
}

func TestEachIntervalChecksOneBatchOfAnAddedDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, logger, store := memfs.New(), slog.New(slog.DiscardHandler), make(countingStore, 10*BatchSize)
		directories, err := datadir.Open(fs, []string{"/first"}, logger)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go (&Checker{Node: &node.Node{Directories: directories, Logger: logger}, Stores: []Store{store}}).Run(ctx)
		synctest.Wait()
		require.NoError(t, fs.CreateDirectory("/added"))
		_, err = directories.AddDirectory("/added")
		require.NoError(t, err)
		time.Sleep(11*checkInterval + time.Millisecond)
		for index := range store {
			require.EqualValues(t, 1, store[index].Load(), "file %d", index)
		}
	})
}
