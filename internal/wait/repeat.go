package wait

import (
	"context"
	"time"
)

// lingerTimeout is the time for which the other copies of a repeated call may continue. Their cancellation closes their
// connections, and a dial over a lossy link takes longer than a call.
const lingerTimeout = time.Second

// RepeatedCall is an idempotent call to a peer that has no substitute. After lost packets, TCP stalls one connection for
// exponentially longer times, while a copy on another connection may finish at once.
type RepeatedCall[Value any] struct {
	// Call runs one copy.
	Call func(ctx context.Context) (Value, error)
	// Check decides whether another copy starts, first after FirstDelay. Run's goroutine calls it.
	Check      func() (shouldRepeat bool, nextDelay time.Duration)
	FirstDelay time.Duration
}

// Run returns the result of the first copy, or that of a later one that succeeds sooner, or the error of ctx.
func (c RepeatedCall[Value]) Run(ctx context.Context) (value Value, err error) {
	type result struct {
		value Value
		err   error
	}
	copyCtx, cancelCopies := detachContext(ctx)
	results, done, hasRepeated := make(chan result), make(chan struct{}), false
	defer func() {
		if close(done); hasRepeated {
			time.AfterFunc(lingerTimeout, cancelCopies)
		} else {
			cancelCopies()
		}
	}()
	runCopy := func(isRepeat bool) {
		value, err := c.Call(copyCtx)
		if err == nil || !isRepeat {
			select {
			case results <- result{value, err}:
			case <-done:
			}
		}
	}
	go runCopy(false)
	timer := time.NewTimer(c.FirstDelay)
	defer timer.Stop()
	for {
		select {
		case first := <-results:
			return first.value, first.err
		case <-ctx.Done():
			return value, ctx.Err()
		case <-timer.C:
			shouldRepeat, nextDelay := c.Check()
			if timer.Reset(nextDelay); shouldRepeat {
				hasRepeated = true
				go runCopy(true)
			}
		}
	}
}

// detachContext returns a context with the values and the deadline of ctx, which the cancellation of ctx does not end.
func detachContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithDeadline(context.WithoutCancel(ctx), deadline)
	}
	return context.WithCancel(context.WithoutCancel(ctx))
}
