package readbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestEachQuorumNeedsItsSlots(t *testing.T) {
	for quorum, slotCount := range map[Quorum]int{ReadQuorum: 7, FullQuorum: 10} {
		for _, refusesDigestPolls := range []bool{false, true} {
			c := newCluster(t)
			for _, server := range c.servers {
				server.refusesDigestPolls = refusesDigestPolls
			}
			setIsolated(c.servers[1:15-slotCount], true)
			require.True(t, c.canSync(c.servers[0], quorum))
			c.servers[13].isIsolated = true
			require.False(t, c.canSync(c.servers[0], quorum))
		}
	}
}

func TestReadQuorumCompletesNoEpoch(t *testing.T) {
	c := newCluster(t)
	server, oldEpoch := c.servers[0], c.placement.Epoch
	setIsolated(c.servers[9:], true)
	c.commitEpoch(func(*clustermap.Placement) {})
	require.True(t, c.canRead(server))
	require.False(t, c.canSync(server, FullQuorum))
	require.True(t, c.canRead(server), "a full sync that cannot finish must not block reads")
	require.Equal(t, oldEpoch, server.GetStatus(testVolume).SyncedEpoch)
}

func TestUploadsShareOneSyncPerSecond(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	c.advanceTime(maxUploadReplyAge)
	require.True(t, server.NeedsSyncForUpload(testVolume, c.now))
	require.True(t, c.canSync(server, FullQuorum))
	require.False(t, server.NeedsSyncForUpload(testVolume, c.now+maxUploadReplyAge-1))
	require.True(t, server.NeedsSyncForUpload(testVolume, c.now+maxUploadReplyAge))
	c.commitEpoch(func(p *clustermap.Placement) { p.Volume++ })
	require.True(t, server.NeedsSyncForUpload(c.placement.Volume, c.now), "the replies for another volume say nothing of a new one")
}

func TestBothHoldersOfASlotCountOnce(t *testing.T) {
	for _, moveSlot := range []uint8{0, 1} {
		c := newCluster(t)
		c.commitEpoch(func(p *clustermap.Placement) { p.MoveTarget, p.MoveSlot = c.servers[spareIndex].id, moveSlot })
		c.spreadEpoch()
		c.requireSyncedEpoch(c.servers)
		require.True(t, c.canSync(c.servers[0], FullQuorum))
		setIsolated(c.servers[9:14], true)
		outcome, _ := c.finishDeletion(NewDeletion(c.placement, c.now))
		require.Equal(t, TimedOut, outcome)
		require.False(t, c.canSync(c.servers[0], FullQuorum))
		setIsolated(c.servers[6:14], true)
		require.False(t, c.canRead(c.servers[0]))
	}
}

func TestReadIgnoresEarlierPolls(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	first := server.StartRead(testVolume, ReadQuorum, c.now)
	earlier := c.sendPolls(server)
	second := server.StartRead(testVolume, ReadQuorum, c.now)
	third := server.StartRead(testVolume, ReadQuorum, c.now)
	deliverResults(earlier)
	require.Equal(t, Allowed, server.CheckRead(first))

	later := c.sendPolls(server)
	deliverResults(later[:5])
	require.Equal(t, Waiting, server.CheckRead(second))
	server.takeActions()
	deliverResults(later[5:6])
	require.Contains(t, server.takeActions().WakeReads, testVolume)
	require.Equal(t, Allowed, server.CheckRead(second))
	require.Equal(t, Allowed, server.CheckRead(third))
}

func TestWaitingReadFailsOnceEightSlotsHaveFailed(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	setIsolated(c.servers[6:], true)
	read := server.StartRead(testVolume, ReadQuorum, c.now)
	c.advanceTime(2 * timeStep)
	require.Equal(t, NoQuorum, server.CheckRead(read))

	setIsolated(c.servers, false)
	read = server.StartRead(testVolume, ReadQuorum, c.now)
	require.Equal(t, Waiting, server.CheckRead(read), "failures before the arrival must not count")
	c.advanceTime(activeRetryInterval)
	require.Equal(t, Allowed, server.CheckRead(read))
}

