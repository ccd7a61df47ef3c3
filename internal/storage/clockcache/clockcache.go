// Package clockcache bounds resources that their owners hold and can recreate, with the CLOCK algorithm. The owner
// keeps the pointer to its resource, so a hit needs no lookup, no lock and usually no write.
package clockcache

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// Cache is safe for concurrent use.
type Cache struct {
	maxWeight int64

	mutex  sync.Mutex
	weight int64
	// entries has the next candidate for eviction at its front.
	entries list.List
}

// Entry stands for one resource. Its zero value is in no cache.
type Entry struct {
	isReferenced atomic.Bool

	// The fields below are guarded by the mutex of the cache.
	element *list.Element
	weight  int64
	evict   func()
}

// New returns a cache whose entries weigh at most maxWeight in total, or which has a single entry.
func New(maxWeight int64) *Cache { return &Cache{maxWeight: maxWeight} }

// MarkUsed postpones the eviction of e.
func (e *Entry) MarkUsed() {
	if !e.isReferenced.Load() {
		e.isReferenced.Store(true)
	}
}

// Add evicts other entries until entry fits. evict runs under the mutex of c, so it must neither block nor call c.
func (c *Cache) Add(entry *Entry, weight int64, evict func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeEntry(entry)
	// Concurrent uses could mark the entries as fast as they are cleared, so one round is the limit.
	for skippableCount := c.entries.Len(); c.weight+weight > c.maxWeight && c.entries.Len() > 0; skippableCount-- {
		candidate := c.entries.Front().Value.(*Entry)
		if candidate.isReferenced.Swap(false) && skippableCount > 0 {
			c.entries.MoveToBack(candidate.element)
			continue
		}
		c.removeEntry(candidate)
		candidate.evict()
	}
	entry.element, entry.weight, entry.evict = c.entries.PushBack(entry), weight, evict
	c.weight += weight
}

// Remove forgets entry without its eviction. It does nothing if entry is not in c.
func (c *Cache) Remove(entry *Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeEntry(entry)
}

func (c *Cache) removeEntry(entry *Entry) {
	if entry.element != nil {
		c.entries.Remove(entry.element)
		c.weight, entry.element = c.weight-entry.weight, nil
	}
}

// GetWeight returns the total weight of the entries.
func (c *Cache) GetWeight() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.weight
}
