package cli

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
)

func TestDeleteGroupsFollowTheRate(t *testing.T) {
	for _, rate := range []int{1, 150, defaultDeleteRate, maxDeleteRate} {
		synctest.Test(t, func(t *testing.T) {
			const durationSeconds = 3
			batch := startBatch(t.Context(), &printer{stderr: io.Discard}, "delete", 1, 0)
			startTime, idCount := time.Now(), 0
			batch.readGroups(idInput{ids: make([]client.ID, durationSeconds*rate)}, rate, func(group deleteGroup) {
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
		batch := startBatch(t.Context(), &printer{stderr: io.Discard}, "delete", 1, 0)
		startTime := time.Now()
		batch.readGroups(idInput{ids: make([]client.ID, 100)}, 1, func(deleteGroup) { batch.stop(nil) })
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
