package vfs

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// ErrHostTimeout means that a call of the state directory of the host has not returned.
var ErrHostTimeout = errors.New("the state directory of the host does not respond")

// hostCalls bounds one kind of call of the state directory. A start makes them while it opens a data directory,
// which would otherwise count as hung.
type hostCalls struct {
	timeout time.Duration
	// hungCount is the number of calls that have timed out and still run.
	hungCount atomic.Int64
}

// The sum of the timeouts is below that of an operation of a data directory. A frozen file system blocks only writes.
var (
	hostReads  = &hostCalls{timeout: 40 * time.Second}
	hostWrites = &hostCalls{timeout: 10 * time.Second}
)

// callHost returns ErrHostTimeout at once while an earlier one of calls hangs. call may outlive it.
func callHost[Value any](calls *hostCalls, call func() (Value, error)) (value Value, err error) {
	if calls.hungCount.Load() > 0 {
		return value, ErrHostTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), calls.timeout)
	defer cancel()
	done := make(chan struct{})
	// The grace period keeps a pause of the process from counting as a hang.
	value, err = wait.CallBlocking(ctx, time.Second, func() (Value, error) {
		defer close(done)
		return call()
	})
	if !errors.Is(err, context.DeadlineExceeded) {
		return value, err
	}
	calls.hungCount.Add(1)
	go func() {
		<-done
		calls.hungCount.Add(-1)
	}()
	return value, ErrHostTimeout
}
