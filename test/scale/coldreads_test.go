package scale

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// measureColdReads evicts the files below directory from the page cache, and returns the reads of their device per call
// of readPhoto. Nothing else may use that device.
func measureColdReads(b *testing.B, directory string, ids []photoid.ID, readPhoto func(photoid.ID)) float64 {
	unix.Sync()
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*"))
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
	initialCount := countDeviceReads(b, directory)
	for _, id := range ids {
		readPhoto(id)
	}
	return float64(countDeviceReads(b, directory)-initialCount) / float64(len(ids))
}

func countDeviceReads(b *testing.B, directory string) (readCount int64) {
	var status unix.Stat_t
	require.NoError(b, unix.Stat(directory, &status))
	contents, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(status.Dev), unix.Minor(status.Dev)))
	require.NoError(b, err, "the temporary directory must be on a block device")
	_, err = fmt.Sscan(string(contents), &readCount)
	require.NoError(b, err)
	return readCount
}
