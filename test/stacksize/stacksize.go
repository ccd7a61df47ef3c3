// Package stacksize measures how far a call grows the stack of its goroutine, which a connection then keeps while it is idle.
package stacksize

import (
	"runtime"
	"runtime/debug"
	"sync"
)

// MeasureCall returns the mean stack size in bytes of goroutines that have made call. No other test may run meanwhile.
func MeasureCall(call func()) int {
	const goroutineCount = 32
	// A collection would shrink the stacks.
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var before, after runtime.MemStats
	var running sync.WaitGroup
	defer running.Wait()
	called, measured := make(chan struct{}), make(chan struct{})
	defer close(measured)
	runtime.ReadMemStats(&before)
	for range goroutineCount {
		running.Go(func() {
			call()
			called <- struct{}{}
			<-measured
		})
		<-called
	}
	runtime.ReadMemStats(&after)
	return (int(after.StackInuse) - int(before.StackInuse)) / goroutineCount
}
