package transport

import (
	"context"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// callContext is the context of a handler. Most handlers never wait, so it starts its timer and registers
// with its parent only when Done is called.
type callContext struct {
	parent context.Context
	// deadline is zero if neither the caller nor parent has one.
	deadline time.Time
	// startDeadline is the value of wait.StartDeadlineKey.
	startDeadline time.Time

	mutex sync.Mutex
	// current is parent until the context is started or cancelled.
	current       context.Context
	cancelCurrent context.CancelFunc
}

var cancelledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func newCallContext(parent context.Context, timeout time.Duration) *callContext {
	c := &callContext{parent: parent, current: parent}
	c.deadline, _ = parent.Deadline()
	if deadline := time.Now().Add(timeout); timeout != 0 && (c.deadline.IsZero() || deadline.Before(c.deadline)) {
		c.deadline = deadline
	}
	return c
}

func (c *callContext) Deadline() (time.Time, bool) { return c.deadline, !c.deadline.IsZero() }

func (c *callContext) Done() <-chan struct{} { return c.getCurrent(true).Done() }

func (c *callContext) Err() error {
	return c.getCurrent(!c.deadline.IsZero() && time.Until(c.deadline) <= 0).Err()
}

func (c *callContext) Value(key any) any {
	if key == (wait.StartDeadlineKey{}) {
		return c.startDeadline
	}
	return c.getCurrent(false).Value(key)
}

func (c *callContext) getCurrent(mustStart bool) context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case !mustStart || c.current != c.parent:
	case c.deadline.IsZero():
		c.current, c.cancelCurrent = context.WithCancel(c.parent)
	default:
		c.current, c.cancelCurrent = context.WithDeadline(c.parent, c.deadline)
	}
	return c.current
}

func (c *callContext) cancel() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancelCurrent != nil {
		c.cancelCurrent()
	} else {
		c.current = cancelledContext
	}
}
