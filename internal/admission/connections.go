package admission

import "sync/atomic"

// ConnectionMemory counts what the connections of clients hold besides photos: stacks, TLS state, headers, pending calls and
// encoded replies. They have one share of their own, and borrow all that no Reservation holds. So no reservation waits for
// them; the server evicts connections instead. See journal/connection-memory.md. It is safe for concurrent use.
type ConnectionMemory struct {
	guaranteedSize int64
	transfers      *memoryLimit
	usedSize       atomic.Int64
}

// GetConnectionMemory returns the counter that all listeners of the process share.
func (c *Controller) GetConnectionMemory() *ConnectionMemory { return &c.connections }

// GetLimit returns the current limit in bytes. Buffers are up to a quarter larger than their reservations.
func (m *ConnectionMemory) GetLimit() int64 {
	return m.guaranteedSize + max(m.transfers.size-m.transfers.totalUsed.Load()*5/4, 0)
}

// GetUsedSize returns the charged bytes.
func (m *ConnectionMemory) GetUsedSize() int64 { return m.usedSize.Load() }

// AddSize charges size bytes, or returns them if size is negative. The caller must evict connections if the result exceeds GetLimit.
func (m *ConnectionMemory) AddSize(size int64) (usedSize int64) { return m.usedSize.Add(size) }
