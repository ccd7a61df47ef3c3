package vfs

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// ErrHostTimeout means that a call of the state directory of the host, or of a path in its fstab, has not returned.
var ErrHostTimeout = errors.New("the state directory or a mount of the host does not respond")

// hostCalls bounds one kind of call of the host, so that a start ends.
type hostCalls struct {
	timeout time.Duration
	// hungCount is the number of calls that have timed out and still run.
	hungCount atomic.Int64
}

// A write is part of an operation of a data directory, and must end well before that counts as hung. A frozen file system blocks only writes.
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
