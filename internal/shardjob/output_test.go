package shardjob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// startForegroundWork makes every server pace its jobs until the test ends.
func (c *testCluster) startForegroundWork() {
	ctx := c.t.Context()
	admitReads := func() {
		for _, server := range c.servers {
			if release, err := server.node.Admission.Admit(ctx, admission.DirectRead, 0); err == nil {
				release()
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

func TestRebuildIsUrgentWithElevenIntactShards(t *testing.T) {
	listShards := func(startIndex, endIndex int) (holders []protocol.ShardHolder) {
		for index := startIndex; index < endIndex; index++ {
			holders = append(holders, protocol.ShardHolder{ShardIndex: index})
		}
		return holders
	}
	for name, test := range map[string]struct {
		sources, targets []protocol.ShardHolder
		expected         admission.Class
	}{
		"2 lost":                   {listShards(2, 14), listShards(0, 2), admission.Repair},
		"3 lost":                   {listShards(3, 14), listShards(0, 3), admission.UrgentRepair},
		"4 lost, 1 spare server":   {listShards(4, 14), listShards(0, 1), admission.UrgentRepair},
		"3 lost, 1 stored twice":   {append(listShards(3, 14), listShards(3, 4)...), listShards(0, 1), admission.UrgentRepair},
		"5 corrupt and still read": {listShards(0, 14), listShards(0, 5), admission.UrgentRepair},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, chooseRebuildClass(&protocol.Job{Sources: test.sources, Targets: test.targets}))
		})
	}
}
