package placement

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func buildCandidates(serverCount, rackCount int) []Candidate {
	candidates := make([]Candidate, serverCount)
	for index := range candidates {
		candidates[index] = Candidate{
			ID: clustermap.ServerID(index + 1), Rack: strconv.Itoa(index % rackCount),
			FreeBytes: 1 << 40, CapacityBytes: 1 << 41, IsLive: true,
		}
	}
	return candidates
}

// buildPolicy returns a policy whose slot counts are those of placements.
func buildPolicy(candidates []Candidate, placements []*clustermap.Placement) *Policy {
	policy := NewPolicy(candidates, rand.New(rand.NewPCG(1, 1)))
	for _, placement := range placements {
		for slot, id := range placement.Members {
			policy.byID[id].countSlot(slot, 1)
		}
	}
	policy.PlanSpace(nil)
	return policy
}

func createVolumes(t testing.TB, policy *Policy, volumeCount int) []*clustermap.Placement {
	placements := make([]*clustermap.Placement, volumeCount)
	for index := range placements {
		placement, err := policy.ChooseVolume(1 << 20)
		require.NoError(t, err)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(placement.Members[:]))), clustermap.ShardCount)
		placement.Volume, placements[index] = clustermap.VolumeID(index), placement
	}
	return placements
}

func getLargestRackCount(policy *Policy, placement *clustermap.Placement) int {
	return slices.Max(policy.countRacks(placement, -1))
}

func rebalanceFully(t testing.TB, policy *Policy, placements []*clustermap.Placement) {
	for range 50 {
		moves := policy.PlanRebalance(placements, len(placements))
		if len(moves) == 0 {
			return
		}
		for _, move := range moves {
			require.False(t, placements[move.Volume].HasMember(move.Target))
			placements[move.Volume].Members[move.Slot] = move.Target
		}
	}
	require.Fail(t, "rebalancing does not converge")
}

func TestNewVolumesSurviveARackAndLoadServersEvenly(t *testing.T) {
	policy := buildPolicy(buildCandidates(40, 4), nil)
	placements := createVolumes(t, policy, 1000)
	for _, placement := range placements {
		require.LessOrEqual(t, getLargestRackCount(policy, placement), clustermap.ParityShardCount)
		replicaRacks := map[string]bool{}
		for _, id := range placement.Replicas {
			require.True(t, placement.HasMember(id))
			replicaRacks[policy.byID[id].Rack] = true
		}
		require.Len(t, replicaRacks, clustermap.ReplicaCount)
	}
	require.Empty(t, policy.PlanRebalance(placements, 1))
}

// getDataImbalance returns the highest number of data shards on a server, divided by the mean.
func getDataImbalance(placements []*clustermap.Placement, serverCount int) float64 {
	counts := make([]int, serverCount+1)
	for _, placement := range placements {
		for _, id := range placement.Members[:clustermap.DataShardCount] {
			counts[id]++
		}
	}
	return float64(slices.Max(counts)*serverCount) / float64(len(placements)*clustermap.DataShardCount)
}

func TestFewVolumesSpreadTheirDataShardsEvenly(t *testing.T) {
	placements := createVolumes(t, buildPolicy(buildCandidates(300, 15), nil), 600)
	require.Less(t, getDataImbalance(placements, 300), 1.11)
}

func TestDeadServersFillOnlyTheSlotsBeyondAQuorum(t *testing.T) {
	candidates := buildCandidates(16, 4)
	for index := range 6 {
		candidates[index].IsLive = false
	}
	placement := createVolumes(t, buildPolicy(candidates, nil), 1)[0]
	for _, candidate := range candidates {
		require.True(t, candidate.IsLive && placement.HasMember(candidate.ID) || !candidate.IsLive && !placement.HasReplica(candidate.ID))
	}
	candidates[6].FreeBytes = 0
	_, err := buildPolicy(candidates, nil).ChooseVolume(1 << 20)
	require.ErrorIs(t, err, errcode.OutOfSpace)
	candidates[6].IsLive = false
	_, err = buildPolicy(candidates, nil).ChooseVolume(1 << 20)
	require.ErrorIs(t, err, errcode.Unavailable)
}

func TestTargetsKeepTheRackSpread(t *testing.T) {
	policy := buildPolicy(buildCandidates(40, 4), nil)
	placement := createVolumes(t, policy, 1)[0]
	for step := range 200 {
		slot := step % clustermap.ShardCount
		target, err := policy.ChooseTarget(placement, slot, 1)
		require.NoError(t, err)
		require.False(t, placement.HasMember(target) || target == 1)
		placement.Members[slot] = target
		require.LessOrEqual(t, getLargestRackCount(policy, placement), clustermap.ParityShardCount)
	}
}

func TestRebalanceFillsANewRack(t *testing.T) {
	candidates := buildCandidates(40, 4)
	threeRacks := slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return c.Rack == "3" })
	placements := createVolumes(t, buildPolicy(threeRacks, nil), 400)
	policy := buildPolicy(candidates, placements)
	rebalanceFully(t, policy, placements)
	for _, placement := range placements {
		require.LessOrEqual(t, getLargestRackCount(policy, placement), clustermap.ParityShardCount)
	}
	for _, candidate := range policy.candidates {
		require.InEpsilon(t, 140, candidate.SlotCount, 0.11)
	}
}

func TestUnevenRacksKeepTheirToleranceAndLoadServersEvenly(t *testing.T) {
	for _, rackSizes := range [][]int{{9, 9, 9, 9, 1}, {10, 10, 10, 10, 2, 1}, {12, 10, 8, 6, 4, 2}, {20, 20, 20, 20, 20, 20, 20, 20, 3}} {
		var racks []string
		for index, size := range rackSizes {
			racks = append(racks, slices.Repeat([]string{strconv.Itoa(index)}, size)...)
		}
		candidates := buildCandidates(len(racks), 1)
		for index := range candidates {
			candidates[index].Rack = racks[index]
		}
		const volumeCount = 600
		meanCount := float64(volumeCount*clustermap.ShardCount) / float64(len(racks))
		checkPlacements := func(policy *Policy, placements []*clustermap.Placement) {
			for _, placement := range placements {
				require.LessOrEqual(t, getLargestRackCount(policy, placement), clustermap.ParityShardCount, rackSizes)
			}
			for _, candidate := range policy.candidates {
				require.InEpsilon(t, meanCount, candidate.SlotCount, 0.15, rackSizes)
			}
		}
		policy := buildPolicy(candidates, nil)
		placements := createVolumes(t, policy, volumeCount)
		checkPlacements(policy, placements)

		// The last rack's server is overloaded with a shard of every volume.
		for _, placement := range placements {
			if last := candidates[len(racks)-1].ID; !placement.HasMember(last) {
				placement.Members[int(placement.Volume)%clustermap.ShardCount] = last
			}
		}
		policy = buildPolicy(candidates, placements)
		rebalanceFully(t, policy, placements)
		checkPlacements(policy, placements)
	}
}
