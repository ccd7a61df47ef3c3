package bulk

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// runPutWithRetries uploads photos/ in simulated time.
func runPutWithRetries(t *testing.T, getError func(elapsed time.Duration) error) (outcome putOutcome, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		outcome = runCommand(func(uint64) error { return getError(time.Since(startTime)) }, func(config Config) error {
			config.Timeout = testTimeout
			return UploadFiles(t.Context(), config, []string{"photos"}, FileOptions{ManifestPath: testManifestPath})
		})
		duration = time.Since(startTime)
	})
	return outcome, duration
}

func TestPutRetriesThroughoutATemporaryFailure(t *testing.T) {
	createPhotos(t, 200)
	outcome, _ := runPutWithRetries(t, func(elapsed time.Duration) error {
		if time.Sleep(time.Millisecond); elapsed < testTimeout/2 {
			return errcode.Unavailable
		}
		return nil
	})
	require.NoError(t, outcome.err)
	assert.Len(t, outcome.lines, 200)
	assert.Less(t, outcome.uploadCount, 200+15*testConcurrency, "the retries back off")
	assert.Equal(t, putOutcome{lines: outcome.lines}, runPut(t.Context(), "photos", nil))
}

func TestPutSpendsOneRetryWindowOnAPermanentOutage(t *testing.T) {
	createPhotos(t, 200)
	outcome, duration := runPutWithRetries(t, func(time.Duration) error { return errcode.Unavailable })
	assert.ErrorContains(t, outcome.err, "stopped early")
	assert.Less(t, duration, 2*testTimeout)
}

func TestPutDoesNotRetryOneFileOrAFinalError(t *testing.T) {
	for code, photoCount := range map[errcode.Code]int{errcode.Unavailable: 1, errcode.OutOfSpace: 3, errcode.TooLarge: 3} {
		createPhotos(t, photoCount)
		outcome, _ := runPutWithRetries(t, func(time.Duration) error { return code })
		assert.Error(t, outcome.err)
		assert.Equal(t, photoCount, outcome.uploadCount, code)
	}
}

func TestDeleteRepeatsOnlyTheRetryableIDsOfAGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group deleteGroup
		for index := range 4 {
			id, err := client.ParseID(photoid.ID{Volume: 1, Cookie: uint64(index)}.String())
			require.NoError(t, err)
			group.items, group.ids = append(group.items, fmt.Sprint("line ", index)), append(group.ids, id)
		}
		var output fakeOutput
		batch := StartBatch(t.Context(), Config{Output: &output, Concurrency: 1, Timeout: testTimeout}, "delete")
		callCounts := map[client.ID]int{}
		batch.runWork(len(group.ids), func(context.Context) {
			batch.deletePhotos(group, func(ids []client.ID) (errs []error) {
				for _, id := range ids {
					var err error
					if callCounts[id]++; id == group.ids[1] {
						err = errcode.NotFound
					} else if id == group.ids[3] || id == group.ids[2] && callCounts[id] < 3 {
						err = errcode.Unavailable
					}
					errs = append(errs, err)
				}
				return errs
			})
		})
		assert.ErrorContains(t, batch.WaitForItems(), "2 of 4 failed")
		assert.Equal(t, fmt.Sprintf("Deleted %s\nDeleted %s\n", group.ids[0], group.ids[2]), output.stdout.String())
		assert.Regexp(t, `(?s)line 1: .*line 3: `, output.stderr.String())
		assert.Equal(t, []int{1, 1, 3}, []int{callCounts[group.ids[0]], callCounts[group.ids[1]], callCounts[group.ids[2]]})
	})
}
