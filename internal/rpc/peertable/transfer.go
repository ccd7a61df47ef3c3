package peertable

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// Transfer is the progress of the body of one reply. The transport writes it, and any goroutine may read it.
type Transfer struct {
	// StartTime is when the caller began the request.
	StartTime time.Time
	// Caller, if not nil, ends when the user stops waiting for the operation, or with ErrFinished.
	Caller context.Context

	// These fields belong to the goroutine of the call, from AcquireSlot to ReleaseSlot. While it waits, the mutex of peer guards slot.
	peer  *Peer
	class planner.Class
	slot  planner.Slot
	// admitted receives the end of that wait, and false if the call was shed.
	admitted chan bool

	size, receivedBytes atomic.Int64
	// progressAge is the age of the transfer at its last byte.
	progressAge atomic.Int64
	// queueTime is its age at the end of a wait for a slot, and math.MaxInt64 during it.
	queueTime atomic.Int64
	// headerAge is its age at the start of the body.
	headerAge atomic.Int64
}

// RecordStart is called when the size of the body is known.
func (t *Transfer) RecordStart(size int64) {
	t.headerAge.Store(int64(time.Since(t.StartTime)))
	t.size.Store(size)
	t.recordReply()
}

// RecordBytes counts a part of the body.
func (t *Transfer) RecordBytes(count int) {
	t.receivedBytes.Add(int64(count))
	t.progressAge.Store(int64(time.Since(t.StartTime)))
}

// GetSize returns the size of the body, or zero while it is unknown.
func (t *Transfer) GetSize() int { return int(t.size.Load()) }

// GetProgress leaves IsLinkLimited to Table.CheckLinkLimit.
func (t *Transfer) GetProgress(now time.Time) (progress planner.Progress) {
	age := now.Sub(t.StartTime)
	if receivedBytes := t.receivedBytes.Load(); receivedBytes > 0 {
		progress.RemainingTime = time.Duration(float64(age) * float64(t.size.Load()-receivedBytes) / float64(receivedBytes))
	}
	progress.IdleTime, progress.QueueTime = age-time.Duration(t.progressAge.Load()), min(age, time.Duration(t.queueTime.Load()))
	return progress
}
