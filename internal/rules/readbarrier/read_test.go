package readbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestLeaseNeedsTenSlots(t *testing.T) {
	c := newCluster(t)
	setIsolated(c.servers[10:], true)
	for range 2 * activityDuration / timeStep {
		require.True(t, c.hasLease(c.servers[0]), "time %v", c.now)
		c.advanceTime(timeStep)
	}
	require.True(t, c.canRead(c.servers[0]))
	c.servers[9].isIsolated = true
	require.False(t, c.canRead(c.servers[0]))
	c.advanceTime(grantLifetime)
	require.False(t, c.hasLease(c.servers[0]))
}

func TestBothHoldersOfASlotCountOnce(t *testing.T) {
	for _, moveSlot := range []uint8{0, 1} {
		c := newCluster(t)
		c.commitEpoch(func(p *clustermap.Placement) { p.MoveTarget, p.MoveSlot = c.servers[spareIndex].id, moveSlot })
		c.deliverPolls()
		c.requireSyncedEpoch(c.servers)
		require.True(t, c.hasLease(c.servers[0]))
		require.True(t, c.canRead(c.servers[0]))
		setIsolated(c.servers[9:14], true)
		outcome, _ := c.finishDeletion(NewDeletion(c.placement, c.now))
		require.Equal(t, TimedOut, outcome)
		require.False(t, c.hasLease(c.servers[0]))
		require.False(t, c.canRead(c.servers[0]))
	}
}

func TestGrantExpiresRelativeToTheStartOfItsPoll(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	read, _ := server.StartRead(testVolume, c.now)
	delayed := c.sendPolls(server)
	c.now += grantLifetime
	deliverResults(delayed)
	require.Equal(t, Allowed, server.CheckRead(read), "a sync after the arrival needs no clock")
	require.False(t, c.hasLease(server))
}

func TestReadIgnoresTheLeaseAndEarlierPolls(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	require.True(t, c.hasLease(server))
	first, verdict := server.StartRead(testVolume, c.now)
	require.Equal(t, Waiting, verdict)
	earlier := c.sendPolls(server)
	second, _ := server.StartRead(testVolume, c.now)
	third, _ := server.StartRead(testVolume, c.now)
	deliverResults(earlier)
	require.Equal(t, Allowed, server.CheckRead(first))

	later := c.sendPolls(server)
	deliverResults(later[:8])
	require.Equal(t, Waiting, server.CheckRead(second))
	server.TakeActions()
	deliverResults(later[8:9])
	require.Contains(t, server.TakeActions().WakeReads, testVolume)
	require.Equal(t, Allowed, server.CheckRead(second))
	require.Equal(t, Allowed, server.CheckRead(third))
}

func TestWaitingReadFailsOnceFiveSlotsHaveFailed(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	setIsolated(c.servers[9:], true)
	read, _ := server.StartRead(testVolume, c.now)
	c.advanceTime(2 * timeStep)
	require.Equal(t, NoQuorum, server.CheckRead(read))

	setIsolated(c.servers, false)
	read, _ = server.StartRead(testVolume, c.now)
	require.Equal(t, Waiting, server.CheckRead(read), "failures before the arrival must not count")
	c.advanceTime(activeRetryInterval)
	require.Equal(t, Allowed, server.CheckRead(read))
}

func TestReadsContinueAcrossAnEpochChange(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	read, _ := server.StartRead(testVolume, c.now)
	oldEpochReplies := c.sendPolls(server)
	c.replaceLastMember()
	require.True(t, c.hasLease(server))
	deliverResults(oldEpochReplies)
	require.NotEqual(t, c.placement.Epoch, server.GetStatus(testVolume).SyncedEpoch, "grants of the old epoch must not count")

	server.TakeActions()
	c.deliverPolls()
	require.Equal(t, Allowed, server.CheckRead(read))
	require.Contains(t, server.TakeActions().ReportVolumes, testVolume)
	c.requireSyncedEpoch(c.servers[:13])
	c.requireSyncedEpoch(c.servers[spareIndex:])
}

func TestRemovedMemberGetsThePlacementInsteadOfAGrant(t *testing.T) {
	c := newCluster(t)
	c.replaceLastMember()
	c.deliverPolls()
	read, verdict := c.servers[13].StartRead(testVolume, c.now)
	require.Equal(t, Waiting, verdict)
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
	read, verdict := members[0].StartRead(lastVolume, c.now)
	require.Equal(t, Waiting, verdict)
	roundCount := 0
	for ; members[0].CheckRead(read) == Waiting && roundCount < 20; roundCount++ {
		for _, server := range members {
			deliverResults(c.sendPolls(server))
		}
	}
	require.LessOrEqual(t, roundCount, maxRoundCount)
	require.Equal(t, Allowed, members[0].CheckRead(read))
}

func TestWaitingReadPollsNinePeersThatAnswer(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	setIsolated(c.servers[1:3], true)
	// The failures of the first read's polls start those of the spare peers.
	for _, expectedPollCount := range []int{13, 9} {
		c.pollCount = 0
		read, _ := server.StartRead(testVolume, c.now)
		c.deliverPolls()
		require.Equal(t, Allowed, server.CheckRead(read))
		require.Equal(t, expectedPollCount, c.pollCount)
	}
}

func TestWidenSyncBypassesASilentPeer(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	read, _ := server.StartRead(testVolume, c.now)
	deliverResults(c.sendPolls(server)[1:])
	require.Equal(t, Waiting, server.CheckRead(read))
	server.WidenSync(read)
	deliverResults(c.sendPolls(server))
	require.Equal(t, Allowed, server.CheckRead(read))
}

func TestGrantsOfOlderEpochsServeOnlyTheReadsOfMembersOfBoth(t *testing.T) {
	c := newCluster(t)
	server, oldEpoch := c.servers[0], c.placement.Epoch
	storeTombstones(c.servers[1:2], 0, 1)
	stallDisks(c.servers[1:6])
	c.replaceLastMember()
	require.True(t, c.hasLease(server))
	c.advanceTime(2 * Duration)

	require.True(t, c.hasLease(server))
	require.Equal(t, 1, server.countTombstones())
	require.Equal(t, oldEpoch, server.GetStatus(testVolume).SyncedEpoch)
	require.False(t, c.hasLease(c.servers[spareIndex]))
	require.True(t, c.canRead(server))
	require.False(t, c.canRead(c.servers[spareIndex]))

	c.commitEpoch(func(*clustermap.Placement) {})
	c.advanceTime(2 * Duration)
	require.True(t, c.hasLease(server), "grants from two epochs back count")
	require.True(t, c.canRead(server))
	require.Equal(t, oldEpoch, server.GetStatus(testVolume).SyncedEpoch)
}

func TestGrantOfAnOlderEpochNeedsAPollUnderTheCurrentOne(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	c.now += 2 * Duration
	read, _ := server.StartRead(testVolume, c.now)
	storeTombstones(c.servers[1:], 0, 1) // The digests differ, so each reply is a delta.
	earlierPolls := c.sendPolls(server)

	next := *c.placement
	next.Epoch.Counter++
	server.persistUpdate(testVolume, buildRoute(&next), nil)
	stallDisks(c.servers[1:])
	deliverResults(earlierPolls)
	require.Equal(t, Waiting, server.CheckRead(read))
	c.deliverPolls()
	require.Equal(t, Allowed, server.CheckRead(read))
}
