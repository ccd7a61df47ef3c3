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
	for rounds := queue.TakeNextStep(now).Rounds; len(rounds) > 0; rounds = queue.TakeNextStep(now).Rounds {
		for _, round := range rounds {
			roundCount++
			for _, server := range round.Placement.Members[1:] {
				round.HandleReply(server, &protocol.TombstoneResponse{Epoch: round.Placement.Epoch})
			}
		}
	}
	return roundCount
}

func TestDeletesOfAVolumeShareTheirRounds(t *testing.T) {
	var queue DeleteQueue
	var batch *Batch
	for key := range photoid.Key(1000) {
		batch = addTestDelete(&queue, clustermap.VolumeID(1+key%2), key)
	}
	require.Equal(t, 2*2, confirmRounds(&queue, 0))
	require.Len(t, batch.Tombstones, 500)
	require.Equal(t, Confirmed, batch.Outcome)
	require.Equal(t, Never, queue.TakeNextStep(0).WakeTime)
	require.Zero(t, queue.CountDeletes())
}

func TestOnlyARetryJoinsAStartedBatch(t *testing.T) {
	var queue DeleteQueue
	first := addTestDelete(&queue, 1, 1)
	require.Len(t, queue.TakeNextStep(0).Rounds, 1)
	require.Same(t, first, addTestDelete(&queue, 1, 1))
	second := addTestDelete(&queue, 1, 2)
	require.NotSame(t, first, second)
	require.Equal(t, 2*2, confirmRounds(&queue, roundInterval))
	require.Equal(t, []Outcome{Confirmed, Confirmed}, []Outcome{first.Outcome, second.Outcome})
	require.NotSame(t, first, addTestDelete(&queue, 1, 1), "a finished delete must not answer its repeat")
	require.Equal(t, 2, confirmRounds(&queue, roundInterval), "a lone delete must not delay the next")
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
			queue.TakeNextStep(0)
			addTestDelete(&queue, 2, 0)
			require.Equal(t, QueueStep{WakeTime: test.expectedStartTime}, queue.TakeNextStep(1))
			require.Len(t, queue.TakeNextStep(test.expectedStartTime).Rounds, 1)
		})
	}
}
