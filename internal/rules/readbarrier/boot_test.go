package readbarrier

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestBootWithASlowClockOvertakesItsPredecessor(t *testing.T) {
	c := newCluster(t)
	restarted := c.servers[3]
	predecessor := clustermap.Server{ID: restarted.id, Version: 1 << 60}
	for _, server := range c.servers {
		server.boot.addressBook.MergeServers(predecessor)
	}
	c.restartServers(restarted)
	c.deliverPolls()
	require.NoError(t, restarted.boot.CheckCurrent())
	require.Greater(t, restarted.boot.RefreshEntry().Version, predecessor.Version)
	require.True(t, restarted.IsCaughtUp())
}

func TestEstablishedBootLeavesItsVolumesToALaterOne(t *testing.T) {
	c := newCluster(t)
	earlier := c.servers[3]
	entry := earlier.boot.RefreshEntry()
	c.servers[0].boot.addressBook.MergeServers(clustermap.Server{ID: entry.ID, Address: "later", Version: entry.Version + 1})
	earlier.StartRead(testVolume, ReadQuorum, c.now)
	c.deliverPolls()
	require.ErrorContains(t, earlier.boot.CheckCurrent(), "superseded by a later start on later")
	require.Equal(t, entry, earlier.boot.RefreshEntry())
	require.Equal(t, NotMember, earlier.CheckRead(earlier.startRead(ReadQuorum)))
}

func TestBootsThatStartAtOneInstantAreOrdered(t *testing.T) {
	readWallClock := func() int64 { return 1_800_000_000_000_000_000 }
	for _, knownVersion := range []uint64{0, 1 << 62} {
		var versions []uint64
		for _, id := range []clustermap.BootID{7, 8} {
			addressBook := clustermap.NewMap()
			addressBook.MergeServers(clustermap.Server{ID: 1, Version: knownVersion})
			versions = append(versions, NewBoot(addressBook, clustermap.Server{ID: 1}, id, readWallClock).RefreshEntry().Version)
		}
		require.NotEqual(t, versions[0], versions[1])
		require.Greater(t, min(versions[0], versions[1]), knownVersion)
	}
}

func TestBootReplacesOnlyALaterBootOfItsOwnDirectories(t *testing.T) {
	const previousVersion, laterVersion = 5*versionSpread + 1, 9000*versionSpread + 2
	for name, testCase := range map[string]struct {
		later                   clustermap.Server
		isRunning, isSuperseded bool
	}{
		"copy":                     {later: clustermap.Server{Address: "other", Location: 2, Version: laterVersion}, isSuperseded: true},
		"copy on the same address": {later: clustermap.Server{Address: "own", Location: 2, Version: laterVersion}, isSuperseded: true},
		"rollback":                 {later: clustermap.Server{Address: "own", Location: 1, Version: laterVersion}},
		"rollback and new address": {later: clustermap.Server{Address: "other", Location: 1, Version: laterVersion}},
		"running clone of a host":  {later: clustermap.Server{Address: "other", Location: 1, Version: laterVersion}, isRunning: true, isSuperseded: true},
		"unstored establishment":   {later: clustermap.Server{Address: "other", Location: 2, Version: previousVersion + 9000*versionSpread}},
	} {
		addressBook := clustermap.NewMap()
		addressBook.MergeServers(clustermap.Server{Version: previousVersion})
		boot := NewBoot(addressBook, clustermap.Server{Address: "own", Location: 1}, 3, func() int64 { return 1_800_000_000_000_000_000 })
		addressBook.MergeServers(testCase.later)
		if missed, found := boot.FindMissedBoot(); found {
			boot.ResolveMissedBoot(missed, testCase.isRunning)
		}
		require.Equal(t, testCase.isSuperseded, boot.CheckCurrent() != nil, name)
		require.Equal(t, testCase.isSuperseded, boot.RefreshEntry().Version < testCase.later.Version, name)
	}
}

