package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotsOfReconstructionsFollowTheQueueingDelay(t *testing.T) {
	var queueingDelay time.Duration
	controller := New(Config{GetQueueingDelay: func() time.Duration { return queueingDelay }})
	for _, test := range []struct {
		queueingDelay     time.Duration
		expectedSlotCount int
	}{{0, minSlotCount}, {100 * time.Millisecond, 5}, {2 * time.Second, 1}, {25 * time.Millisecond, minSlotCount}} {
		queueingDelay = test.queueingDelay
		slot, err := controller.Admit(t.Context(), Reconstruction)
		require.NoError(t, err)
		slot.Release()
		require.Equal(t, test.expectedSlotCount, controller.queues[Reconstruction].slotCount, "queueing delay %s", queueingDelay)
	}
}
