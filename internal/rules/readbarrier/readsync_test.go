package readbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// pollsPerRead is the quorum less the server's own slot, and one spare.
const pollsPerRead = 7

func TestReadsWithoutAPossibleQuorumPollNoPeerUntilOneReturns(t *testing.T) {
	c := newBusyCluster(t, 1)
	server, returning := c.servers[0], c.servers[6]
	setIsolated(c.servers[6:], true)
	deliverResults(c.exchangeJournals(server))
	c.now++

	var read Read
	for range 100 {
		read = server.startRead(ReadQuorum)
		require.Empty(t, c.sendPolls(server))
	}
	require.Equal(t, Never, server.GetWakeTime())

	returning.isIsolated = false
	deliverResults(c.exchangeJournals(returning))
	c.deliverPolls()
	require.Equal(t, Allowed, server.CheckRead(read))
}

func TestPausedPeersDelayAtMostOneRead(t *testing.T) {
	for pausedCount := range clustermap.ShardCount - clustermap.ReadQuorumSize {
		c := newCluster(t)
		server := c.servers[0]
		setIsolated(c.servers[1:1+pausedCount], true)
		read := server.startRead(ReadQuorum)
		c.deliverPolls()
		require.Equal(t, pausedCount <= spareSlotCount, server.CheckRead(read) == Allowed, "%d paused peers", pausedCount)
		c.now += minHedgeDelay
		c.deliverPolls()
		require.Equal(t, Allowed, server.CheckRead(read))

		duration, renewalCount := 100*timeStep, 0
		if pausedCount > clustermap.ParityShardCount {
			// No renewal succeeds, so the contact ends.
			duration = contactDuration - contactRenewalMargin - 2*timeStep
		}
		for range duration / timeStep {
			c.advanceTime(timeStep)
			c.digestPollCount, read = 0, server.startRead(ReadQuorum)
			c.deliverPolls()
			require.Equal(t, Allowed, server.CheckRead(read))
			if c.digestPollCount != pollsPerRead {
				renewalCount++
				require.LessOrEqual(t, c.digestPollCount, clustermap.QuorumSize)
			}
		}
		require.LessOrEqual(t, renewalCount, int(duration/(contactDuration-contactRenewalMargin)))
	}
}

func TestReadsAvoidSlowPeersAndHedgeAfterTheMeasuredDelay(t *testing.T) {
	const roundTrip, slowCount = 10 * time.Millisecond, 5
	c := newCluster(t)
	server, renewalCount := c.servers[0], 0
	for iteration := range 100 {
		c.digestPollCount = 0
		startTime, isRenewal := c.now, !server.volumes[testVolume].hasContact(c.now+contactRenewalMargin)
		read := server.startRead(ReadQuorum)
		polls, hedgeDelay := server.actions.DigestPolls, server.GetWakeTime()-c.now
		deliveries := c.sendPolls(server)
		for _, delay := range []time.Duration{roundTrip, 4 * roundTrip} {
			c.now = startTime + delay
			for index, poll := range polls {
				if isSlow := poll.Peer <= 1+slowCount; isSlow == (delay > roundTrip) {
					require.False(t, isSlow && iteration > 20 && !isRenewal, "read %d polls the slow peer %d", iteration, poll.Peer)
					deliveries[index]()
				}
			}
			require.True(t, iteration <= 20 || server.CheckRead(read) == Allowed, "read %d waits for a slow peer", iteration)
		}
		if c.deliverPolls(); isRenewal {
			renewalCount++
		} else if iteration > 80 {
			require.InDelta(t, roundTrip, hedgeDelay, float64(time.Millisecond))
			require.Equal(t, pollsPerRead, c.digestPollCount)
		}
	}
	require.LessOrEqual(t, renewalCount, 1+int(c.now/(contactDuration-contactRenewalMargin)))
}

func TestPeerThatASpareHasReplacedIsReportedAsLate(t *testing.T) {
	c := newCluster(t)
	server, paused := c.servers[0], c.servers[1]
	paused.isIsolated = true
	require.True(t, c.canRead(server))
	require.Nil(t, server.takeActions().LatePeers)
	c.now += minSilenceTimeout
	server.startRead(ReadQuorum)
	require.Equal(t, &[]clustermap.ServerID{paused.id}, server.takeActions().LatePeers)

	paused.isIsolated = false
	c.deliverPolls()
	server.startRead(ReadQuorum)
	require.Empty(t, *server.takeActions().LatePeers)
}

func TestLostDigestPollIsRepeated(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	setIsolated(c.servers[7:], true)
	deliverResults(c.exchangeJournals(server))
	c.now++
	read := server.startRead(ReadQuorum)
	deliverResults(c.sendPolls(server)[1:])
	require.Equal(t, Waiting, server.CheckRead(read))
	require.Contains(t, server.ListAwaitedPeers(read), c.servers[1].id)
	c.now += minHedgeDelay
	c.deliverPolls()
	require.Equal(t, Allowed, server.CheckRead(read))
}

