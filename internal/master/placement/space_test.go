package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// fillCluster creates a pool of volumes, fills all of their logs and then seals them, until no volume can be created.
// No disk may overflow on the way. It returns the number of volumes.
func fillCluster(t *testing.T, candidates []Candidate, volumeSize int64) (volumeCount int) {
	random := rand.New(rand.NewPCG(1, 1))
	addBytes := func(servers []clustermap.ServerID, size int64) {
		for _, id := range servers {
			candidates[id-1].FreeBytes -= size
			candidates[id-1].StoredBytes += size
			if candidates[id-1].FreeBytes < 0 {
				t.Fatalf("server %s is overfilled", id)
			}
		}
	}
	var largest []VolumeUsage
	for {
		policy := NewPolicy(candidates, random)
		policy.PlanSpace(largest)
		var pool []*clustermap.Placement
		for len(pool) < len(candidates)/2 {
			placement, err := policy.ChooseVolume(volumeSize)
			if err != nil {
				require.ErrorIs(t, err, errcode.OutOfSpace)
				break
			}
			addBytes(placement.Replicas, placement.SizeLimit)
			addBytes(placement.Members[:], placement.SizeLimit/clustermap.DataShardCount)
			pool = append(pool, placement)
		}
		if len(pool) == 0 {
			return volumeCount
		}
		for _, placement := range pool {
			addBytes(placement.Replicas, -placement.SizeLimit)
			for slot, id := range placement.Members {
				candidates[id-1].countSlot(slot, 1)
			}
		}
		if volumeCount += len(pool); largest == nil {
			largest = []VolumeUsage{{Placement: &clustermap.Placement{State: clustermap.Sealed}, NeedleBytes: pool[0].SizeLimit}}
		}
	}
}

func TestFullClusterKeepsRoomToCompactAndRepair(t *testing.T) {
	for name, testCase := range map[string]struct {
		serverCount, rackCount, directoryCount int
		capacity, volumeSize                   int64
		minFullFraction                        float64
	}{
		"design target":           {300, 15, 12, 5e12, 30e9, 0.95},
		"volumes near disk size":  {16, 4, 1, 400 << 20, 128 << 20, 0.7},
		"volumes above disk size": {20, 4, 1, 8 << 30, 30e9, 0.7},
	} {
		t.Run(name, func(t *testing.T) {
			candidates := buildCandidates(testCase.serverCount, testCase.rackCount)
			for index := range candidates {
				candidates[index].FreeBytes, candidates[index].CapacityBytes = testCase.capacity, testCase.capacity
				candidates[index].DirectoryCount = testCase.directoryCount
			}
			volumeCount := fillCluster(t, candidates, testCase.volumeSize)
			shardSize := min(testCase.volumeSize, testCase.capacity/replicaHeadroomDivisor) / clustermap.DataShardCount
			var storedBytes, spareBytes int64
			for _, candidate := range candidates {
				storedBytes += candidate.StoredBytes
				require.Greater(t, candidate.FreeBytes, int64(testCase.directoryCount+1)*shardSize, "room to compact")
				spareBytes += candidate.FreeBytes - shardSize
			}
			for _, lost := range candidates {
				require.Greater(t, spareBytes-lost.FreeBytes, lost.StoredBytes, "room to repair")
			}
			fullFraction := float64(storedBytes) / float64(testCase.capacity*int64(testCase.serverCount))
			t.Logf("%d volumes fill %.3f of the disks", volumeCount, fullFraction)
			require.Greater(t, fullFraction, testCase.minFullFraction)
		})
	}
}

func TestSizeLimitOfASealedVolumeReservesNoSpace(t *testing.T) {
	candidates := buildCandidates(clustermap.ShardCount, 4)
	for index := range candidates {
		candidates[index].FreeBytes, candidates[index].CapacityBytes, candidates[index].DirectoryCount = 5e9, 5e9, 1
	}
	policy := NewPolicy(candidates, rand.New(rand.NewPCG(1, 1)))
	policy.PlanSpace([]VolumeUsage{{Placement: &clustermap.Placement{State: clustermap.Sealed, SizeLimit: 30e9}, NeedleBytes: 1e6}})
	_, err := policy.ChooseVolume(30e9)
	require.NoError(t, err)
}

func TestUsableSpaceEndsWithTheSmallServers(t *testing.T) {
	getFraction := func(smallFreeBytes int64) (fraction float64, err error) {
		candidates := buildCandidates(16, 4)
		for index := range candidates {
			candidates[index].CapacityBytes, candidates[index].FreeBytes = 2e12, 1e12+smallFreeBytes
			if index < 4 {
				candidates[index].CapacityBytes, candidates[index].FreeBytes = 1e12, smallFreeBytes
			}
		}
		policy := NewPolicy(candidates, rand.New(rand.NewPCG(1, 1)))
		policy.PlanSpace(nil)
		headroomBytes, capacityBytes := policy.GetUsableSpace()
		require.EqualValues(t, 28e12, capacityBytes)
		_, err = policy.ChooseVolume(30e9)
		return float64(headroomBytes) / float64(capacityBytes), err
	}
	for _, freeBytes := range []int64{1e12, 1e11, 0} {
		fraction, err := getFraction(freeBytes)
		require.InDelta(t, float64(freeBytes)/1e12, fraction, 0.001)
		require.Equal(t, freeBytes == 0, err != nil)
	}
}
