package bulk

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

func TestDamagedPhotosCauseNoSkipOfTheIntactOnes(t *testing.T) {
	const photoCount, damagedCount = 500, 200
	for _, volumeCount := range []int{1, 3} {
		for _, absenceErr := range []error{errcode.NotFound, shard.ErrIncompleteIndex} {
			synctest.Test(t, func(t *testing.T) {
				config := Config{Output: &fakeOutput{}, Concurrency: testConcurrency, Timeout: testTimeout}
				err := printMissingIDs(t, config, buildIDInput(volumeCount, photoCount), func(_ context.Context, id client.ID) (client.Metadata, error) {
					switch fields, _ := photoid.Parse(id.String()); {
					case fields.Cookie >= uint64(volumeCount*photoCount):
						return client.Metadata{}, absenceErr
					case fields.Cookie%photoCount < damagedCount:
						time.Sleep(2 * time.Second)
						return client.Metadata{}, errcode.Unavailable.Errorf("fewer than 10 shards are usable")
					}
					return client.Metadata{}, nil
				})
				assert.EqualError(t, err, fmt.Sprintf("get: %d of %d failed", volumeCount*damagedCount, volumeCount*photoCount))
			})
		}
	}
}

func TestProbeThatFailedInAnEarlierOutageCausesNoSkip(t *testing.T) {
	const photoCount, damagedCount = 500, 200
	synctest.Test(t, func(t *testing.T) {
		outageEndTime := time.Now().Add(testTimeout + 20*time.Second)
		config := Config{Output: &fakeOutput{}, Concurrency: testConcurrency, Timeout: testTimeout}
		err := printMissingIDs(t, config, buildIDInput(1, photoCount), func(_ context.Context, id client.ID) (client.Metadata, error) {
			switch fields, _ := photoid.Parse(id.String()); {
			case time.Now().Before(outageEndTime) || fields.Cookie < damagedCount:
				time.Sleep(2 * time.Second)
				return client.Metadata{}, errcode.Unavailable
			case fields.Cookie >= photoCount:
				return client.Metadata{}, errcode.NotFound
			}
			return client.Metadata{}, nil
		})
		assert.EqualError(t, err, fmt.Sprintf("get: %d of %d failed", damagedCount, photoCount))
	})
}
