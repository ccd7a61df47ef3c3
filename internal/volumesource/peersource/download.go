package peersource

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/flowcontrol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// idleTimeout ends a call to the peer site that receives nothing. It covers a few retransmissions, or a wait behind the peer's clients.
const idleTimeout = 5 * time.Second

// RangeFunc requests the bytes of a Download from offset to its end.
type RangeFunc func(ctx context.Context, offset int, body transport.Body) (*buffer.Buffer, error)

// Download keeps the bytes of one transfer from the peer site across its calls, which may go to different servers.
// The caller must verify the result. One goroutine at a time may use it.
type Download struct {
	Size     int
	received []byte
}

// Run returns all bytes, which the caller must release. It fails with the first call that receives none, and can then
// be repeated. onBytes is called as they arrive.
func (d *Download) Run(ctx context.Context, requestRange RangeFunc, onBytes func(count int)) (*buffer.Buffer, error) {
	for {
		offset := len(d.received)
		var suffix *buffer.Buffer
		transfer := &peertable.Transfer{StartTime: time.Now(), Cancel: func() {}}
		err := callUntilIdle(ctx, onBytes, func(ctx context.Context, body transport.Body) (err error) {
			body.ReplyTransfer = transfer
			suffix, err = requestRange(ctx, offset, body)
			return err
		})
		switch {
		case transfer.GetSize() != d.Size-offset && (err == nil || transfer.GetSize() != 0):
			suffix.Release()
			return nil, errcode.Corrupt.Errorf("the reply has %d bytes, expected %d", transfer.GetSize(), d.Size-offset)
		case err == nil:
			return d.takeBytes(suffix), nil
		}
		if d.received = append(d.received, transfer.GetReceivedBody()...); len(d.received) == offset || ctx.Err() != nil {
			return nil, err
		}
	}
}

func (d *Download) takeBytes(suffix *buffer.Buffer) *buffer.Buffer {
	if len(d.received) == 0 {
		return suffix
	}
	defer suffix.Release()
	whole := buffer.Get(d.Size)
	copy(whole.Bytes[copy(whole.Bytes, d.received):], suffix.Bytes)
	d.received = nil
	return whole
}

// callUntilIdle cancels call once its reply has not advanced for idleTimeout.
func callUntilIdle(parent context.Context, onBytes func(count int), call func(context.Context, transport.Body) error) error {
	ctx, recordProgress, cancel := flowcontrol.WithIdleTimeout(parent, idleTimeout)
	defer cancel()
	err := call(ctx, transport.Body{OnReplyBytes: func(count int) {
		recordProgress()
		onBytes(count)
	}})
	if cause := context.Cause(ctx); err != nil && parent.Err() == nil && errors.Is(cause, context.DeadlineExceeded) {
		return fmt.Errorf("%w: %w", errcode.Unavailable, cause)
	}
	return err
}
