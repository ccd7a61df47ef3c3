package photoservice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func TestCacheReleasesRecordsThatAreNoLongerRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := newRecordCache(1<<20, prometheus.NewCounter(prometheus.CounterOpts{Name: "hits"}))
		defer cache.stopExpiry()
		popular := cacheKey{id: photoid.ID{Key: 1}}
		for _, id := range []cacheKey{popular, {id: photoid.ID{Key: 2}}} {
			_, err := cache.loadRecord(t.Context(), id, nil, func(<-chan struct{}) (loadedRecord, error) { return loadedRecord{contents: buffer.Get(100)}, nil })
			require.NoError(t, err)
		}
		for range 4 {
			time.Sleep(recordExpiry / 2)
			require.NotNil(t, cache.findRecord(popular))
		}
		require.Equal(t, 1, cache.entries.EstimatedSize())
		time.Sleep(2 * recordExpiry)
		require.Zero(t, cache.entries.EstimatedSize())
	})
}
