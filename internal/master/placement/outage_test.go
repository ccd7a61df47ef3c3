package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	modelServerCount = 300
	modelRackCount   = 15
	modelVolumeCount = 30_000
	modelFailedCount = 20
	modelOutageCount = 500
)

type serverSet map[clustermap.ServerID]bool

// BenchmarkOutage reports what random outages do to the policy's placements, when they are new and
// after 20 servers were lost, repaired, and replaced by empty ones.
func BenchmarkOutage(b *testing.B) {
	candidates := buildCandidates(modelServerCount, modelRackCount)
	policy := buildPolicy(candidates, nil)
	placements := createVolumes(b, policy, modelVolumeCount)
	b.Run("new", func(b *testing.B) { reportOutages(b, policy, placements) })

	failed := drawFailedServers(policy)
	for id := range failed {
		policy.byID[id].IsLive = false
	}
	repairCounts := map[clustermap.ServerID]int{}
	for _, placement := range placements {
		for slot, id := range placement.Members {
			if failed[id] {
				target, err := policy.ChooseTarget(placement, slot)
				require.NoError(b, err)
				placement.Members[slot] = target
				repairCounts[target]++
			}
		}
	}
	policy = buildPolicy(candidates, placements)
	rebalanceFully(b, policy, placements)
	b.Run("reshaped", func(b *testing.B) {
		reportOutages(b, policy, placements)
		b.ReportMetric(float64(slices.Max(slices.Collect(maps.Values(repairCounts)))), "repairs-on-busiest-target")
	})
}

func drawFailedServers(policy *Policy) serverSet {
	failed := serverSet{}
	for _, index := range policy.random.Perm(modelServerCount)[:modelFailedCount] {
		failed[policy.candidates[index].ID] = true
	}
	return failed
}

func reportOutages(b *testing.B, policy *Policy, placements []*clustermap.Placement) {
	var totalUnreadable, harmlessCount, totalPeakLoad, largestRackCount float64
	for range modelOutageCount {
		unreadableCount, peakLoad := evaluateOutage(placements, drawFailedServers(policy))
		totalUnreadable, totalPeakLoad = totalUnreadable+unreadableCount, totalPeakLoad+peakLoad
		if unreadableCount == 0 {
			harmlessCount++
		}
	}
	for _, placement := range placements {
		largestRackCount = max(largestRackCount, float64(getLargestRackCount(policy, placement)))
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(totalUnreadable/modelOutageCount, "unreadable-volumes")
	b.ReportMetric(100*harmlessCount/modelOutageCount, "%-outages-with-none")
	b.ReportMetric(totalPeakLoad/modelOutageCount, "busiest-server-load")
	b.ReportMetric(getDataImbalance(placements, modelServerCount), "busiest-healthy-load")
	b.ReportMetric(largestRackCount, "max-shards-per-rack")
}

// evaluateOutage returns the number of volumes below 10 shards, and the shard reads of the busiest
// server under uniform traffic as a multiple of the healthy mean.
func evaluateOutage(placements []*clustermap.Placement, failed serverSet) (unreadableCount, peakLoad float64) {
	var loads, isLive [modelServerCount + 1]float64
	for id := range isLive {
		if !failed[clustermap.ServerID(id)] {
			isLive[id] = 1
		}
	}
	for _, placement := range placements {
		var liveCount, lostDataCount float64
		for slot, id := range placement.Members {
			liveCount += isLive[id]
			if slot < clustermap.DataShardCount {
				loads[id] += isLive[id]
				lostDataCount += 1 - isLive[id]
			}
		}
		if liveCount < clustermap.DataShardCount {
			unreadableCount++
			continue
		}
		for _, id := range placement.Members {
			loads[id] += isLive[id] * lostDataCount * clustermap.DataShardCount / liveCount
		}
	}
	return unreadableCount, slices.Max(loads[:]) / (modelVolumeCount * clustermap.DataShardCount / modelServerCount)
}
