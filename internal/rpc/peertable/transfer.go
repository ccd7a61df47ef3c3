package peertable

import (
	"sync/atomic"
	"time"
)

// Transfer is the progress of the body of one reply. The transport writes it, and any goroutine may read it.
type Transfer struct {
	// StartTime is when the caller began the request.
	StartTime time.Time
	// Deadline, if nonzero, is when the caller needs the reply. It limits only the wait for the congestion window.
	Deadline time.Time

	size, receivedBytes atomic.Int64
	// progressAge is the age of the transfer at its last byte.
	progressAge atomic.Int64
	// headerAge is its age at the start of the body.
	headerAge atomic.Int64
}

// RecordStart is called when the size of the body is known.
func (t *Transfer) RecordStart(size int64) {
	t.headerAge.Store(int64(time.Since(t.StartTime)))
	t.size.Store(size)
}

// RecordBytes counts a part of the body.
func (t *Transfer) RecordBytes(count int) {
	t.receivedBytes.Add(int64(count))
	t.progressAge.Store(int64(time.Since(t.StartTime)))
}

// GetSize returns the size of the body, or zero while it is unknown.
func (t *Transfer) GetSize() int { return int(t.size.Load()) }

// GetProgress returns the time since the last byte or the start, and the time that the rest of the body takes at
// the rate so far. The latter is zero before the first byte.
func (t *Transfer) GetProgress(now time.Time) (idleTime, remainingTime time.Duration) {
	age := now.Sub(t.StartTime)
	if receivedBytes := t.receivedBytes.Load(); receivedBytes > 0 {
		remainingTime = time.Duration(float64(age) * float64(t.size.Load()-receivedBytes) / float64(receivedBytes))
	}
	return age - time.Duration(t.progressAge.Load()), remainingTime
}
