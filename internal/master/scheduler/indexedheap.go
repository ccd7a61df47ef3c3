package scheduler

import "slices"

// heapElement is an element of an indexedHeap.
type heapElement[T any] interface {
	isBefore(other T) bool
	// setHeapIndex receives -1 when the element leaves the heap.
	setHeapIndex(index int)
}

// indexedHeap implements heap.Interface, and tells each element its index for heap.Fix and heap.Remove.
type indexedHeap[T heapElement[T]] []T

func (h indexedHeap[T]) Len() int { return len(h) }

func (h indexedHeap[T]) Less(i, j int) bool { return h[i].isBefore(h[j]) }

func (h indexedHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].setHeapIndex(i)
	h[j].setHeapIndex(j)
}

func (h *indexedHeap[T]) Push(element any) {
	element.(T).setHeapIndex(len(*h))
	*h = append(*h, element.(T))
}

func (h *indexedHeap[T]) Pop() any {
	last := len(*h) - 1
	popped := (*h)[last]
	popped.setHeapIndex(-1)
	*h = slices.Delete(*h, last, last+1)
	return popped
}
