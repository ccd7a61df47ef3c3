package scheduler

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	// maxRequestedInventoryCount bounds the memory of a new leader, which needs the inventory of every server.
	maxRequestedInventoryCount = 32
	// inventoryTimeout frees the slot of a server that is slow or has stopped.
	inventoryTimeout = 250 * time.Millisecond
)

// inventoryLimiter bounds the inventories that the leader has requested and not applied. It is safe for concurrent use.
type inventoryLimiter struct {
	slots       *semaphore.Weighted
	waiterCount atomic.Int64
	// releases maps the ID of a server to the idempotent function that frees its slot.
	releases sync.Map
}

func newInventoryLimiter() *inventoryLimiter {
	return &inventoryLimiter{slots: semaphore.NewWeighted(maxRequestedInventoryCount)}
}

// acquireSlot returns when the leader may request the inventory of server.
func (l *inventoryLimiter) acquireSlot(ctx context.Context, server clustermap.ServerID) error {
	l.waiterCount.Add(1)
	defer l.waiterCount.Add(-1)
	if l.slots.Acquire(ctx, 1) != nil {
		return errcode.Overloaded.Errorf("the leader is still collecting the inventories of other servers")
	}
	release := sync.OnceFunc(func() { l.slots.Release(1) })
	l.releases.Store(server, release)
	time.AfterFunc(inventoryTimeout, release)
	return nil
}

// releaseSlot frees the slot of server, if it has one.
func (l *inventoryLimiter) releaseSlot(server clustermap.ServerID) {
	if release, found := l.releases.LoadAndDelete(server); found {
		release.(func())()
	}
}

// hasWaiters reports whether the leader is withholding a reply, without which a server sends no heartbeat.
func (l *inventoryLimiter) hasWaiters() bool { return l.waiterCount.Load() > 0 }
