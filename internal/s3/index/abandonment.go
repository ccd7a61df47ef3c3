package index

import (
	"context"
	"errors"
)

var errRequestAbandoned = errors.New("the client has disconnected before the commit")

type abandonmentKey struct{}

// WithAbandonmentCheck returns a context whose writes are rolled back if isAbandoned, which may be nil, returns true just before
// their commit. A proxy may have repeated the request on another gateway, so a late commit could revert the client's next write.
func WithAbandonmentCheck(ctx context.Context, isAbandoned func() bool) context.Context {
	return context.WithValue(ctx, abandonmentKey{}, isAbandoned)
}

func checkAbandonment(ctx context.Context) error {
	if isAbandoned, _ := ctx.Value(abandonmentKey{}).(func() bool); isAbandoned != nil && isAbandoned() {
		return errRequestAbandoned
	}
	return nil
}
