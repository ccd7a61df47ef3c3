// Package buffer pools byte slices by size class, so that the data paths neither allocate nor clear memory.
package buffer

import (
	"math/bits"
	"sync"
	"weak"
)

const (
	minCapacityBits = 12
	// Each power of two has 1<<stepBits size classes, which wastes at most a quarter of a buffer.
	stepBits = 2
	// A request above minBorrowSize takes a free buffer of the next maxBorrowCount classes, at most twice its
	// size, rather than fault in new pages. The allocator aligns all such buffers to pages, as direct I/O needs.
	minBorrowSize  = 32 << 10
	maxBorrowCount = 1<<stepBits - 1
	// A larger buffer than maxRetainedCapacity is pooled only until the next garbage collection. A pool keeps one
	// idle buffer per processor and size class, and the collector would double that as live heap.
	maxRetainedCapacity = 4 << 20
)

var pools [bits.UintSize << stepBits]sync.Pool

// Buffer is a pooled byte slice. One that is never released is collected as garbage.
type Buffer struct {
	// Bytes has arbitrary initial contents. It must not be used after Release.
	Bytes []byte

	storage []byte
	// parent is set instead of storage in a view of a Shared.
	parent *Shared
}

// Get returns a buffer of length size.
func Get(size int) *Buffer {
	class, capacity := getSizeClass(size)
	buffer := takePooled(class)
	for step := 1; buffer == nil && size > minBorrowSize && step <= maxBorrowCount; step++ {
		buffer = takePooled(class + step)
	}
	if buffer == nil {
		buffer = &Buffer{storage: make([]byte, capacity)}
	}
	buffer.Bytes = buffer.storage[:size]
	return buffer
}

// GetWithCapacity is Get from the size class of minCapacity, unless size is larger.
func GetWithCapacity(size, minCapacity int) *Buffer {
	buffer := Get(max(size, minCapacity))
	buffer.Bytes = buffer.Bytes[:size]
	return buffer
}

func takePooled(class int) *Buffer {
	switch pooled := pools[class].Get().(type) {
	case *Buffer:
		return pooled
	case *weak.Pointer[Buffer]:
		return pooled.Value()
	}
	return nil
}

// Release returns b to the pool. It must be called at most once. It does nothing if b is nil.
func (b *Buffer) Release() {
	if b != nil && b.parent != nil {
		b.parent.Release()
		b.Bytes, b.parent = nil, nil
	}
	if b == nil || b.storage == nil {
		return
	}
	b.Bytes = nil
	class, _ := getSizeClass(len(b.storage))
	if len(b.storage) > maxRetainedCapacity {
		pools[class].Put(new(weak.Make(b)))
	} else {
		pools[class].Put(b)
	}
}

func getSizeClass(size int) (class, capacity int) {
	lastIndex := max(size, 1<<minCapacityBits) - 1
	shift := bits.Len(uint(lastIndex)) - 1 - stepBits
	step := lastIndex >> shift
	return shift<<stepBits + step, (step + 1) << shift
}
