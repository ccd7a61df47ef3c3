package shardjob

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// refuseReads makes the next count disk reads of a server fail with a transient error.
func (c *testCluster) refuseReads(serverIndex int, count int64) {
	var readCount atomic.Int64
	c.getFS(serverIndex).SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Read && readCount.Add(1) <= count {
			return syscall.ENOMEM
		}
		return nil
	})
}

func TestJobsDoNotWaitForUnneededPausedServers(t *testing.T) {
	t.Parallel()
	needles := makeMixedNeedles()
	for name, runJob := range map[string]func(*testCluster){
		"rebuild from exactly 10 shards": func(c *testCluster) {
			c.countReads(3, true)
			c.refuseReads(12, 12)
			require.NoError(c.t, c.rebuildOnSpares(c.listMembers(4, firstSpare), 0, 1, 2, 3))
			c.requireShards(needles, c.assignSpares(0, 1, 2, 3))
		},
		"rebuild with a corrupt source and a corrupt spare": func(c *testCluster) {
			c.damageShard(12, 0)
			c.damageShard(13, shard.BlockSize)
			require.NoError(c.t, c.rebuildOnSpares(c.listMembers(3, 13), 0, 1, 2))
			c.requireShards(needles, c.assignSpares(0, 1, 2))
		},
		"copy from a paused source": func(c *testCluster) {
			c.countReads(3, true)
			c.refuseReads(12, 12)
			require.NoError(c.t, c.copyToSpare(0))
			c.requireShards(needles, c.assignSpares(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t).sealVolume(needles)
			for slot := range 3 {
				c.countReads(slot, true)
			}
			startTime := time.Now()
			runJob(c)
			require.Less(t, time.Since(startTime), requestTimeout)
		})
	}
}

func TestOverloadedSourceIsPreferredAgainAfterItsDemotion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := []*source{{shardIndex: 0, timeout: sourceTimeout}, {shardIndex: 1, timeout: sourceTimeout}}
		var hasRefused atomic.Bool
		queryShardIndex := func() int {
			shardIndex, err := queryAnySource(t.Context(), sources, false, func(_ context.Context, from *source) (int, error) {
				if !hasRefused.Swap(true) {
					return 0, errcode.Overloaded
				}
				return from.shardIndex, nil
			})
			require.NoError(t, err)
			return shardIndex
		}
		require.Equal(t, 1, queryShardIndex())
		require.Equal(t, 1, queryShardIndex())
		time.Sleep(demotionDuration)
		require.Equal(t, 0, queryShardIndex())
	})
}
