package vfs

import (
	"context"
	"io"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const coldFileSize = 8 << 20

// createColdFile returns a file that has its own scheduler and no cached page.
func createColdFile(t *testing.T) *osFile {
	created, err := OS.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, created.Close()) })
	file := created.(*osFile)
	file.scheduler = ioscheduler.New()
	_, err = file.WriteAt(make([]byte, coldFileSize), 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	wasCached := file.isCached(0, coldFileSize)
	if file.DropCache(); !wasCached || file.isCached(0, 1) {
		t.Skip("the file system keeps its files in memory")
	}
	return file
}

func TestOnlyCacheMissPassesScheduler(t *testing.T) {
	file := createColdFile(t)
	section := Section{File: file, Offset: 100_000, Length: 300_000}
	expiredCtx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, section.Load(expiredCtx), context.Canceled)
	require.False(t, file.isCached(section.Offset, 1))
	require.NoError(t, section.Load(t.Context()))
	require.NoError(t, section.Load(expiredCtx))
	require.ErrorIs(t, Section{File: file, Offset: coldFileSize, Length: 1}.Load(t.Context()), io.EOF)
}

func TestOnlyJobsReadAhead(t *testing.T) {
	const length = 128 << 10
	file := createColdFile(t)
	for offset := int64(0); offset < 4*length; offset += length {
		require.NoError(t, Section{File: file, Offset: offset, Length: length}.Load(t.Context()))
		require.False(t, file.isCached(offset+length, 1))
	}
	require.NoError(t, Section{File: file, Offset: 4 * length, Length: length, Class: ioscheduler.Repair}.Load(t.Context()))
	require.True(t, file.isCached(5*length, 1))
	require.False(t, file.isCached(ioscheduler.MinJobOperationSize, 1))
}

func TestJobReadsFarAheadOnlyBesideSlowReads(t *testing.T) {
	for readDuration, expectedSize := range map[time.Duration]int64{
		100 * time.Microsecond: ioscheduler.MinJobOperationSize, 10 * time.Millisecond: 8 * ioscheduler.MinJobOperationSize,
	} {
		synctest.Test(t, func(t *testing.T) {
			file := createColdFile(t)
			for range 20 {
				require.NoError(t, file.scheduler.Run(t.Context(), ioscheduler.Read, func() error { time.Sleep(readDuration); return nil }))
				require.NoError(t, file.scheduler.Run(t.Context(), ioscheduler.Repair, func() error { time.Sleep(time.Millisecond); return nil }))
			}
			section := Section{File: file, Offset: 100 * pageSize, Length: 1, Class: ioscheduler.Repair}
			_, deviceBytes := measureLoad(t, section)
			require.InEpsilon(t, expectedSize-section.Offset, deviceBytes, 0.2)
			time.Sleep(time.Minute)
		})
	}
}

func TestQueuedLoadIsDroppedAtItsStartDeadline(t *testing.T) {
	file := createColdFile(t)
	synctest.Test(t, func(t *testing.T) {
		file.scheduler = ioscheduler.New()
		for range 100 {
			go func() {
				_ = file.scheduler.Run(t.Context(), ioscheduler.Read, func() error { <-t.Context().Done(); return nil })
			}()
		}
		synctest.Wait()
		deadline := time.Now().Add(50 * time.Millisecond)
		require.ErrorIs(t, Section{File: file, Length: 1}.Load(wait.WithStartDeadline(t.Context(), deadline)), context.DeadlineExceeded)
		require.Equal(t, deadline, time.Now())
	})
}
