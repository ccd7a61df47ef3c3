package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestReplicasNeedRoomInTheLogDirectoryAndNotOnTheDataDisks(t *testing.T) {
	const volumeSize = 30e9
	candidates := buildCandidates(16, 4)
	for index := range candidates {
		// The data disks have room for a shard, but not for a log. Half of the log directories are nearly full.
		candidates[index].FreeBytes, candidates[index].CapacityBytes, candidates[index].DirectoryCount = 50e9, 50e9, 1
		candidates[index].LogDirectory = clustermap.DirectoryReport{IsLog: true, CapacityBytes: 1e12, FreeBytes: []int64{1e12, 60e9}[index/8]}
	}
	for seed := range uint64(20) {
		policy := NewPolicy(candidates, rand.New(rand.NewPCG(seed, 1)))
		policy.PlanSpace(nil)
		chosen, err := policy.ChooseVolume(volumeSize)
		require.NoError(t, err)
		require.EqualValues(t, volumeSize, chosen.SizeLimit)
		for _, replica := range chosen.Replicas {
			require.EqualValues(t, 1e12, policy.byID[replica].LogDirectory.FreeBytes)
		}
	}
}

func TestFullLogDirectoriesGiveWayToTheDataDisks(t *testing.T) {
	const volumeSize = 30e9
	candidates := buildCandidates(16, 4)
	for index := range candidates {
		candidates[index].FreeBytes, candidates[index].CapacityBytes, candidates[index].DirectoryCount = 1e12, 1e12, 1
		candidates[index].LogDirectory = clustermap.DirectoryReport{IsLog: true, CapacityBytes: 10 * volumeSize}
	}
	policy := NewPolicy(candidates, rand.New(rand.NewPCG(1, 1)))
	policy.PlanSpace(nil)
	_, err := policy.ChooseMirror(0, volumeSize)
	require.NoError(t, err)
	var totalSize int64
	for chosen, err := policy.ChooseVolume(volumeSize); err == nil; chosen, err = policy.ChooseVolume(volumeSize) {
		totalSize += chosen.SizeLimit
	}
	require.Greater(t, totalSize, int64(50*volumeSize))
	require.Less(t, totalSize*clustermap.ReplicaCount, int64(16e12), "the logs reserve space on the data disks")
}
