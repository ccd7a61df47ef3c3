// Package parallel calls a function for each element of a short list, such as the members of a volume, in
// one goroutine each. A list without a small bound needs an errgroup.Group with a limit instead.
package parallel

import (
	"iter"
	"sync"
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
