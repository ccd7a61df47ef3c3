package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/tolerance"
)

func TestNoTargetGetsTwiceTheMeanNumberOfRebuilds(t *testing.T) {
	for _, test := range []struct{ serverCount, rackCount, maxRackSlotCount int }{
		{154, 14, 2}, {150, 15, 2}, {60, 30, 1}, {300, 15, 2}, {40, 4, tolerance.MaxSlotsPerRack},
	} {
		candidates := buildCandidates(test.serverCount, test.rackCount)
		placements := createVolumes(t, buildPolicy(candidates, nil), 20*test.serverCount)
		// A new, empty server would attract most shards by its load and its free space.
		candidates[0].IsLive = false
		candidates = append(candidates, Candidate{ID: 1000, Rack: "0", FreeBytes: 1 << 43, CapacityBytes: 1 << 43, IsLive: true})
		policy, rebuildCount := buildPolicy(candidates, placements), 0
		policy.RebuildCounts = map[clustermap.ServerID]int{}
		for _, placement := range placements {
			if slot, found := placement.FindSlot(candidates[0].ID); found {
				target, err := policy.ChooseTarget(placement, slot)
				require.NoError(t, err)
				placement.Members[slot] = target
				policy.RebuildCounts[target]++
				rebuildCount++
				require.LessOrEqual(t, getLargestRackCount(policy, placement), test.maxRackSlotCount)
			}
		}
		maxCount := slices.Max(slices.Collect(maps.Values(policy.RebuildCounts)))
		t.Logf("%d servers in %d racks: the busiest target has %d of %d rebuilds", test.serverCount, test.rackCount, maxCount, rebuildCount)
		require.LessOrEqual(t, maxCount, max(minBusyRebuildCount, 2*rebuildCount/test.serverCount))
	}
}
