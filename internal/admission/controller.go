// Package admission decides which requests a process runs, delays and refuses. Every request has a class, which
// bounds its concurrency and its queue delay, and photo buffers and connections count against one memory limit. See docs/overload.md.
package admission

import (
	"cmp"
	"context"
	"runtime"
	"time"
)

const (
	// DefaultTimeout applies to a client's request that brings no deadline.
	DefaultTimeout = 30 * time.Second
	// TargetDelay is the queue delay above which optional work is refused, and the median time in a slot at
	// which the number of slots settles.
	TargetDelay = 100 * time.Millisecond

	// Tens of thousands of waiting requests would take CPU time from the admitted ones. See journal/admission.md.
	maxQueueLength = 1 << 12
)

// initialCoreCount is read before package autotune lowers GOMAXPROCS to the current use.
var initialCoreCount = runtime.GOMAXPROCS(0)

// Config configures a Controller. The zero value suits a server.
type Config struct {
	// IsClient selects the limits of a process that serves no requests.
	IsClient bool
	// MemoryLimit is in bytes, and defaults to GetMemoryLimit(0).
	MemoryLimit int64
	// ExtraConnectionMemory is the number of bytes that connections may use beyond their part of MemoryLimit.
	ExtraConnectionMemory int64
	// RecordForeground, if set, gets the queueDelay of each request that is not of class Peer.
	RecordForeground func(queueDelay time.Duration)
	// GetQueueingDelay, if set, returns the time that a round trip to a typical peer spends in the queues of links and CPUs.
	GetQueueingDelay func() time.Duration
}

// Controller is the admission controller of one process. It is safe for concurrent use.
type Controller struct {
	queues           [Peer + 1]slotQueue
	memory           memoryLimit
	connections      ConnectionMemory
	downloads        downloadQueues
	handshakes       handshakeQueue
	isClient         bool
	recordForeground func(time.Duration)
}

// New returns an idle controller.
func New(config Config) *Controller {
	c := &Controller{isClient: config.IsClient, recordForeground: config.RecordForeground}
	c.handshakes.coreCount = initialCoreCount
	c.downloads.bySizeClass = map[int]*slotQueue{}
	c.memory.size = cmp.Or(config.MemoryLimit, GetMemoryLimit(0))
	c.connections.transfers, c.connections.guaranteedSize = &c.memory, c.memory.size/shareCount+config.ExtraConnectionMemory
	for class, policy := range listPolicies(config.IsClient, initialCoreCount) {
		c.queues[class].configure(policy)
	}
	c.queues[RoutedRead].followsSocketDelay = true
	c.queues[Reconstruction].getQueueingDelay = config.GetQueueingDelay
	return c
}

// IsClient returns Config.IsClient.
func (c *Controller) IsClient() bool { return c.isClient }

// Admit waits for a slot of class, or returns errcode.Overloaded or the error of ctx. The caller releases the slot.
func (c *Controller) Admit(ctx context.Context, class Class) (*Slot, error) {
	return c.AdmitAfter(ctx, class, 0)
}

// AdmitAfter is Admit for a request that has already waited for queueDelay. While the CPUs are saturated, requests
// wait in their sockets, where no queue of the process sees them.
func (c *Controller) AdmitAfter(ctx context.Context, class Class, queueDelay time.Duration) (*Slot, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if class != Peer && c.recordForeground != nil {
		c.recordForeground(queueDelay)
	}
	return c.queues[class].acquireSlot(ctx, queueDelay, 0)
}

// CheckSpareCapacity returns errcode.Overloaded if optional work of class, which has waited for queueDelay, would
// delay other work.
func (c *Controller) CheckSpareCapacity(class Class, queueDelay time.Duration) error {
	if queue := &c.queues[class]; queueDelay > TargetDelay || queue.isFull() {
		return queue.errOverloaded
	}
	return nil
}
