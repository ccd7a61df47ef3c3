package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// buildWritableVolume returns a volume on servers 1 to 14.
func buildWritableVolume(replicas ...clustermap.ServerID) []VolumeUsage {
	placement := &clustermap.Placement{Volume: 1, Replicas: replicas, SizeLimit: 1 << 20}
	for slot := range placement.Members {
		placement.Members[slot] = clustermap.ServerID(slot + 1)
	}
	return []VolumeUsage{{Placement: placement}}
}

func TestVolumeWithAllLogsInOneRackIsSealedIfItsSuccessorCanDoBetter(t *testing.T) {
	candidates := buildCandidates(clustermap.ShardCount, 4)
	require.Empty(t, buildPolicy(candidates, nil).PlanSpread(buildWritableVolume(1, 5, 2), 1).Seals)
	require.Equal(t, []clustermap.VolumeID{1}, buildPolicy(candidates, nil).PlanSpread(buildWritableVolume(1, 5, 9), 1).Seals)
	for index := range candidates {
		if candidates[index].Rack != "0" {
			candidates[index].FreeBytes = MinFreeBytes
		}
	}
	plan := buildPolicy(candidates, nil).PlanSpread(buildWritableVolume(1, 5, 9), 1)
	require.Empty(t, plan.Seals)
	require.Equal(t, errNoSpreadReplica, plan.Obstacles[1])
}

func TestSpreadOfAWritableVolumeMovesNoReplica(t *testing.T) {
	candidates := buildCandidates(20, 4)
	candidates[2].Rack = "0"
	for _, replicas := range [][]clustermap.ServerID{{1, 3, 2}, {13, 9, 2}} {
		volumes := buildWritableVolume(replicas...)
		move := buildPolicy(candidates, nil).PlanSpread(volumes, 1).Moves[0]
		source := volumes[0].Placement.Members[move.Slot]
		require.Equal(t, "0", candidates[source-1].Rack)
		require.NotContains(t, replicas, source)
		require.Contains(t, []string{"2", "3"}, candidates[move.Target-1].Rack)
	}
}

func TestNewVolumeIsSmallerRatherThanDependentOnOneRack(t *testing.T) {
	const maxSize = 1 << 30
	candidates := buildCandidates(20, 4)
	for index := range candidates {
		if candidates[index].Rack == "0" {
			candidates[index].FreeBytes = maxSize / 4
		}
	}
	policy := buildPolicy(candidates, nil)
	placement, err := policy.ChooseVolume(maxSize)
	require.NoError(t, err)
	require.Equal(t, clustermap.ParityShardCount, getLargestRackCount(policy, placement))
}

func TestReplicasOfANewVolumeReachEachOther(t *testing.T) {
	candidates := buildCandidates(clustermap.ShardCount, 4)
	for source := range candidates {
		for target := range candidates {
			if source%4 == target%4^1 {
				candidates[source].CutPeers = append(candidates[source].CutPeers, candidates[target].ID)
			}
		}
	}
	for _, placement := range createVolumes(t, buildPolicy(candidates, nil), 50) {
		for _, replica := range placement.Replicas {
			require.False(t, slices.ContainsFunc(candidates[replica-1].CutPeers, placement.HasReplica))
		}
	}
}
