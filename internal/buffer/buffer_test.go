package buffer

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestSizeClassesFitAndAreStable(t *testing.T) {
	capacities := map[int]int{}
	for size := 0; size < 1<<30; size += 1 + size/1000 {
		class, capacity := getSizeClass(size)
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, max(1<<minCapacityBits, size+size/4))
		releasedClass, _ := getSizeClass(capacity)
		require.Equal(t, class, releasedClass)
		if previous, found := capacities[class]; found {
			require.Equal(t, previous, capacity)
		}
		capacities[class] = capacity
	}
}

func TestReleasedLargeBufferIsNotLiveHeap(t *testing.T) {
	large := Get(maxRetainedCapacity + 1)
	storage := weak.Make(&large.Bytes[0])
	large.Release()
	runtime.GC()
	require.Nil(t, storage.Value())
	require.Len(t, Get(maxRetainedCapacity+1).Bytes, maxRetainedCapacity+1)
}

func TestReslicedBufferIsReusedWhole(t *testing.T) {
	first := Get(5000)
	first.Bytes = first.Bytes[4000:]
	first.Release()
	require.Len(t, Get(5100).Bytes, 5100)
}

func TestGetBorrowsAtMostTwiceTheSize(t *testing.T) {
	const capacity = 256 << 10
	// The race detector makes a pool drop buffers at random.
	isEverBorrowed := func(capacity, size int) bool {
		for range 100 {
			Get(capacity).Release()
			if cap(Get(size).Bytes) == capacity {
				return true
			}
		}
		return false
	}
	require.True(t, isEverBorrowed(capacity, capacity/2+1))
	require.False(t, isEverBorrowed(capacity, capacity/2))
	require.False(t, isEverBorrowed(minBorrowSize*5/4, minBorrowSize))
}
