package traffic

import (
	"math"
	"math/rand/v2"

	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

// sampler returns the index of the photo to read among photoCount photos in upload order.
type sampler func(random *rand.Rand, photoCount int) int

// newSampler returns a sampler for a catalog that has initialCount photos and may grow.
func newSampler(popularity workload.Popularity, initialCount int) sampler {
	switch popularity.Kind {
	case workload.Zipf:
		ranks := newZipfTable(popularity.Exponent, initialCount)
		return func(random *rand.Rand, _ int) int { return ranks.chooseIndex(random) }
	case workload.Recency:
		ranks := newZipfTable(popularity.Exponent, initialCount)
		return func(random *rand.Rand, photoCount int) int { return photoCount - 1 - ranks.chooseIndex(random) }
	case workload.Hotspot:
		return func(random *rand.Rand, photoCount int) int {
			hotCount := min(popularity.HotKeyCount, photoCount)
			if hotCount == photoCount || random.Float64() < popularity.HotShare {
				return random.IntN(hotCount)
			}
			return hotCount + random.IntN(photoCount-hotCount)
		}
	default:
		return (*rand.Rand).IntN
	}
}

// newZipfTable replaces rand.Zipf, which needs an exponent above 1.
func newZipfTable(exponent float64, rankCount int) weightTable {
	table := make(weightTable, 0, rankCount)
	for rank := range rankCount {
		table.addWeight(math.Pow(float64(rank+1), -exponent))
	}
	return table
}
