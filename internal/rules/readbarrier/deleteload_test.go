package readbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

func addDeletesInVolumes(queue *DeleteQueue, volumeCount clustermap.VolumeID, key photoid.Key) (batches []*Batch) {
	for volume := range volumeCount {
		batches = append(batches, addTestDelete(queue, 1+volume, key))
	}
	return batches
}

func TestDeletesInManyVolumesLeaveNoBacklogOnSlowMembers(t *testing.T) {
	const volumeCount, roundDuration = 500, 20 * time.Millisecond
	var queue DeleteQueue
	batches := addDeletesInVolumes(&queue, volumeCount, 0)
	// The members handle one round at a time.
	var backlog []BatchRound
	for now := Instant(0); queue.CountDeletes() > 0; now += roundDuration {
		for _, round := range queue.TakeNextStep(now).Rounds {
			if !round.IsRepeat {
				backlog = append(backlog, round)
			}
		}
		require.LessOrEqual(t, len(backlog), maxWindowSize+minWindowSize)
		if now > QuorumTimeout {
			require.LessOrEqual(t, len(backlog), 2*minWindowSize)
		}
		if len(backlog) > 0 {
			for _, server := range backlog[0].Placement.Members {
				backlog[0].HandleReply(server, &protocol.TombstoneResponse{Epoch: backlog[0].Placement.Epoch})
			}
			backlog = backlog[1:]
		}
	}
	for _, batch := range batches {
		require.Equal(t, Confirmed, batch.Outcome)
	}
}

func TestFullWindowMergesDeletesAndAdmitsUrgentOnes(t *testing.T) {
	var queue DeleteQueue
	waiting := addDeletesInVolumes(&queue, maxWindowSize+1, 0)[maxWindowSize]
	require.Len(t, queue.TakeNextStep(0).Rounds, maxWindowSize)
	require.Same(t, waiting, addTestDelete(&queue, waiting.placement.Volume, 1))

	urgent := addTestDelete(&queue, 1, 1)
	queue.AddDelete(urgent.placement, DeleteTarget{ID: photoid.ID{Volume: 1, Key: 2}, IsUrgent: true})
	rounds := queue.TakeNextStep(maxStartDelay).Rounds
	require.Len(t, rounds, 1)
	require.Same(t, urgent, rounds[0].Batch)

	require.Equal(t, windowTimeout, queue.TakeNextStep(windowTimeout-1).WakeTime)
	require.Nil(t, waiting.deletion)
	queue.TakeNextStep(windowTimeout)
	require.NotNil(t, waiting.deletion, "batches without a quorum must leave the window")
}

func TestQueriesAfterMismatchesAreBoundedAndReachEveryVolume(t *testing.T) {
	const volumeCount = 400
	const duration = idlePollInterval + time.Second
	c := newBusyCluster(t, volumeCount)
	// The digests differ throughout, because a new tombstone precedes every poll.
	for volume := testVolume; volume <= volumeCount; volume++ {
		c.servers[0].persistUpdate(volume, nil, make([]tombstone.Tombstone, 1))
	}
	c.queryCount = 0
	for step := range int(duration / timeStep) {
		storeTombstones(c.servers[1:2], step+1, 1)
		c.now += timeStep
		deliverResults(c.sendPolls(c.servers[1]))
	}
	require.Less(t, c.queryCount, int(duration/scanIntervalPerQuery)*5/4)
	for volume, journal := range c.servers[1].journals {
		_, found := journal.Find(photoid.ID{Volume: volume})
		require.True(t, found, "tombstone of volume %d", volume)
	}
}
