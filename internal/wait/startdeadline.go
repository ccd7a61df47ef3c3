package wait

import (
	"context"
	"time"
)

// StartDeadlineKey is the context key of the time.Time that GetStartDeadline returns.
type StartDeadlineKey struct{}

// WithStartDeadline returns a context whose work every queue may drop after deadline, in this process and in those that it
// calls. Unlike the deadline of a context, it does not end work that has started.
func WithStartDeadline(ctx context.Context, deadline time.Time) context.Context {
	return context.WithValue(ctx, StartDeadlineKey{}, deadline)
}

// GetStartDeadline returns the argument of WithStartDeadline, or the zero time.
func GetStartDeadline(ctx context.Context) time.Time {
	deadline, _ := ctx.Value(StartDeadlineKey{}).(time.Time)
	return deadline
}