func TestRollbackAffectsOnlyTheVolumesOfTheFirstCompleteMap(t *testing.T) {
	const oldestVolume, earlierVolume, newVolume = 1, 2, 3
	addressBook := clustermap.NewMap()
	addVolume := func(volume clustermap.VolumeID) {
		addressBook.ApplyDelta(&clustermap.Delta{
			Cursor:     clustermap.Cursor{Incarnation: 1, Revision: uint64(volume)},
			Placements: []*clustermap.Placement{{Volume: volume, Epoch: clustermap.Epoch{Incarnation: 1, Counter: 1}}},
		})
	}
	boot := NewBoot(addressBook, clustermap.Server{ID: 1}, 1, nil)
	boot.MarkRolledBack()
	addVolume(oldestVolume)
	for _, complete := range []clustermap.Cursor{{}, {Incarnation: 2, Revision: oldestVolume}, {Incarnation: 1, Revision: earlierVolume}} {
		boot.RecordEarlierVolumes(complete)
		require.True(t, boot.mayHaveRolledBack(earlierVolume), "the map has not reached %+v", complete)
	}
	for _, volume := range []clustermap.VolumeID{earlierVolume, newVolume} {
		addVolume(volume)
		boot.RecordEarlierVolumes(clustermap.Cursor{Incarnation: 1, Revision: uint64(volume) + 1})
	}
	require.True(t, boot.mayHaveRolledBack(earlierVolume))
	require.False(t, boot.mayHaveRolledBack(newVolume))
}

// The 10 rolled-back members accept each other's boots, and the only journal that still has the tombstone is down.
func TestRefusedBootCatchesUpOnlyAfterItsRollbackIsMarked(t *testing.T) {
	t.Run("the refusal arrives first", func(t *testing.T) { requireMarkedRollback(t, slices.Reverse) })
	t.Run("the refusal follows a quorum", func(t *testing.T) { requireMarkedRollback(t, func([]func()) {}) })
}

// requireMarkedRollback rolls back 10 members. Only the last member, whose reply is last before reorderReplies, refuses them.
func requireMarkedRollback(t *testing.T, reorderReplies func([]func())) {
	c := newCluster(t)
	rolledBack, lastHolder := c.servers[:clustermap.QuorumSize], c.servers[clustermap.QuorumSize]
	storeTombstones([]*testServer{lastHolder}, 0, 1)
	for _, server := range rolledBack {
		stored := server.boot.RefreshEntry()
		stored.Location = 1
		missed := stored
		missed.Version += 2*minEstablishmentIncrement*versionSpread + 2
		c.servers[clustermap.ShardCount-1].boot.addressBook.MergeServers(missed)
		addressBook := clustermap.NewMap()
		addressBook.MergeServers(stored)
		server.Member = NewMember(NewBoot(addressBook, stored, 2, c.getWallTime), buildRoute)
		server.LoadJournal(server.journals[testVolume].State)
	}
	lastHolder.isIsolated = true
	for _, server := range rolledBack {
		deliveries := c.sendPolls(server)
		reorderReplies(deliveries)
		deliverResults(deliveries)
		require.False(t, server.IsCaughtUp())
		request := &protocol.SyncRequest{Sender: lastHolder.boot.RefreshEntry(), Queries: []protocol.JournalQuery{{Volume: testVolume}}}
		require.True(t, server.AnswerPoll(request, c.now).Deltas[0].IsRolledBack)
	}
	for _, server := range rolledBack {
		missed, found := server.boot.FindMissedBoot()
		require.True(t, found && server.boot.MayLackUploadsOf(missed))
		server.boot.MarkRolledBack()
		server.boot.ResolveMissedBoot(missed, false)
	}
	require.False(t, c.canRead(rolledBack[0]))
	lastHolder.isIsolated = false
	c.advanceTime(2 * settlingPollInterval)
	require.False(t, c.canRead(rolledBack[0]), "the 10 may have lost another delete")
	require.True(t, rolledBack[0].GetStatus(testVolume).IsRolledBack)
	rolledBack[0].AcceptRollback(testVolume)
	c.advanceTime(2 * settlingPollInterval)
	require.True(t, c.canRead(rolledBack[0]))
	require.Equal(t, 1, rolledBack[0].countTombstones())
}

func TestUnresponsivePeerDelaysTheFirstCatchUpByTheRefusalTimeout(t *testing.T) {
	c := newCluster(t)
	restarted := c.servers[0]
	c.restartServers(restarted)
	deliveries := c.sendPolls(restarted)
	deliverResults(deliveries[:len(deliveries)-1])
	require.False(t, restarted.IsCaughtUp())
	c.advanceTime(refusalTimeout)
	require.True(t, restarted.IsCaughtUp())
}
