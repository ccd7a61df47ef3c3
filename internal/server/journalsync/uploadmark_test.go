package journalsync

import (
	"syscall"
	"testing"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestMemberThatCannotCreateItsJournalDoesNotDelayTheFirstUpload(t *testing.T) {
	for _, errorDelay := range []time.Duration{0, 4 * pollWriteTimeout} {
		t.Run(errorDelay.String(), func(t *testing.T) {
			c := startParallelTest(t)
			getFS(c.tables[5]).SetHook(func(operation memfs.Operation, _ string) error {
				if operation != memfs.Create {
					return nil
				}
				time.Sleep(errorDelay)
				return syscall.ENOSPC
			})
			c.commitEpoch(func(placement *clustermap.Placement) { placement.Volume++ })
			primary, volume := c.tables[0], c.placement.Volume
			c.waitUntil(func() bool {
				return primary.AcquireLease(t.Context(), volume) == nil && !primary.MustDelayFirstUpload(volume)
			})
		})
	}
}
