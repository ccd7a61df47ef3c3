package shardjob

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// startWithRetainedGeneration returns a cluster whose index omits needles, and the paths of the retained shards.
func startWithRetainedGeneration(t *testing.T) (c *testCluster, retainedPaths []string) {
	c = startCluster(t).sealVolume(makeMixedNeedles())
	for serverIndex := range firstSpare {
		_, path := c.getNewestFile(serverIndex)
		retainedPaths = append(retainedPaths, path)
	}
	for _, serverIndex := range []int{0, 10, 11, 12, 13} {
		c.damageShard(serverIndex, 0)
	}
	require.NoError(t, c.encodeVolume(0))
	require.NotEmpty(t, c.listReports(0)[0].RetainedGenerations)
	return c, retainedPaths
}

func (c *testCluster) discardOmittedNeedles() error {
	members := c.listMembers(0, firstSpare)
	_, err := c.runJob(0, protocol.Job{Kind: protocol.JobEncode, Generation: c.placement.Generation + 1, Targets: members, ShardHolders: members, DiscardsOmitted: true})
	return err
}

func TestOmittedNeedlesAreDiscardedOnlyAfterEverySourceHasReplied(t *testing.T) {
	t.Parallel()
	for name, overloadedCount := range map[string]int{"the block is unreadable": 1, "the index is unreadable": firstSpare} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, retainedPaths := startWithRetainedGeneration(t)
			for serverIndex := range overloadedCount {
				c.getFS(serverIndex).SetHook(func(operation memfs.Operation, path string) error {
					if operation == memfs.Read && strings.HasPrefix(path, retainedPaths[serverIndex]) {
						return syscall.ENOMEM
					}
					return nil
				})
			}
			require.Error(t, c.discardOmittedNeedles())

			for serverIndex := range overloadedCount {
				c.getFS(serverIndex).SetHook(nil)
			}
			require.NoError(t, c.discardOmittedNeedles())
			require.Empty(t, c.listReports(0)[0].RetainedGenerations)
		})
	}
}

func TestOmittedNeedlesAreKeptWhileASourceHasAFailedDirectory(t *testing.T) {
	t.Parallel()
	c, _ := startWithRetainedGeneration(t)
	const failedIndex = firstSpare - 1
	c.getFS(failedIndex).SetHook(func(memfs.Operation, string) error { return syscall.EIO })
	c.servers[failedIndex].node.Directories.List()[0].ReportError(syscall.EIO)
	require.Eventually(t, func() bool { return len(c.listReports(failedIndex)) == 0 }, time.Minute, time.Millisecond)
	members := c.listMembers(0, firstSpare)
	_, err := c.runJob(0, protocol.Job{Kind: protocol.JobEncode, Generation: c.placement.Generation + 1, Targets: members[:failedIndex], ShardHolders: members, DiscardsOmitted: true})
	require.ErrorContains(t, err, "out of service")
}
