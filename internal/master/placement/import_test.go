package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func TestSiteWithItsOwnPoolHasACopyOfEachVolumeOfAnIdenticalSite(t *testing.T) {
	const volumeSize = 30e9
	for _, capacity := range []int64{volumeSize / 2, 47 * volumeSize / 10, 16 * volumeSize} {
		candidates := buildCandidates(clustermap.ShardCount, 4)
		for index := range candidates {
			candidates[index].FreeBytes, candidates[index].CapacityBytes, candidates[index].DirectoryCount = capacity, capacity, 1
		}
		policy := NewPolicy(candidates, rand.New(rand.NewPCG(1, 1)))
		policy.PlanSpace(nil)
		var sizeLimits []int64
		for range len(candidates) / 2 {
			created, err := policy.ChooseVolume(volumeSize)
			require.NoError(t, err)
			sizeLimits = append(sizeLimits, created.SizeLimit)
		}
		for _, sizeLimit := range sizeLimits {
			mirror, err := policy.ChooseMirror(0, sizeLimit)
			require.NoError(t, err)
			require.Equal(t, clustermap.Writable, mirror.State)
		}
		largeMirror, err := policy.ChooseMirror(capacity/3, capacity/2)
		require.NoError(t, err)
		require.Empty(t, largeMirror.Replicas, "a volume that no log has room for is imported")
	}
}

func TestSiteWithoutHeadroomHasTheJournalsOfAMirror(t *testing.T) {
	const volumeSize = 30e9
	candidates := buildCandidates(clustermap.ShardCount, 4)
	for index := range candidates {
		candidates[index].FreeBytes, candidates[index].CapacityBytes, candidates[index].DirectoryCount = volumeSize/100, 16*volumeSize, 1
	}
	policy := NewPolicy(candidates, rand.New(rand.NewPCG(1, 1)))
	policy.PlanSpace(nil)
	knownbug.ExpectFailure(t, "K1225", func() error {
		_, err := policy.ChooseMirror(volumeSize/2, volumeSize)
		return err
	})
}
