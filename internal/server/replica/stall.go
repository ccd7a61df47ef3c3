package replica

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// storeTimeoutMargin lets the transfer to a stalled secondary time out before the whole upload does.
const storeTimeoutMargin = time.Second

// storeWithTimeout ends a call whose disk is slow, so the caller moves on and the transport frees its reservation.
// It runs store in a goroutine, because a sync cannot be canceled. That goroutine owns the body of call.
// The timeout restarts while the photo is sent to the secondaries.
func (s *Store) storeWithTimeout(call *transport.Call, store func(content []byte, recordProgress func()) (photoid.ID, error)) (photoid.ID, error) {
	body, content := call.Body, call.GetBodyBytes()
	call.Body = nil
	var id photoid.ID
	result := make(chan error, 1)
	timeout := getTransferTimeout(int64(len(content))) + storeTimeoutMargin
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	go func() {
		parallel.GrowStack()
		defer body.Release()
		var err error
		id, err = store(content, func() { timer.Reset(timeout) })
		result <- err
	}()
	select {
	case err := <-result:
		return id, err
	case <-timer.C:
		failure := errcode.Convert(errcode.Unavailable.Errorf("server %s has not stored the photo within %v", s.node.ID, timeout))
		failure.MayHaveWritten = true
		return photoid.ID{}, failure
	}
}

// appendSlot is the slot of admission.Append that one append holds.
type appendSlot struct {
	// release may be called more than once.
	release func()
	timeout time.Duration
}

func (s *Store) admitAppend(ctx context.Context, content []byte) (appendSlot, error) {
	slot, err := s.node.Admission.Admit(ctx, admission.Append)
	if err != nil {
		return appendSlot{}, err
	}
	return appendSlot{slot.Release, getTransferTimeout(int64(len(content)))}, nil
}

// startWatchdog releases the slot at its timeout, so that a hung log does not stop the uploads of the others.
// The append then counts as stalled in r until stop is called.
func (a appendSlot) startWatchdog(r *replica) (stop func()) {
	timer := time.AfterFunc(a.timeout, func() {
		r.stalledAppendCount.Add(1)
		a.release()
	})
	return func() {
		if !timer.Stop() {
			r.stalledAppendCount.Add(-1)
		}
	}
}
