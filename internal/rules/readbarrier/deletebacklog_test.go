package readbarrier

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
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
		step := queue.TakeNextStep(now)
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
	require.Equal(t, []Outcome{Confirmed, Confirmed}, []Outcome{first.Outcome, later.Outcome})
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
		require.Equal(t, Confirmed, batch.Outcome)
	}
}

func TestStallEndsWithTheRoundsToItsServer(t *testing.T) {
	var queue DeleteQueue
	addTestDelete(&queue, 1, 0)
	runQueue(&queue, 0, Never, Never)
	const laterTime = QuorumTimeout + windowTimeout
	queue.TakeNextStep(laterTime)
	require.Empty(t, queue.stalls.listStalled(0, laterTime))
}

// runQueueBesideHungDirectories is runQueue with stalled servers that have a working directory too. From reportTime
// on, they answer each round of hungVolumes with that list.
func runQueueBesideHungDirectories(queue *DeleteQueue, hungVolumes []clustermap.VolumeID, reportTime, endTime Instant) map[*Batch]Instant {
	endTimes := map[*Batch]Instant{}
	for now := Instant(0); now <= endTime; now += timeStep {
		step := queue.TakeNextStep(now)
		for _, round := range step.Rounds {
			for _, server := range round.Placement.Members {
				if server > stalledServerCount || !slices.Contains(hungVolumes, round.Placement.Volume) {
					round.HandleReply(server, &protocol.TombstoneResponse{Epoch: round.Placement.Epoch})
					continue
				}
				if queue.RecordWorkingDirectory(server); now >= reportTime {
					round.HandleDirectoryStall(server, hungVolumes, now)
				}
			}
		}
		for _, batch := range step.Finished {
			endTimes[batch] = now
		}
	}
	return endTimes
}

func listBatchVolumes(batches []*Batch) (volumes []clustermap.VolumeID) {
	for _, batch := range batches {
		volumes = append(volumes, batch.placement.Volume)
	}
	return volumes
}

func TestVolumesOnHungDisksOfWorkingServersDoNotDelayOtherDeletes(t *testing.T) {
	const failingVolumeCount, reportTime = 500, 3750 * time.Millisecond
	var queue DeleteQueue
	failing := addDeletesInVolumes(&queue, failingVolumeCount, 0)
	// It has the same members, but its journals are in their working directories.
	other := addTestDelete(&queue, failingVolumeCount+1, 0)
	endTimes := runQueueBesideHungDirectories(&queue, listBatchVolumes(failing), reportTime, 2*QuorumTimeout)

	require.Equal(t, Confirmed, other.Outcome)
	require.Less(t, other.startTime, QuorumTimeout)
	for _, batch := range failing {
		require.Equal(t, TimedOut, batch.Outcome)
		require.Equal(t, QuorumTimeout, endTimes[batch])
	}
}

func TestDirectoryStallEndsWithAConfirmationOrWithoutReports(t *testing.T) {
	var queue DeleteQueue
	addTestDelete(&queue, 1, 0)
	round := queue.TakeNextStep(0).Rounds[0]
	round.HandleDirectoryStall(1, []clustermap.VolumeID{1}, 0)
	round.HandleDirectoryStall(2, []clustermap.VolumeID{1}, 0)
	round.HandleReply(1, &protocol.TombstoneResponse{Epoch: round.Placement.Epoch})
	require.False(t, round.HasStalledDirectory(1))
	require.True(t, round.HasStalledDirectory(2))
	queue.TakeNextStep(directoryStallLifetime)
	require.False(t, round.HasStalledDirectory(2))
}
