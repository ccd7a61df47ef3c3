package readbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

func TestIdleMembersSendOneEmptyPollPerPeerAndInterval(t *testing.T) {
	c := newCluster(t)
	c.pollCount, c.queryCount = 0, 0
	c.advanceTime(idlePollInterval)
	require.Equal(t, 14*13, c.pollCount)
	require.Zero(t, c.queryCount)
}

func TestAllMembersRestartAndTransferNothing(t *testing.T) {
	c := newCluster(t)
	storeTombstones(c.servers[:14], 0, 1000)
	c.restartServers(c.servers...)
	require.False(t, c.servers[0].IsCaughtUp())
	c.deliverPolls()
	require.True(t, c.servers[0].IsCaughtUp())
	c.requireSyncedEpoch(c.servers[:14])
	require.Zero(t, c.tombstoneCount)
}

func TestDeletesInFlightCostSmallDeltasAndDelayNoGrant(t *testing.T) {
	c := newCluster(t)
	storeTombstones(c.servers[:14], 0, 1000)
	for index := range 14 {
		storeTombstones(c.servers[index:index+1], 2000+index, 1)
	}
	read := c.servers[0].StartRead(testVolume, ReadQuorum, c.now)
	deliverResults(c.exchangeJournals(c.servers[0]))
	require.Equal(t, Allowed, c.servers[0].CheckRead(read))
	require.Equal(t, 1014, c.servers[0].countTombstones())
	require.Equal(t, 13, c.tombstoneCount)
}

func TestTruncatedDeltaIsNoGrant(t *testing.T) {
	c := newCluster(t)
	setIsolated(c.servers[7:], true)
	server := c.servers[0]
	storeTombstones(c.servers[:1], 0, 300)
	storeTombstones(c.servers[1:2], 300, maxTombstonesPerResponse+1)
	read := server.StartRead(testVolume, ReadQuorum, c.now)
	deliverResults(c.exchangeJournals(server))
	require.Equal(t, Waiting, server.CheckRead(read))
	deliverResults(c.sendPolls(server))
	require.Equal(t, Allowed, server.CheckRead(read))
	require.Equal(t, maxTombstonesPerResponse+301, server.countTombstones())
}

// A virtual machine that is restored with its memory keeps its boot ID.
func TestCursorOfAnotherLogIsIgnored(t *testing.T) {
	c := newCluster(t)
	storeTombstones(c.servers[1:2], 0, 5)
	deliverResults(c.exchangeJournals(c.servers[0]))
	c.servers[1].journals[testVolume] = &tombstone.Contents{State: tombstone.State{Placement: c.placement}}
	storeTombstones(c.servers[1:2], 5, 5)
	deliverResults(c.exchangeJournals(c.servers[0]))
	require.Equal(t, 10, c.servers[0].countTombstones())
}

func TestMemberThatMissedDeletesFetchesThemWhenQueried(t *testing.T) {
	c := newCluster(t)
	storeTombstones(c.servers[:13], 0, 5)
	deliverResults(c.exchangeJournals(c.servers[0]))
	c.deliverPolls()
	require.Equal(t, 5, c.servers[13].countTombstones())
}

func TestPollFromBeforeADropDoesNotCountAfterARejoin(t *testing.T) {
	c := newCluster(t)
	storeTombstones(c.servers[:14], 0, 5)
	server := c.servers[13]
	for _, l := range server.volumes[testVolume].links {
		server.requestQuery(l)
	}
	var delayed []*Poll
	for _, receiver := range c.servers[:13] {
		poll, _ := server.StartPoll(receiver.id, c.now)
		delayed = append(delayed, poll)
	}
	c.replaceLastMember()
	server.journals[testVolume] = &tombstone.Contents{State: tombstone.State{Placement: c.placement, Condition: tombstone.Dropped}}
	server.ObserveJournal(server.journals[testVolume].State, c.now)
	c.commitEpoch(func(p *clustermap.Placement) { p.Members[13] = server.id })
	c.deliverPolls()
	for index, poll := range delayed {
		c.answerPoll(server, c.servers[index], poll)()
	}
	require.False(t, server.IsCaughtUp())
	c.deliverPolls()
	require.Equal(t, 5, server.countTombstones())
	require.True(t, c.canRead(server))
}

