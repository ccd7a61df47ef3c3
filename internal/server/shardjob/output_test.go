package shardjob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// startForegroundWork makes every server pace its jobs until the test ends.
func (c *testCluster) startForegroundWork() {
	ctx := c.t.Context()
	admitReads := func() {
		for _, server := range c.servers {
			if slot, err := server.node.Admission.Admit(ctx, admission.Read); err == nil {
				slot.Release()
			}
		}
	}
	admitReads()
	go func() {
		for wait.Sleep(ctx, 50*time.Millisecond) {
			admitReads()
		}
	}()
}

func TestPacedJobsWriteTheSameShardsInSmallerSteps(t *testing.T) {
	t.Parallel()
	c, needles := startCluster(t), makeMixedNeedles()
	c.startForegroundWork()
	c.sealVolume(needles).requireVolume(needles, true)

	c.journal.deleted, needles = needles[150:], needles[:150]
	require.NoError(t, c.encodeVolume(0))
	c.requireVolume(needles, true)

	c.dropShards(0)
	readCount := c.countReads(10, false)
	require.NoError(t, c.rebuildOnSpares(c.listMembers(1, 11), 0))
	require.Greater(t, readCount.Load(), int64(6), "3 whole chunks, each with its checksums, take 6 reads")
	c.requireShards(needles, c.assignSpares(0))
}
