package peertable

import (
	"cmp"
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
	// Cancel, if not nil, ends the call and makes the transfer resumable: the bytes of GetReceivedBody then stay valid
	// after a failure, and SetLimit may be called.
	Cancel context.CancelFunc

	// These fields belong to the goroutine of the call, from AcquireSlot to ReleaseSlot. While it waits, the mutex of peer guards slot.
	peer  *Peer
	class planner.Class
	slot  planner.Slot
	// isReleased is guarded by the mutex of peer, because a multiplexed reply may start after the end of its call.
	isReleased bool
	// admitted receives the end of that wait, and false if the call was shed.
	admitted chan bool

	// body is set before receivedBytes rises.
	body                       []byte
	size, receivedBytes, limit atomic.Int64
	// progressAge is the age of the transfer at its last byte.
	progressAge atomic.Int64
	// queueTime is its age at the end of a wait for a slot, and math.MaxInt64 during it.
	queueTime atomic.Int64
	// headerAge is its age at the start of the body.
	headerAge atomic.Int64
}

// IsResumable reports whether t is not nil and has Cancel.
func (t *Transfer) IsResumable() bool { return t != nil && t.Cancel != nil }

// RecordStart is called with the destination of the body.
func (t *Transfer) RecordStart(body []byte) {
	t.body = body
	t.headerAge.Store(int64(time.Since(t.StartTime)))
	t.size.Store(int64(len(body)))
	t.recordReply()
}

// RecordBytes counts a part of the body.
func (t *Transfer) RecordBytes(count int) {
	t.progressAge.Store(int64(time.Since(t.StartTime)))
	if receivedBytes, limit := t.receivedBytes.Add(int64(count)), t.limit.Load(); limit > 0 && receivedBytes >= limit && receivedBytes < t.size.Load() {
		t.Cancel()
	}
}

// SetLimit cancels the call once it has received size bytes of a longer body. Zero is no limit.
func (t *Transfer) SetLimit(size int) { t.limit.Store(int64(size)) }

// GetReceivedBody returns the bytes that have arrived. The buffer of a complete body must not have been released.
func (t *Transfer) GetReceivedBody() []byte {
	if receivedBytes := t.receivedBytes.Load(); receivedBytes > 0 {
		return t.body[:receivedBytes]
	}
	return nil
}

// GetSize returns the size of the body, or zero while it is unknown.
func (t *Transfer) GetSize() int { return int(t.size.Load()) }

// GetProgress leaves IsLinkLimited to Table.CheckLinkLimit.
func (t *Transfer) GetProgress(now time.Time) (progress planner.Progress) {
	age := now.Sub(t.StartTime)
	if receivedBytes := t.receivedBytes.Load(); receivedBytes > 0 {
		remainingBytes := max(cmp.Or(t.limit.Load(), t.size.Load())-receivedBytes, 0)
		progress.RemainingTime = time.Duration(float64(age) * float64(remainingBytes) / float64(receivedBytes))
	}
	progress.IdleTime, progress.QueueTime = age-time.Duration(t.progressAge.Load()), min(age, time.Duration(t.queueTime.Load()))
	return progress
}