func TestOldDiskLearnsManyMissingVolumesAtOnce(t *testing.T) {
	c := newCluster(t)
	const volumeCount = maxQueriesPerPoll + 10
	for range volumeCount - 1 {
		c.commitEpoch(func(p *clustermap.Placement) { p.Volume++ })
	}
	c.deliverPolls()
	server := c.servers[5]
	server.journals = map[clustermap.VolumeID]*tombstone.Contents{testVolume: server.journals[testVolume]}
	c.restartServers(server)
	c.deliverPolls()
	for volume := testVolume; volume <= volumeCount; volume++ {
		require.NotZero(t, server.GetStatus(volume).SyncedEpoch, "volume %d", volume)
	}
}

func TestMemberGivesNoGrantBeforeCatchUp(t *testing.T) {
	c := newCluster(t)
	c.restartServers(c.servers[6:]...)
	read := c.servers[0].StartRead(testVolume, ReadQuorum, c.now)
	deliverResults(c.exchangeJournals(c.servers[0]))
	require.Equal(t, Waiting, c.servers[0].CheckRead(read))
	c.deliverPolls()
	require.Equal(t, Allowed, c.servers[0].CheckRead(read))
}

func TestCatchUpNeedsSixIntactSlots(t *testing.T) {
	c := newCluster(t)
	storeTombstones(c.servers[13:14], 0, 1)
	for _, server := range c.servers[:8] {
		server.journals[testVolume].Condition = tombstone.Damaged
	}
	c.servers[13].isIsolated = true
	c.restartServers(c.servers...)
	c.advanceTime(2 * PollTimeout)
	for _, server := range c.servers[:14] {
		require.False(t, server.IsCaughtUp())
	}

	c.servers[13].isIsolated = false
	c.advanceTime(activeRetryInterval)
	c.requireSyncedEpoch(c.servers[:14])
	require.Equal(t, 1, c.servers[0].countTombstones())
	require.Equal(t, []clustermap.VolumeID{testVolume}, c.servers[0].takeActions().MarkIntact)
}

func TestDeltaOfAnOlderEpochIsNoGrant(t *testing.T) {
	c := newCluster(t)
	server, oldEpoch := c.servers[0], c.placement.Epoch
	storeTombstones(c.servers[1:14], 0, 1)
	oldEpochReplies := c.exchangeJournals(server)
	c.replaceLastMember()
	deliverResults(oldEpochReplies)
	require.Equal(t, 1, server.countTombstones())
	require.Equal(t, oldEpoch, server.GetStatus(testVolume).SyncedEpoch)
}

func TestFailedPeerIsRetriedQuicklyOnlyIfAReadMayNeedIt(t *testing.T) {
	c := newCluster(t)
	server, failed := c.servers[0], c.placement.Members[13]
	setIsolated(c.servers[9:], true)
	deliverResults(c.exchangeJournals(server))
	require.True(t, c.canRead(server))
	c.pollCount = 0
	for range idlePollInterval/timeStep - 1 {
		c.now += timeStep
		deliverResults(c.sendPolls(server))
	}
	require.Equal(t, 5*5, c.pollCount, "the retries of each peer are at 1, 2, 4, 8 and 16 s")

	server.takeActions()
	server.startRead(FullQuorum)
	require.Contains(t, server.takeActions().PollPeers, failed)
	c.deliverPolls()
	_, dueTime := server.StartPoll(failed, c.now)
	require.Equal(t, c.now+activeRetryInterval, dueTime)
}