func TestReadsThatArriveDuringARoundShareTheNext(t *testing.T) {
	const volumeCount = protocol.MaxDigestPollVolumeCount + 1
	c := newBusyCluster(t, volumeCount)
	server := c.servers[0]
	server.startRead(ReadQuorum)
	inFlight := c.sendPolls(server)
	var reads []Read
	for volume := testVolume; volume <= volumeCount; volume++ {
		reads = append(reads, server.StartRead(volume, ReadQuorum, c.now))
		require.Empty(t, c.sendPolls(server))
	}
	deliverResults(inFlight)
	c.deliverPolls()
	for _, read := range reads {
		require.Equal(t, Allowed, server.CheckRead(read))
	}
	require.Equal(t, 3*pollsPerRead, c.pollCount)
}

func TestRoundPollsThePeersThatItsVolumesShare(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	// The second volume has only the last 7 peers of the first, and 6 unknown ones.
	other := *c.placement
	other.Volume++
	for slot := 1; slot <= 6; slot++ {
		other.Members[slot] += 100
	}
	server.persistUpdate(other.Volume, buildRoute(&other), nil)
	server.volumes[other.Volume].isCaughtUp = true
	for _, p := range server.peers {
		p.contactEndTime = Never
	}
	server.startRead(ReadQuorum)
	server.actions.DigestPolls = nil

	server.startRead(ReadQuorum)
	server.StartRead(other.Volume, ReadQuorum, c.now)
	server.syncs.pendingReplyCount = 0
	server.AdvanceSyncs(c.now)
	require.Len(t, server.actions.DigestPolls, pollsPerRead)
}

func TestLateSyncsShareTheirHedges(t *testing.T) {
	const volumeCount = 10
	c := newBusyCluster(t, volumeCount)
	server := c.servers[0]
	server.startRead(ReadQuorum)
	for volume := testVolume + 1; volume <= volumeCount; volume++ {
		server.StartRead(volume, ReadQuorum, c.now)
	}
	deliverResults(c.sendPolls(server))
	require.Len(t, c.sendPolls(server), pollsPerRead)
	c.now += minHedgeDelay
	require.Len(t, c.sendPolls(server), peerCount)
}

func TestQueuedReadBypassesALateRound(t *testing.T) {
	c := newBusyCluster(t, 2)
	server := c.servers[0]
	server.startRead(ReadQuorum)
	c.sendPolls(server)
	read := server.StartRead(testVolume+1, ReadQuorum, c.now)
	c.now += minHedgeDelay
	c.deliverPolls()
	require.Equal(t, Allowed, server.CheckRead(read))
}

func TestLateRepliesThatCompleteASyncCauseNoHedge(t *testing.T) {
	c := newBusyCluster(t, 2)
	server := c.servers[0]
	read := server.startRead(ReadQuorum)
	replies := c.sendPolls(server)
	c.now += 10 * minHedgeDelay
	deliverResults(replies)
	require.Equal(t, Allowed, server.CheckRead(read))
	require.Empty(t, c.sendPolls(server))
}

func TestStallsDelayNeitherTheNextRoundNorTheFirstHedge(t *testing.T) {
	const roundTrip, stallDuration = 3 * time.Millisecond, 100 * time.Millisecond
	c := newBusyCluster(t, 2)
	server := c.servers[0]
	for iteration := range 100 {
		server.startRead(ReadQuorum)
		replies := c.sendPolls(server)
		if c.now += roundTrip; iteration%5 == 3 {
			c.now += stallDuration
		}
		deliverResults(replies)
	}
	require.Greater(t, server.syncs.roundTrip.getHedgeDelay(), stallDuration/2)

	server.startRead(ReadQuorum)
	require.Len(t, c.sendPolls(server), pollsPerRead)
	require.Less(t, server.GetWakeTime(), c.now+5*roundTrip)
	require.Less(t, server.syncs.roundTrip.getRoundDuration(), 3*roundTrip)
}

func TestReadsShareRoundsOnlyWhileTheyAreFrequent(t *testing.T) {
	c := newBusyCluster(t, 2)
	server := c.servers[0]
	for range 20 {
		c.now += timeStep
		require.True(t, c.canRead(server))
	}
	server.startRead(ReadQuorum)
	require.Len(t, c.sendPolls(server), pollsPerRead)
	server.StartRead(testVolume+1, ReadQuorum, c.now)
	require.Len(t, c.sendPolls(server), pollsPerRead)

	for range 1000 {
		server.startRead(ReadQuorum)
	}
	require.Less(t, len(c.sendPolls(server)), 2*arrivalGain*pollsPerRead)
}
