package photoservice

import (
	"context"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// minSketchSize is the least number of photos whose frequency the cache tracks. The library's default is
// the number of entries, which in a small cache forgets a popular photo before its next read.
const minSketchSize = 1024

// recordExpiry returns the memory of records that are no longer read, as after a repair. Until then they take twice
// their size from the page cache, because the garbage collector's headroom grows with the heap.
const recordExpiry = 30 * time.Second

// recordCache keeps and shares the records that a coordinator gets from other servers. They may be
// deleted by now, so only a read that has checked its lease and then the journal may use it.
type recordCache struct {
	// entries is nil if the cache's size is zero. Each entry holds one reference.
	entries *otter.Cache[photoid.ID, *buffer.Shared]
	size    int64
	loads   singleflight.Group
	hits    prometheus.Counter
}

func newRecordCache(size int64, hits prometheus.Counter) *recordCache {
	cache := &recordCache{size: size, hits: hits}
	if size > 0 {
		cache.entries = otter.Must(&otter.Options[photoid.ID, *buffer.Shared]{
			InitialCapacity:  minSketchSize,
			ExpiryCalculator: otter.ExpiryAccessing[photoid.ID, *buffer.Shared](recordExpiry),
			MaximumWeight:    uint64(size),
			Weigher:          func(_ photoid.ID, record *buffer.Shared) uint32 { return uint32(record.GetCapacity()) },
			OnAtomicDeletion: func(event otter.DeletionEvent[photoid.ID, *buffer.Shared]) { event.Value.Release() },
		})
	}
	return cache
}

func (c *recordCache) stopExpiry() {
	if c.entries != nil {
		c.entries.StopAllGoroutines()
	}
}

// canRetain reports whether a popular record of recordSize bytes stays in the cache.
func (c *recordCache) canRetain(recordSize int64) bool { return recordSize <= c.size/2 }

// findRecord returns a view of the cached record id, or nil.
func (c *recordCache) findRecord(id photoid.ID) *buffer.Buffer {
	if c.entries == nil {
		return nil
	}
	record, found := c.entries.GetIfPresent(id)
	if !found {
		return nil
	}
	c.hits.Inc()
	return record.AcquireView()
}

// loadRecord calls load once for all concurrent callers, and caches its result. load outlives ctx.
func (c *recordCache) loadRecord(ctx context.Context, id photoid.ID, load func() (*buffer.Buffer, error)) (*buffer.Buffer, error) {
	results := c.loads.DoChan(id.String(), func() (any, error) {
		// A load that finished after the caller's own check has filled the cache.
		if view := c.findRecord(id); view != nil {
			return buffer.Share(view), nil
		}
		contents, err := load()
		if err != nil {
			return nil, err
		}
		record := buffer.Share(contents)
		if c.entries != nil {
			c.entries.Set(id, buffer.Share(record.AcquireView()))
		}
		return record, nil
	})
	select {
	case result := <-results:
		if result.Err != nil {
			return nil, result.Err
		}
		record := result.Val.(*buffer.Shared)
		// No caller knows that it is the last of several, so their record is left to the garbage collector.
		if !result.Shared {
			defer record.Release()
		}
		return record.AcquireView(), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *recordCache) removeRecord(id photoid.ID) {
	if c.entries != nil {
		c.entries.Invalidate(id)
	}
}
