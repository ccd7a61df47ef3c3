package disks

import (
	"math/rand/v2"
	"slices"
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
			moves := selectFill(loads, func(_ *datadir.Directory, maxBytes int64) bool { return shardBytes < maxBytes })
			if len(moves) == 0 {
				break
			}
			counts[moves[0].source.Index]--
			counts[moves[0].target.Index]++
		}
		require.Equal(t, testCase.expectedCounts, counts, name)
	}
}

func TestFillEndsWithShardsOfAnySizes(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		directories := make([]datadir.Directory, 2+random.IntN(3))
		sizes := map[*datadir.Directory][]int64{}
		for index := range 100 {
			directory := &directories[random.IntN(len(directories))]
			sizes[directory] = append(sizes[directory], 1+random.Int64N([]int64{1e7, 1e4}[min(index/2, 1)]))
		}
		findShard := func(directory *datadir.Directory, maxBytes int64) int {
			return slices.IndexFunc(sizes[directory], func(size int64) bool { return size < maxBytes })
		}
		for moveCount := 0; ; moveCount++ {
			require.Less(t, moveCount, 300, "seed %d", seed)
			var loads []diskLoad
			for index := range directories {
				load := diskLoad{directory: &directories[index], capacityBytes: 1e12, freeBytes: 1e12, shardCount: len(sizes[&directories[index]])}
				for _, size := range sizes[load.directory] {
					load.shardBytes += size
				}
				loads = append(loads, load)
			}
			moves := selectFill(loads, func(directory *datadir.Directory, maxBytes int64) bool { return findShard(directory, maxBytes) >= 0 })
			if len(moves) == 0 {
				break
			}
			move := moves[0]
			index := findShard(move.source, move.maxBytes)
			sizes[move.target] = append(sizes[move.target], sizes[move.source][index])
			sizes[move.source] = slices.Delete(sizes[move.source], index, index+1)
		}
	}
}
