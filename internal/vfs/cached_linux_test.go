package vfs

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadCachedAtUsesOnlyThePageCache(t *testing.T) {
	const offset, length = 5000, 100_000
	created, err := OS.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	file := created.(osFile)
	defer file.Close()
	contents, destination := bytes.Repeat([]byte("1234567"), length), make([]byte, length)
	_, err = file.WriteAt(contents, 0)
	require.NoError(t, err)
	var status unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &status, 0); err != nil {
		t.Skipf("the kernel has no cachestat: %v", err)
	}
	if _, err := unix.Preadv2(int(file.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT); err != nil {
		t.Skipf("the file system has no RWF_NOWAIT: %v", err)
	}

	require.True(t, file.ReadCachedAt(destination, offset))
	require.Equal(t, contents[offset:offset+length], destination)
	lastOffset := int64(len(contents) - 1)
	require.False(t, file.ReadCachedAt(destination[:2], lastOffset))
	count, err := RandomReader{file}.ReadAt(destination[:2], lastOffset)
	require.Equal(t, 1, count)
	require.ErrorIs(t, err, io.EOF)

	holeOffset := int64(10 * len(contents))
	require.NoError(t, file.Truncate(holeOffset+length))
	require.False(t, file.ReadCachedAt(destination, holeOffset))
	require.False(t, hasAllPages(file.Fd(), holeOffset, 1), "a miss started a read")
	_, err = RandomReader{file}.ReadAt(destination, holeOffset)
	require.NoError(t, err)
	require.Equal(t, make([]byte, length), destination)

	require.NoError(t, file.Close())
	_, err = RandomReader{file}.ReadAt(destination, offset)
	require.ErrorIs(t, err, os.ErrClosed)
}
