package reconstruct

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func TestReconstructionWithoutLeaseNeedsASlot(t *testing.T) {
	reconstructor := New(Config{})
	require.True(t, reconstructor.leaselessSlots.TryAcquire(maxLeaselessCount))
	_, err := reconstructor.ReconstructRecord(t.Context(), Request{})
	require.ErrorIs(t, err, errcode.Unavailable)
}
