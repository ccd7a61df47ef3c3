package photoservice

import (
	"context"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// minSketchSize is the least number of photos whose frequency the cache tracks. The library's default is
// the number of entries, which in a small cache forgets a popular photo before its next read.
const minSketchSize = 1024

// recordExpiry returns the memory of records that are no longer read, as after a repair. Until then they take twice
// their size from the page cache, because the garbage collector's headroom grows with the heap.
const recordExpiry = 30 * time.Second

var (
	errLoadPanicked = errcode.Unavailable.Errorf("the shared reconstruction has panicked")
	errNoCopy       = errcode.Unavailable.Errorf("the server has no copy of the record")
)

// cacheKey names a verified record, or an unverified range of one.
type cacheKey struct {
	id        photoid.ID
	byteRange planner.ByteRange
}

// recordCache keeps and shares the records that a coordinator gets from other servers. They may be
// deleted by now, so a read that uses one needs its own barrier.
type recordCache struct {
	// entries is nil if the cache's size is zero. Each entry holds one reference.
	entries *otter.Cache[cacheKey, *buffer.Shared]
	size    int64
	hits    prometheus.Counter

	mutex sync.Mutex
	loads map[cacheKey]*sharedLoad
}

func newRecordCache(size int64, hits prometheus.Counter) *recordCache {
	cache := &recordCache{size: size, hits: hits, loads: map[cacheKey]*sharedLoad{}}
	if size > 0 {
		cache.entries = otter.Must(&otter.Options[cacheKey, *buffer.Shared]{
			InitialCapacity:  minSketchSize,
			ExpiryCalculator: otter.ExpiryAccessing[cacheKey, *buffer.Shared](recordExpiry),
			MaximumWeight:    uint64(size),
			Weigher:          func(_ cacheKey, record *buffer.Shared) uint32 { return uint32(record.GetCapacity()) },
			OnAtomicDeletion: func(event otter.DeletionEvent[cacheKey, *buffer.Shared]) { event.Value.Release() },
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

// findRecord returns a view of the cached record of key, or nil.
func (c *recordCache) findRecord(key cacheKey) *buffer.Buffer {
	if c.entries == nil {
		return nil
	}
	record, found := c.entries.GetIfPresent(key)
	if !found {
		return nil
	}
	c.hits.Inc()
	return record.AcquireView()
}

// loadedRecord is the result of one load.
type loadedRecord struct {
	contents *buffer.Buffer
	// isBarrier means that the load was a read barrier for the read that started it.
	isBarrier bool
}

// sharedLoad is a load in progress. Its result is set before done is closed.
type sharedLoad struct {
	done chan struct{}
	// views has an element for each caller that has joined.
	views []*buffer.Buffer
	err   error
	// readCount is the number of those callers that are reads. highDemand is closed once it reaches highDemandReadCount.
	readCount  int
	highDemand chan struct{}
}

// loadFunc gets a record. Its argument is sharedLoad.highDemand.
type loadFunc func(highDemand <-chan struct{}) (loadedRecord, error)

// loadRecord calls load once for all concurrent callers, and caches its result. The first caller runs load on its own
// goroutine, whether or not ctx ends. The others call onJoin, and never get isBarrier: the load began before they arrived.
// onJoin is nil unless the caller is a read. If load is nil, a record that is neither cached nor loading is errNoCopy.
func (c *recordCache) loadRecord(ctx context.Context, key cacheKey, onJoin func(), load loadFunc) (loadedRecord, error) {
	c.mutex.Lock()
	running := c.loads[key]
	if running == nil {
		// A load that finished after the caller's own check has filled the cache.
		if view := c.findRecord(key); view != nil {
			c.mutex.Unlock()
			return loadedRecord{contents: view}, nil
		}
		if load == nil {
			c.mutex.Unlock()
			return loadedRecord{}, errNoCopy
		}
		running = &sharedLoad{done: make(chan struct{}), highDemand: make(chan struct{}), err: errLoadPanicked}
		c.loads[key] = running
		c.mutex.Unlock()
		return c.runLoad(key, running, load)
	}
	index := len(running.views)
	running.views = append(running.views, nil)
	if onJoin != nil {
		if running.readCount++; running.readCount == highDemandReadCount {
			close(running.highDemand)
		}
	}
	c.mutex.Unlock()
	if onJoin != nil {
		onJoin()
	}
	select {
	case <-running.done:
		return loadedRecord{contents: running.views[index]}, running.err
	case <-ctx.Done():
		// The view that is never released leaves the record to the garbage collector.
		return loadedRecord{}, ctx.Err()
	}
}

func (c *recordCache) runLoad(key cacheKey, running *sharedLoad, load loadFunc) (loaded loadedRecord, err error) {
	var record *buffer.Shared
	defer func() {
		c.mutex.Lock()
		delete(c.loads, key)
		c.mutex.Unlock()
		if record != nil {
			for index := range running.views {
				running.views[index] = record.AcquireView()
			}
			record.Release()
		}
		close(running.done)
	}()
	loaded, err = load(running.highDemand)
	if running.err = err; err != nil {
		return loadedRecord{}, err
	}
	record = buffer.Share(loaded.contents)
	if c.entries != nil {
		c.entries.Set(key, buffer.Share(record.AcquireView()))
	}
	return loadedRecord{record.AcquireView(), loaded.isBarrier}, nil
}

// removeRecord leaves the ranges of id to expire.
func (c *recordCache) removeRecord(id photoid.ID) {
	if c.entries != nil {
		c.entries.Invalidate(cacheKey{id: id})
	}
}
