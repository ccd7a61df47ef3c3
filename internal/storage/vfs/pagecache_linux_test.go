package vfs

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
)

// measureLoad returns the bytes that a Load of section has copied, and those that it has requested from the device.
func measureLoad(t *testing.T, section Section) (copiedBytes, deviceBytes int64) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readCounters := func() (copiedBytes, deviceBytes int64) {
		counters, err := os.ReadFile("/proc/thread-self/io")
		if err != nil {
			t.Skipf("the kernel lacks I/O accounting: %v", err)
		}
		var unused int64
		_, err = fmt.Sscanf(string(counters), "rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d\nread_bytes: %d", &copiedBytes, &unused, &unused, &unused, &deviceBytes)
		require.NoError(t, err)
		return copiedBytes, deviceBytes
	}
	copiedBefore, deviceBefore := readCounters()
	require.NoError(t, section.Load(t.Context()))
	copiedBytes, deviceBytes = readCounters()
	return copiedBytes - copiedBefore, deviceBytes - deviceBefore
}

func TestCachedPagesDoNotSplitLoad(t *testing.T) {
	for _, class := range []ioscheduler.Class{ioscheduler.Read, ioscheduler.Repair} {
		file := createColdFile(t)
		for _, pageIndex := range []int64{3, 4, 9} {
			require.NoError(t, Section{File: file, Offset: pageIndex * pageSize, Length: 1}.Load(t.Context()))
		}
		expectedBytes := 12 * pageSize
		section := Section{File: file, Length: expectedBytes, Class: class}
		if class.IsJob() {
			expectedBytes = ioscheduler.MinJobOperationSize
		}
		_, deviceBytes := measureLoad(t, section)
		require.GreaterOrEqual(t, deviceBytes, expectedBytes, "class %d has skipped the cached pages", class)
	}
}

func TestLoadKeepsCachedEnds(t *testing.T) {
	file := createColdFile(t)
	for _, pageIndex := range []int64{0, 40} {
		require.NoError(t, Section{File: file, Offset: pageIndex * pageSize, Length: 20 * pageSize}.Load(t.Context()))
	}
	_, deviceBytes := measureLoad(t, Section{File: file, Length: 60 * pageSize})
	require.Less(t, deviceBytes, 40*pageSize)
}

func TestLoadWaitsForEveryPageWithoutCopy(t *testing.T) {
	file := createColdFile(t)
	section := Section{File: file, Offset: 100_000, Length: MaxLoadSize}
	copiedBytes, _ := measureLoad(t, section)
	require.Less(t, copiedBytes, section.Length/100)
	require.Zero(t, file.findMissingPages(section.Offset, section.Offset+section.Length).count)
	require.ErrorIs(t, Section{File: file, Offset: coldFileSize - 100_000, Length: 200_000}.Load(t.Context()), io.EOF)
}
