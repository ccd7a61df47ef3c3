package readbarrier

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

func TestDigestPollGrantsOnlyIfThePeerHasNoOtherTombstone(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(c *testCluster)
		expected Verdict
	}{
		"equal journals":            {func(*testCluster) {}, Allowed},
		"peers lack a tombstone":    {func(c *testCluster) { storeTombstones(c.servers[:1], 0, 1) }, Allowed},
		"peers lack an epoch":       {func(c *testCluster) { c.pushEpoch(testVolume, c.servers[:1]) }, Allowed},
		"another volume differs":    {func(c *testCluster) { c.pushEpoch(testVolume+1, c.servers[1:spareIndex]) }, Allowed},
		"peers have a tombstone":    {func(c *testCluster) { storeTombstones(c.servers[1:], 0, 1) }, Waiting},
		"peers have a newer epoch":  {func(c *testCluster) { c.pushEpoch(testVolume, c.servers[1:spareIndex]) }, Waiting},
		"peers have not caught up":  {func(c *testCluster) { c.restartServers(c.servers[1:]...) }, Waiting},
		"peers know a later poller": {func(c *testCluster) { c.announceLaterBoot(c.servers[0], c.servers[1:]) }, Waiting},
		"peers are superseded": {func(c *testCluster) {
			for _, peer := range c.servers[1:spareIndex] {
				c.announceLaterBoot(peer, []*testServer{peer})
				require.Error(c.t, peer.boot.CheckCurrent())
			}
		}, Waiting},
		"poller knows later peers": {func(c *testCluster) {
			for _, peer := range c.servers[1:] {
				c.announceLaterBoot(peer, c.servers[:1])
			}
		}, Waiting},
	} {
		t.Run(name, func(t *testing.T) {
			c := newBusyCluster(t, 2)
			test.change(c)
			server, oldEpoch := c.servers[0], c.servers[0].GetStatus(testVolume).SyncedEpoch
			read := server.startRead(FullQuorum)
			deliverResults(c.sendPolls(server)[:clustermap.QuorumSize])
			require.Equal(t, test.expected, server.CheckRead(read))
			require.Equal(t, oldEpoch, server.GetStatus(testVolume).SyncedEpoch)
		})
	}
}

func TestReadAfterAMergeCostsNoFurtherPolls(t *testing.T) {
	c := newCluster(t)
	storeTombstones(c.servers[1:], 0, 1)
	require.True(t, c.canRead(c.servers[0]))
	c.pollCount = 0
	require.True(t, c.canRead(c.servers[0]))
	require.Equal(t, pollsPerRead, c.pollCount)
}

func (c *testCluster) announceLaterBoot(server *testServer, receivers []*testServer) {
	entry := server.boot.RefreshEntry()
	entry.Version++
	for _, receiver := range receivers {
		receiver.boot.addressBook.MergeServers(entry)
	}
}

func TestReplyToAPollOfAnotherProcessOrEpochIsNoGrant(t *testing.T) {
	for name, change := range map[string]func(*testCluster, *protocol.DigestPoll){
		"earlier boot": func(_ *testCluster, reply *protocol.DigestPoll) { reply.BootID++ },
		// A virtual machine that is restored with its memory has forgotten its latest polls.
		"unsent sequence": func(c *testCluster, reply *protocol.DigestPoll) { reply.Sequence = c.servers[0].nextSequence },
		"earlier epoch": func(c *testCluster, _ *protocol.DigestPoll) {
			if c.servers[0].GetStatus(testVolume).Placement.Epoch.Counter == 1 {
				c.pushEpoch(testVolume, c.servers[:1])
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			server := c.servers[0]
			read := server.startRead(ReadQuorum)
			for _, poll := range slices.Clone(server.actions.DigestPolls) {
				c.servers[poll.Peer-1].AnswerDigestPoll(&poll.DigestPoll)
				change(c, &poll.DigestPoll)
				server.FinishDigestPoll(&poll.DigestPoll, c.now)
			}
			require.Equal(t, Waiting, server.CheckRead(read))
		})
	}
}

func (c *testCluster) loseTombstones(server *testServer) {
	server.journals[testVolume] = &tombstone.Contents{State: tombstone.State{Placement: c.placement, Condition: tombstone.Damaged, LossCount: 1}}
	server.ObserveJournal(server.journals[testVolume].State, c.now)
}

func TestDigestFromBeforeALossIsNoGrant(t *testing.T) {
	c := newCluster(t)
	server, holders := c.servers[0], c.servers[clustermap.QuorumSize:spareIndex]
	storeTombstones(append([]*testServer{server}, holders...), 0, 1)
	setIsolated(holders, true)
	c.loseTombstones(server)
	c.deliverPolls()
	require.True(t, server.IsCaughtUp())

	// The holders and two other peers answer a digest poll, and no journal poll.
	read, request := server.startRead(ReadQuorum), server.startDigestBatch(c.now)
	for _, peer := range slices.Concat(holders, c.servers[1:clustermap.ReadQuorumSize-len(holders)]) {
		reply := request
		reply.Volumes = []protocol.VolumeDigest{{Volume: testVolume}}
		peer.AnswerDigestPoll(&reply)
		server.FinishDigestPoll(&reply, c.now)
	}
	require.Equal(t, Waiting, server.CheckRead(read))
}

func TestMatchingDigestsAllocateNothing(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	var started, finished Actions
	var reply protocol.DigestPoll
	readOnce := func() {
		read := server.startRead(ReadQuorum)
		server.TakeActions(&started)
		for _, poll := range started.DigestPolls {
			reply = poll.DigestPoll
			c.servers[poll.Peer-1].AnswerDigestPoll(&reply)
			server.FinishDigestPoll(&reply, c.now)
			server.TakeActions(&finished)
		}
		if server.CheckRead(read) != Allowed {
			t.Fatal("the read is not allowed")
		}
	}
	for range 10 {
		readOnce()
	}
	require.Zero(t, testing.AllocsPerRun(100, readOnce))
}
