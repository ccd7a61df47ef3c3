package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMoveEstimateIsNearTheMovesThatFillNewServers(t *testing.T) {
	candidates := buildCandidates(48, 8)
	placements := createVolumes(t, buildPolicy(candidates[:40], nil), 400)
	policy := buildPolicy(candidates, placements)
	estimatedCount := policy.EstimateMoveCount()
	rebalanceFully(t, policy, placements)
	var moveCount int
	for _, candidate := range candidates[40:] {
		moveCount += policy.byID[candidate.ID].SlotCount
	}
	assert.InEpsilon(t, moveCount, estimatedCount, 0.1)
	assert.Zero(t, policy.EstimateMoveCount())
}
