package bulk

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// buildIDInput has idsPerVolume adjacent IDs of each volume from 1 to volumeCount.
func buildIDInput(volumeCount, idsPerVolume int) IDInput {
	var text strings.Builder
	for index := range volumeCount * idsPerVolume {
		fmt.Fprintln(&text, photoid.ID{Volume: clustermap.VolumeID(1 + index/idsPerVolume), Cookie: uint64(index)})
	}
	return IDInput{Lines: strings.NewReader(text.String())}
}

// runIDCommands calls check with the results of a read and of a delete of buildIDInput. Only liveVolume answers.
func runIDCommands(t *testing.T, volumeCount, idsPerVolume, liveVolume int, check func(err error, requestCount int)) {
	for _, name := range []string{"get", "delete"} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			sendRequest := func(id client.ID) error {
				if requestCount.Add(1); strings.HasPrefix(id.String(), photoid.ID{Volume: clustermap.VolumeID(liveVolume)}.String()[:7]) {
					return nil
				}
				time.Sleep(time.Second)
				return errcode.Unavailable
			}
			b := StartBatch(t.Context(), Config{Output: &fakeOutput{}, Concurrency: testConcurrency, Timeout: testTimeout}, name)
			input := buildIDInput(volumeCount, idsPerVolume)
			if name == "get" {
				err := printMissingIDs(t, Config{Output: &fakeOutput{}, Concurrency: testConcurrency, Timeout: testTimeout}, input, func(_ context.Context, id client.ID) (client.Metadata, error) {
					return client.Metadata{}, sendRequest(id)
				})
				check(err, int(requestCount.Load()))
				return
			}
			b.readGroups(input, 1, func(group deleteGroup) {
				b.runWork(1, func(context.Context) {
					b.deletePhotos(group, func(ids []client.ID) []error { return []error{sendRequest(ids[0])} })
				})
			})
			check(b.WaitForItems(), int(requestCount.Load()))
		})
	}
}

func TestUnreadableVolumesStopNoItemOfAnother(t *testing.T) {
	runIDCommands(t, 3, 1000, 3, func(err error, requestCount int) {
		assert.ErrorContains(t, err, "2000 of 3000 failed")
		assert.Less(t, requestCount, 1000+4*maxConsecutiveOutageCount)
	})
}

func TestOutageOfManyVolumesStopsTheCommand(t *testing.T) {
	runIDCommands(t, 200, 2, 0, func(err error, _ int) { assert.ErrorContains(t, err, "stopped early") })
}

func TestOutageOfFewVolumesInMixedOrderSkipsTheirIDs(t *testing.T) {
	const volumeCount, idCount, timeout = 40, 6000, 2 * time.Second
	for _, concurrency := range []int{1, 8} {
		synctest.Test(t, func(t *testing.T) {
			var text strings.Builder
			for index := range idCount {
				fmt.Fprintln(&text, photoid.ID{Volume: clustermap.VolumeID(1 + index%volumeCount), Cookie: uint64(index)})
			}
			var requestCount atomic.Int64
			config := Config{Output: &fakeOutput{}, Concurrency: concurrency, Timeout: timeout}
			err := printMissingIDs(t, config, IDInput{Lines: strings.NewReader(text.String())}, func(context.Context, client.ID) (client.Metadata, error) {
				requestCount.Add(1)
				time.Sleep(timeout)
				return client.Metadata{}, errcode.Unavailable
			})
			assert.ErrorContains(t, err, "6000 of 6000 failed")
			assert.Less(t, int(requestCount.Load()), 4*maxConsecutiveOutageCount)
		})
	}
}

func TestSuccessEndsTheExtendedSkipOfAVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := newOutageTracker()
		var id client.ID
		for index := range maxConsecutiveOutageCount {
			var err error
			id, err = client.ParseID(photoid.ID{Volume: clustermap.VolumeID(1 + index%8)}.String())
			assert.NoError(t, err)
			tracker.recordOutage(attributeToVolume(id, time.Now(), errcode.Unavailable), time.Second)
		}
		time.Sleep(time.Second)
		assert.Error(t, tracker.checkVolume(id))
		tracker.recordSuccess()
		assert.NoError(t, tracker.checkVolume(id))
	})
}

func TestConcurrentFailuresBetweenSuccessesStopNoDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const volumeCount = 3000
		b := StartBatch(t.Context(), Config{Output: &fakeOutput{}, Concurrency: maxDeleteGroupCount, Timeout: testTimeout}, "delete")
		b.readGroups(buildIDInput(volumeCount, 1), DefaultDeleteRate, func(group deleteGroup) {
			b.runWork(len(group.ids), func(context.Context) {
				b.deletePhotos(group, func(ids []client.ID) []error {
					time.Sleep(time.Second)
					errs := make([]error, len(ids))
					for index, id := range ids {
						if getVolume(id)%3 == 1 {
							errs[index] = errcode.Unavailable
						}
					}
					return errs
				})
			})
		})
		assert.EqualError(t, b.WaitForItems(), "delete: 1000 of 3000 failed")
	})
}

func TestFailuresInARowStopAListingOnlyIfTheProbeFails(t *testing.T) {
	const failingCount = 3 * maxConsecutiveOutageCount
	for probeErr, expected := range map[error]string{nil: "list: 192 of 193 failed", errcode.Unavailable: "stopped early, with 0 done and 64 failed"} {
		b := StartBatch(t.Context(), Config{Output: &fakeOutput{}, Concurrency: 1}, "list")
		b.ProbeCluster = func(context.Context) error { return probeErr }
		for range failingCount {
			b.RunItem("unreadable volume", func(context.Context) error { return errcode.Unavailable })
		}
		b.RunItem("readable volume", func(context.Context) error { return nil })
		assert.ErrorContains(t, b.WaitForItems(), expected)
	}
}
