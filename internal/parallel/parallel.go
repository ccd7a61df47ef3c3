// Package parallel calls a function for each element of a list, in one goroutine each. Map and Stream are for
// a short list, such as the members of a volume.
package parallel

import (
	"context"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Map returns the results of call in the order of items, once every call has returned.
func Map[Item, Value any](items []Item, call func(Item) Value) []Value {
	values := make([]Value, len(items))
	var calls sync.WaitGroup
	for index, item := range items {
		calls.Go(func() { values[index] = call(item) })
	}
	calls.Wait()
	return values
}

// Result is what one call has returned for Item.
type Result[Item, Value any] struct {
	Item  Item
	Value Value
	Err   error
}

// Stream yields the results of call as they arrive. Leaving the loop neither cancels the other calls nor waits for them.
func Stream[Item, Value any](items []Item, call func(Item) (Value, error)) iter.Seq[Result[Item, Value]] {
	return func(yield func(Result[Item, Value]) bool) {
		results := make(chan Result[Item, Value], len(items))
		for _, item := range items {
			go func() {
				value, err := call(item)
				results <- Result[Item, Value]{item, value, err}
			}()
		}
		for range items {
			if !yield(<-results) {
				return
			}
		}
	}
}

// RunAll makes every call, at most limit at once, and returns the first error.
func RunAll[Item any](items []Item, limit int, call func(Item) error) error {
	var calls errgroup.Group
	calls.SetLimit(limit)
	for _, item := range items {
		calls.Go(func() error { return call(item) })
	}
	return calls.Wait()
}

// RunUntilError is RunAll in which the first error cancels the running calls and skips the others.
func RunUntilError[Item any](ctx context.Context, items []Item, limit int, call func(context.Context, Item) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(limit)
	for _, item := range items {
		calls.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			return call(ctx, item)
		})
	}
	return calls.Wait()
}
