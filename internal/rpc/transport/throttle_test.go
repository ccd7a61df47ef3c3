package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

func TestSlowSectionReadThrottlesItsDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := stalledFile{resumed: make(chan struct{})}
		time.AfterFunc(time.Second, func() { close(file.resumed) })
		section := vfs.Section{File: file, Throttle: vfs.NewThrottle()}
		require.NoError(t, readFileAt(section, nil, 0))
		startTime := time.Now()
		for range 2 {
			require.NoError(t, section.Throttle.WaitForStep(t.Context()))
		}
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
