package vfs

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHungStateDirectoryDelaysOnlyOneCall(t *testing.T) {
	stateDirectory := t.TempDir()
	t.Setenv("STATE_DIRECTORY", stateDirectory)
	require.NoError(t, OS.ReplaceHostFile("stored", nil))
	listErrors := func() []error {
		mounts, err := OS.GetMounts(stateDirectory)
		require.NoError(t, err)
		_, listErr := OS.ListExpectedMountPoints()
		require.NotEmpty(t, mounts.Mounted)
		_, readErr := OS.ReadHostFile("stored")
		return []error{listErr, readErr, OS.RecordMountPoint("/disk")}
	}
	for calls, expected := range map[*hostCalls][]error{
		hostReads:  {ErrHostTimeout, ErrHostTimeout, ErrHostTimeout},
		hostWrites: {nil, nil, ErrHostTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			resumed, startTime := make(chan struct{}), time.Now()
			_, err := callHost(calls, func() (*struct{}, error) { <-resumed; return nil, os.ErrClosed })
			require.ErrorIs(t, err, ErrHostTimeout)
			for index, err := range listErrors() {
				require.ErrorIs(t, err, expected[index])
			}
			require.Less(t, time.Since(startTime), time.Minute)
			close(resumed)
			synctest.Wait()
			require.Equal(t, []error{nil, nil, nil}, listErrors())
			require.FileExists(t, filepath.Join(stateDirectory, "mounts", "%2Fdisk"))
		})
	}
}
