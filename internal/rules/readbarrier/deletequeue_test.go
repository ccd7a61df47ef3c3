package readbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func addTestDelete(queue *DeleteQueue, volume clustermap.VolumeID, key photoid.Key) *Batch {
	placement := &clustermap.Placement{Volume: volume, Epoch: clustermap.Epoch{Counter: 1}}
	for slot := range placement.Members {
		placement.Members[slot] = clustermap.ServerID(slot + 1)
	}
	return queue.AddDelete(placement, DeleteTarget{ID: photoid.ID{Volume: volume, Key: key}})
}

// confirmRounds lets all members but one confirm the rounds that are due at now, and returns their number.
func confirmRounds(queue *DeleteQueue, now Instant) (roundCount int) {
	for rounds := queue.Advance(now).Rounds; len(rounds) > 0; rounds = queue.Advance(now).Rounds {
		for _, round := range rounds {
			roundCount++
			for _, server := range round.Placement.Members[1:] {
				round.HandleReply(server, &protocol.TombstoneResponse{Epoch: round.Placement.Epoch})
			}
		}
	}
	return roundCount
}

func TestDeletesOfAVolumeShareTheirRoundsAndTheirWait(t *testing.T) {
	var queue DeleteQueue
	for key := range photoid.Key(1000) {
		addTestDelete(&queue, clustermap.VolumeID(1+key%2), key)
	}
	require.Equal(t, 2*2, confirmRounds(&queue, 0))
	require.Empty(t, queue.Advance(Duration-1).Finished)
	step := queue.Advance(Duration)
	require.Len(t, step.Finished, 2)
	require.Len(t, step.Finished[0].Tombstones, 500)
	require.Equal(t, LeasesExpired, step.Finished[0].Outcome)
	require.Equal(t, Never, step.WakeTime)
	require.Zero(t, queue.CountDeletes())
}

func TestOnlyARetryJoinsAStartedBatch(t *testing.T) {
	var queue DeleteQueue
	first := addTestDelete(&queue, 1, 1)
	require.Equal(t, 2, confirmRounds(&queue, 0))
	require.Same(t, first, addTestDelete(&queue, 1, 1))
	second := addTestDelete(&queue, 1, 2)
	require.Equal(t, 2, confirmRounds(&queue, 1), "a lone delete must not delay the next")
	require.Equal(t, []*Batch{first}, queue.Advance(Duration).Finished)
	require.Equal(t, []*Batch{second}, queue.Advance(Duration+1).Finished)
	require.NotSame(t, first, addTestDelete(&queue, 1, 1), "a finished delete must not answer its repeat")
}

func TestConcurrentDeletesDelayTheNextStart(t *testing.T) {
	for name, test := range map[string]struct {
		deleteCount       photoid.Key
		isConfirmed       bool
		expectedStartTime Instant
	}{
		"3 deletes":    {3, true, 2 * delayPerDelete},
		"1000 deletes": {1000, true, maxStartDelay},
		"no quorum":    {1, false, maxStartDelay},
	} {
		t.Run(name, func(t *testing.T) {
			var queue DeleteQueue
			for key := range test.deleteCount {
				addTestDelete(&queue, 1, key)
			}
			if test.isConfirmed {
				confirmRounds(&queue, 0)
			}
			queue.Advance(0)
			addTestDelete(&queue, 2, 0)
			require.Equal(t, QueueStep{WakeTime: test.expectedStartTime}, queue.Advance(1))
			require.Len(t, queue.Advance(test.expectedStartTime).Rounds, 1)
		})
	}
}
