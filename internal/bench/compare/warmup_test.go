package compare

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWarmUpOutlastsAPlateauAndTheRiseAfterIt(t *testing.T) {
	rates := slices.Concat(slices.Repeat([]float64{8200}, 6), slices.Repeat([]float64{14500}, 6))
	for roundCount := range rates {
		assert.False(t, isSteady(rates[:roundCount]), "after %d rounds", roundCount)
	}
	assert.True(t, isSteady(rates))
}
