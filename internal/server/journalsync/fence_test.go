package journalsync

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestBlockedFenceDelaysOnlyTheCatchUp(t *testing.T) {
	const fence = 9
	blockers := map[string]func(table *Table, released <-chan struct{}){
		"hung identity write": func(table *Table, released <-chan struct{}) {
			getFS(table).SetHook(func(_ memfs.Operation, path string) error {
				if strings.Contains(path, "identity") {
					<-released
				}
				return nil
			})
		},
		"hung order": func(table *Table, released <-chan struct{}) {
			started := make(chan struct{})
			go func() {
				_ = table.node.Directories.RunUnderFence(func(uint64) error {
					close(started)
					<-released
					return nil
				})
			}()
			<-started
		},
	}
	for name, blockFence := range blockers {
		t.Run(name, func(t *testing.T) {
			c := startParallelTest(t)
			slow, released := c.tables[0], make(chan struct{})
			releaseFence := sync.OnceFunc(func() { close(released) })
			defer releaseFence()
			for _, table := range c.tables[1:] {
				require.NoError(t, table.node.Directories.RaiseFence(fence))
			}
			blockFence(slow, released)
			other := *c.placement
			other.Volume++
			for _, table := range c.tables {
				require.NoError(t, table.ApplyRoute(&clustermap.Route{Placement: &other}))
			}
			time.Sleep(2 * readbarrier.PollTimeout)
			require.NoError(t, slow.WaitForFullSync(t.Context(), testVolume), "a volume that had caught up cannot sync")
			require.False(t, slow.IsCaughtUp(other.Volume), "a volume has caught up before the fence is durable")
			releaseFence()
			c.waitUntil(func() bool { return slow.IsCaughtUp(other.Volume) })
			require.EqualValues(t, fence, slow.node.Directories.Fence())
		})
	}
}
