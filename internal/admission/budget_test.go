package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemoryBudgetFitsTheProcessLimitAndTheLargestPhoto(t *testing.T) {
	const maxPhotoSize, cacheSize = 64 << 20, 128 << 20
	for _, processLimit := range []int64{0, 2 << 30} {
		budget, err := PlanMemory(maxPhotoSize, cacheSize, 0, processLimit)
		require.NoError(t, err)
		require.Equal(t, MemoryBudget{TransferSize: 512 << 20, CacheSize: cacheSize}, budget)
	}
	for _, processLimit := range []int64{374 << 20, 512 << 20, 1 << 30} {
		budget, err := PlanMemory(maxPhotoSize, cacheSize, 0, processLimit)
		require.NoError(t, err)
		require.LessOrEqual(t, budget.GetHeapBound(), processLimit*3/4)
		controller := New(Config{MemoryLimit: budget.TransferSize})
		for pool := range poolCount {
			reservation := controller.NewReservation(pool)
			require.NoError(t, reservation.GrowTo(t.Context(), maxPhotoSize), "pool %d with a limit of %d bytes", pool, processLimit)
			reservation.Release()
		}
	}
	_, err := PlanMemory(maxPhotoSize, cacheSize, 0, 256<<20)
	require.ErrorContains(t, err, "need 374 MiB")
}
