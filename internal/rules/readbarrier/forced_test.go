package readbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func (c *testCluster) setNeedsTombstones(needsTombstones bool) {
	c.commitEpoch(func(p *clustermap.Placement) { p.NeedsTombstones = needsTombstones })
}

func TestEpochThatNeedsTombstonesAllowsNoReadAndNoDelete(t *testing.T) {
	c := newCluster(t)
	deletion := NewDeletion(c.placement, c.now)
	c.setNeedsTombstones(true)
	c.spreadEpoch()
	c.requireSyncedEpoch(c.servers[:clustermap.ShardCount])
	require.False(t, c.canRead(c.servers[0]))
	require.Zero(t, c.servers[0].GetStatus(testVolume).GetMemberEpoch(c.servers[0].id, 0))
	outcome, _ := c.finishDeletion(deletion)
	require.Equal(t, TimedOut, outcome)

	c.setNeedsTombstones(false)
	c.deliverPolls()
	require.True(t, c.canRead(c.servers[0]))
}

func TestSyncUnderAnEpochThatNeedsTombstonesDoesNotCountLater(t *testing.T) {
	c := newCluster(t)
	reader := c.servers[0]
	read := reader.StartRead(testVolume, ReadQuorum, c.now)
	c.setNeedsTombstones(true)
	c.spreadEpoch()
	storeTombstones(c.servers[4:clustermap.ShardCount], 1, 1)
	c.setNeedsTombstones(false)
	require.Equal(t, Waiting, reader.CheckRead(read))
	c.spreadEpoch()
	require.Equal(t, Allowed, reader.CheckRead(read))
	require.Equal(t, 1, reader.countTombstones())
}