func TestReadsContinueAcrossAnEpochChange(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	read := server.StartRead(testVolume, ReadQuorum, c.now)
	oldEpochReplies := c.sendPolls(server)
	c.replaceLastMember()
	deliverResults(oldEpochReplies)
	require.NotEqual(t, c.placement.Epoch, server.GetStatus(testVolume).SyncedEpoch, "grants of the old epoch must not count")

	server.takeActions()
	c.spreadEpoch()
	require.Equal(t, Allowed, server.CheckRead(read), "the read must not wait for the pacing")
	c.advanceTime(maxPacingDuration)
	require.Contains(t, server.takeActions().ReportVolumes, testVolume)
	c.requireSyncedEpoch(c.servers[:13])
	c.requireSyncedEpoch(c.servers[spareIndex:])
}

func TestRemovedMemberGetsThePlacementInsteadOfAGrant(t *testing.T) {
	c := newCluster(t)
	c.replaceLastMember()
	c.deliverPolls()
	read := c.servers[13].StartRead(testVolume, ReadQuorum, c.now)
	c.deliverPolls()
	require.Equal(t, NotMember, c.servers[13].CheckRead(read))
}

func TestVolumeWithAWaitingReadCatchesUpFirst(t *testing.T) {
	const lastVolume, maxRoundCount = 4 * maxQueriesPerPoll, 2
	c := newCluster(t)
	members := c.servers[:spareIndex]
	for _, server := range members {
		for volume := testVolume; volume <= lastVolume; volume++ {
			placement := *c.placement
			placement.Volume = volume
			server.persistUpdate(volume, buildRoute(&placement), nil)
		}
	}
	c.restartServers(members...)
	read := members[0].StartRead(lastVolume, ReadQuorum, c.now)
	roundCount := 0
	for ; members[0].CheckRead(read) == Waiting && roundCount < 20; roundCount++ {
		for _, server := range members {
			deliverResults(c.sendPolls(server))
		}
	}
	require.LessOrEqual(t, roundCount, maxRoundCount)
	require.Equal(t, Allowed, members[0].CheckRead(read))
}

func TestGrantsOfOlderEpochsServeOnlyTheReadsOfMembersOfBoth(t *testing.T) {
	c := newCluster(t)
	server, oldEpoch := c.servers[0], c.placement.Epoch
	storeTombstones(c.servers[1:2], 0, 1)
	stallDisks(c.servers[1:9])
	c.replaceLastMember()
	c.advanceTime(2 * time.Second)

	require.True(t, c.canSync(server, FullQuorum))
	require.Equal(t, 1, server.countTombstones())
	require.Equal(t, oldEpoch, server.GetStatus(testVolume).SyncedEpoch)
	require.True(t, c.canRead(server))
	require.False(t, c.canRead(c.servers[spareIndex]))

	c.commitEpoch(func(*clustermap.Placement) {})
	c.advanceTime(2 * time.Second)
	require.True(t, c.canRead(server), "grants from two epochs back count")
	require.Equal(t, oldEpoch, server.GetStatus(testVolume).SyncedEpoch)
}

func TestGrantOfAnOlderEpochNeedsAPollUnderTheCurrentOne(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	c.now += 2 * time.Second
	read := server.StartRead(testVolume, ReadQuorum, c.now)
	storeTombstones(c.servers[1:], 0, 1)
	earlierPolls := c.exchangeJournals(server)

	next := *c.placement
	next.Epoch.Counter++
	server.persistUpdate(testVolume, buildRoute(&next), nil)
	stallDisks(c.servers[1:])
	deliverResults(earlierPolls)
	require.Equal(t, Waiting, server.CheckRead(read))
	c.deliverPolls()
	require.Equal(t, Allowed, server.CheckRead(read))
}
