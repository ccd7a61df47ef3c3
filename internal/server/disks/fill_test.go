package disks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

func TestFillEndsWithSharesThatFollowTheCapacities(t *testing.T) {
	const shardBytes = 3_000_000_000
	for name, testCase := range map[string]struct {
		capacities, initialCounts, expectedCounts []int64
		isLastNew                                 bool
		foreignCount                              int64
	}{
		"new disk":                       {[]int64{8000, 8000, 8000}, []int64{6000, 6000, 0}, []int64{4000, 4000, 4000}, true, 0},
		"new disk of twice the size":     {[]int64{100, 200}, []int64{90, 0}, []int64{30, 60}, true, 0},
		"one shard":                      {[]int64{100, 100}, []int64{1, 0}, []int64{1, 0}, true, 0},
		"replaced during a stop":         {[]int64{8000, 8000}, []int64{6000, 0}, []int64{3300, 2700}, false, 0},
		"random difference":              {[]int64{100, 100}, []int64{40, 20}, []int64{40, 20}, false, 0},
		"new disk that is full of files": {[]int64{100, 100}, []int64{60, 0}, []int64{60, 0}, true, 90},
	} {
		directories, counts := make([]datadir.Directory, len(testCase.capacities)), testCase.initialCounts
		for {
			var loads []diskLoad
			for index, capacity := range testCase.capacities {
				directories[index].Index = index
				loads = append(loads, diskLoad{
					directory: &directories[index], isNew: testCase.isLastNew && index == len(counts)-1, capacityBytes: capacity * shardBytes,
					freeBytes: (capacity - counts[index] - testCase.foreignCount) * shardBytes, shardBytes: counts[index] * shardBytes, shardCount: int(counts[index]),
				})
			}
			source, targets := selectFill(loads)
			if len(targets) == 0 {
				break
			}
			counts[source.Index]--
			counts[targets[0].Index]++
		}
		require.Equal(t, testCase.expectedCounts, counts, name)
	}
}
