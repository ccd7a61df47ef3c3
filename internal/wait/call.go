package wait

import (
	"context"
	"time"
)

// CallBlocking returns the result of call, or the error of ctx if call still runs gracePeriod after ctx has ended. It is
// for disk I/O, which the kernel cannot cancel. call may outlive CallBlocking, so it must share no memory that changes.
func CallBlocking[Value any](ctx context.Context, gracePeriod time.Duration, call func() (Value, error)) (Value, error) {
	var value, zero Value
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		value, err = call()
	}()
	select {
	case <-done:
		return value, err
	case <-ctx.Done():
	}
	select {
	case <-done:
		return value, err
	case <-time.After(gracePeriod):
		return zero, ctx.Err()
	}
}
