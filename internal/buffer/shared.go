package buffer

import "sync/atomic"

// Shared holds an immutable buffer for several users, and returns it to the pool after the last one.
// A reference that is never released leaves the buffer to the garbage collector.
type Shared struct {
	// referenceCount never rises again after it has reached zero.
	referenceCount atomic.Int64
	owned          *Buffer
	bytes          []byte
}

// Share takes ownership of owned. The caller holds the first reference.
func Share(owned *Buffer) *Shared {
	shared := &Shared{owned: owned, bytes: owned.Bytes}
	shared.referenceCount.Store(1)
	return shared
}

// GetCapacity returns the number of bytes that s occupies.
func (s *Shared) GetCapacity() int { return cap(s.bytes) }

// AcquireView returns a read-only buffer that holds a reference until its Release, or nil if the last
// reference has been released.
func (s *Shared) AcquireView() *Buffer {
	for count := s.referenceCount.Load(); count > 0; count = s.referenceCount.Load() {
		if s.referenceCount.CompareAndSwap(count, count+1) {
			return &Buffer{Bytes: s.bytes, parent: s}
		}
	}
	return nil
}

// Release drops one reference.
func (s *Shared) Release() {
	if s.referenceCount.Add(-1) == 0 {
		s.owned.Release()
	}
}
