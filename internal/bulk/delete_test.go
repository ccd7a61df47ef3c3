package bulk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
)

func TestDeleteGroupsFollowTheRate(t *testing.T) {
	for _, rate := range []int{1, 150, DefaultDeleteRate, MaxDeleteRate} {
		synctest.Test(t, func(t *testing.T) {
			const durationSeconds = 3
			batch := StartBatch(t.Context(), Config{Output: &fakeOutput{}, Concurrency: 1}, "delete")
			startTime, idCount := time.Now(), 0
			batch.readGroups(IDInput{IDs: make([]client.ID, durationSeconds*rate)}, rate, func(group deleteGroup) {
				idCount += len(group.ids)
				require.LessOrEqual(t, idCount, int(time.Since(startTime).Seconds()*float64(rate))+1, "rate %d", rate)
			})
			require.Equal(t, durationSeconds*rate, idCount)
			require.InEpsilon(t, durationSeconds, time.Since(startTime).Seconds(), 0.01, "rate %d", rate)
		})
	}
}

func TestInterruptedDeleteDoesNotWaitForTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batch := StartBatch(t.Context(), Config{Output: &fakeOutput{}, Concurrency: 1}, "delete")
		startTime := time.Now()
		batch.readGroups(IDInput{IDs: make([]client.ID, 100)}, 1, func(deleteGroup) { batch.stop(nil) })
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