func TestConcurrentPollsOfANewEpochAreNotRepeated(t *testing.T) {
	c := newCluster(t)
	c.pollCount = 0
	c.pushEpoch(testVolume, c.servers[:spareIndex])
	var deliveries []func()
	for _, server := range c.servers[:spareIndex] {
		deliveries = append(deliveries, c.exchangeJournals(server)...)
	}
	deliverResults(deliveries)
	c.deliverPolls()
	c.requireSyncedEpoch(c.servers[:14])
	require.Equal(t, 14*13, c.pollCount)
}

func TestPeerThatCatchesUpDuringAPollIsPolledAgain(t *testing.T) {
	c := newCluster(t)
	setIsolated(c.servers[9:13], true)
	c.replaceLastMember()
	c.pushEpoch(testVolume, c.servers[:9])
	c.servers[spareIndex].persistUpdate(testVolume, buildRoute(c.placement), nil)
	repliesBeforeCatchUp := c.exchangeJournals(c.servers[0])
	c.deliverPolls()
	deliverResults(repliesBeforeCatchUp)
	c.deliverPolls()
	c.requireSyncedEpoch(c.servers[:1])
}

func TestMemberWithAStalledDiskIsJoiningUntilTheTimeout(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	setIsolated(c.servers[1:2], true)
	c.commitEpoch(func(*clustermap.Placement) {})
	c.spreadEpoch()
	require.False(t, server.HasJoiningMembers(testVolume, c.now), "an unreachable member is not waited for")

	stallDisks(c.servers[2:3])
	c.commitEpoch(func(*clustermap.Placement) {})
	c.spreadEpoch()
	c.advanceTime(joinTimeout - time.Second)
	require.True(t, server.HasJoiningMembers(testVolume, c.now))
	c.advanceTime(time.Second)
	require.False(t, server.HasJoiningMembers(testVolume, c.now))
}

func TestMemberThatCannotPollIsNotJoining(t *testing.T) {
	c := newCluster(t)
	faulty := c.servers[spareIndex]
	faulty.cannotDial = true
	c.replaceLastMember()
	c.pushEpoch(testVolume, c.servers[:1])
	c.advanceTime(2 * settlingPollInterval)
	for range 100 {
		require.False(t, faulty.GetStatus(testVolume).IsCaughtUp)
		for _, server := range c.servers[:clustermap.ShardCount-1] {
			require.False(t, server.HasJoiningMembers(testVolume, c.now))
		}
		c.advanceTime(timeStep)
	}

	faulty.cannotDial = false
	c.advanceTime(2 * settlingPollInterval)
	require.True(t, faulty.GetStatus(testVolume).IsCaughtUp)
}

func TestPendingFenceDelaysNoVolumeThatItsLeaderHasCreated(t *testing.T) {
	const fence = 5
	c := newCluster(t)
	server := c.servers[1]
	server.SuspendCatchUp(fence)
	for _, epoch := range []clustermap.Epoch{{Incarnation: fence - 1, Counter: 1}, {Incarnation: fence, Counter: 2}, {Incarnation: fence, Counter: 1}} {
		c.commitEpoch(func(p *clustermap.Placement) { p.Volume, p.Epoch = p.Volume+1, epoch })
		c.deliverPolls()
		require.Equal(t, epoch == clustermap.Epoch{Incarnation: fence, Counter: 1}, server.GetStatus(c.placement.Volume).IsCaughtUp, "epoch %s", epoch)
	}
}

func TestPeersAreFirstAskedForDifferentVolumes(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	for index := range clustermap.VolumeID(100) {
		placement := *c.placement
		placement.Volume = testVolume + 1 + index
		server.persistUpdate(placement.Volume, buildRoute(&placement), nil)
	}
	c.restartServers(server)
	firstVolumes := map[clustermap.VolumeID]bool{}
	for _, peer := range c.servers[1:clustermap.ShardCount] {
		poll, _ := server.StartPoll(peer.id, c.now)
		firstVolumes[poll.Request.Queries[0].Volume] = true
	}
	require.Len(t, firstVolumes, clustermap.ShardCount-1)
}
