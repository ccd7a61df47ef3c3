package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

// The servers 1 to stalledServerCount are members of each volume of addTestDelete.
const stalledServerCount = clustermap.ParityShardCount + 1

// addDeleteWithAQuorum adds a delete in a volume that has one stalled member less.
func addDeleteWithAQuorum(queue *DeleteQueue, volume clustermap.VolumeID) *Batch {
	placement := addTestDelete(new(DeleteQueue), volume, 0).placement
	placement.Members[0] = clustermap.ShardCount + 1
	return queue.AddDelete(placement, DeleteTarget{ID: photoid.ID{Volume: volume}})
}

// runQueue advances queue to endTime, at its own wake times. The stalled servers confirm from recoveryTime on, and
// the others at once. It returns the end of each batch.
func runQueue(queue *DeleteQueue, now, recoveryTime, endTime Instant) map[*Batch]Instant {
	endTimes := map[*Batch]Instant{}
	for now < endTime {
		step := queue.Advance(now)
		for _, round := range step.Rounds {
			for _, server := range round.Placement.Members {
				if server > stalledServerCount || now >= recoveryTime {
					round.HandleReply(server, &protocol.TombstoneResponse{Epoch: round.Placement.Epoch})
				}
			}
		}
		for _, batch := range step.Finished {
			endTimes[batch] = now
		}
		if len(step.Rounds) == 0 {
			now = step.WakeTime
		}
	}
	return endTimes
}

func TestVolumesWithoutAQuorumDoNotDelayOtherDeletes(t *testing.T) {
	const failingVolumeCount = 500
	var queue DeleteQueue
	failing := addDeletesInVolumes(&queue, failingVolumeCount, 0)
	first := addDeleteWithAQuorum(&queue, failingVolumeCount+1)
	const laterTime = 3 * time.Second
	runQueue(&queue, 0, Never, laterTime)
	later := addDeleteWithAQuorum(&queue, failingVolumeCount+2)
	endTimes := runQueue(&queue, laterTime, Never, Never)

	require.LessOrEqual(t, first.startTime, windowTimeout)
	require.LessOrEqual(t, later.startTime, laterTime+maxStartDelay)
	require.Equal(t, []Outcome{LeasesExpired, LeasesExpired}, []Outcome{first.Outcome, later.Outcome})
	startedCount := 0
	for _, batch := range failing {
		require.Equal(t, TimedOut, batch.Outcome)
		require.Equal(t, QuorumTimeout, endTimes[batch])
		if batch.deletion != nil {
			startedCount++
		}
	}
	require.Less(t, startedCount, 2*maxWindowSize, "the window must still bound the load on the working members")
}

func TestStallThatEndsInTimeFailsNoWaitingDelete(t *testing.T) {
	var queue DeleteQueue
	batches := addDeletesInVolumes(&queue, 500, 1)
	runQueue(&queue, 0, QuorumTimeout-2*roundInterval, Never)
	for _, batch := range batches {
		require.Equal(t, LeasesExpired, batch.Outcome)
	}
}

func TestStallEndsWithTheRoundsToItsServer(t *testing.T) {
	var queue DeleteQueue
	addTestDelete(&queue, 1, 0)
	runQueue(&queue, 0, Never, Never)
	const laterTime = QuorumTimeout + windowTimeout
	queue.Advance(laterTime)
	require.Empty(t, queue.stalls.listStalled(0, laterTime))
}

func TestVolumesOnHungDisksOfWorkingServersDoNotDelayOtherDeletes(t *testing.T) {
	const failingVolumeCount = 500
	var queue DeleteQueue
	addDeletesInVolumes(&queue, failingVolumeCount, 0)
	other := addDeleteWithAQuorum(&queue, failingVolumeCount+1)
	const step = roundInterval / 2
	for now := Instant(0); now < QuorumTimeout; now += step {
		runQueue(&queue, now, Never, now+step)
		for server := range clustermap.ServerID(stalledServerCount) {
			queue.RecordWorkingDirectory(1 + server)
		}
	}
	knownbug.ExpectFailure(t, "K269", func() error {
		if other.deletion == nil {
			return fmt.Errorf("the delete with a quorum has not started after %v", QuorumTimeout)
		}
		return nil
	})
}
