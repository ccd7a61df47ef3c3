package cli

import (
	"context"
	"fmt"
	"io"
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
func buildIDInput(volumeCount, idsPerVolume int) idInput {
	var text strings.Builder
	for index := range volumeCount * idsPerVolume {
		fmt.Fprintln(&text, photoid.ID{Volume: clustermap.VolumeID(1 + index/idsPerVolume), Cookie: uint64(index)})
	}
	return idInput{lines: strings.NewReader(text.String())}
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
			b := startBatch(t.Context(), &printer{stdout: io.Discard, stderr: io.Discard}, name, testConcurrency, defaultPhotoTimeout)
			input := buildIDInput(volumeCount, idsPerVolume)
			if name == "get" {
				err := b.printMissingIDs(input, func(_ context.Context, id client.ID) (client.Metadata, error) {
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
			check(b.waitForItems(), int(requestCount.Load()))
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
			b := startBatch(t.Context(), &printer{stdout: io.Discard, stderr: io.Discard}, "get", concurrency, timeout)
			err := b.printMissingIDs(idInput{lines: strings.NewReader(text.String())}, func(context.Context, client.ID) (client.Metadata, error) {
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
		b := startBatch(t.Context(), &printer{stdout: io.Discard, stderr: io.Discard}, "delete", maxDeleteGroupCount, defaultPhotoTimeout)
		b.readGroups(buildIDInput(volumeCount, 1), defaultDeleteRate, func(group deleteGroup) {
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
		assert.EqualError(t, b.waitForItems(), "delete: 1000 of 3000 failed")
	})
}

func TestFailuresInARowStopAListingOnlyIfTheProbeFails(t *testing.T) {
	const failingCount = 3 * maxConsecutiveOutageCount
	for probeErr, expected := range map[error]string{nil: "list: 192 of 193 failed", errcode.Unavailable: "stopped early, with 0 done and 64 failed"} {
		b := startBatch(t.Context(), &printer{stdout: io.Discard, stderr: io.Discard}, "list", 1, 0)
		b.probeCluster = func(context.Context) error { return probeErr }
		for range failingCount {
			b.runItem("unreadable volume", func(context.Context) error { return errcode.Unavailable })
		}
		b.runItem("readable volume", func(context.Context) error { return nil })
		assert.ErrorContains(t, b.waitForItems(), expected)
	}
}
