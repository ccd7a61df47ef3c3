package reconstruct

import (
	"context"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
)

// maxStripeSlotDuration keeps a stripe whose sources hang from blocking the stripes of other records.
const maxStripeSlotDuration = time.Second

// GetMemoryPool returns the pool that the reconstruction of a record is charged to.
func GetMemoryPool(recordSize int) admission.Pool {
	if recordSize > stripeSize {
		return admission.StripedReconstructionPool
	}
	return admission.ReconstructionPool
}

// decodeStripes decodes the requested part of a record of more than stripeSize bytes. All such records of a process take turns, one stripe
// at a time. Admission counts requests, so their ranges would otherwise queue on every link ahead of all other reads.
func (r *Reconstructor) decodeStripes(ctx context.Context, request Request, shouldVerify bool) (sourcedBytes, error) {
	record, location := sourcedBytes{contents: buffer.Get(request.GetSize())}, request.selectLocation()
	// A tree cannot replace a slow source, so one that has lost would also delay every later stripe.
	mayUseTree := !shouldVerify
	for output := record.contents.Bytes; len(output) > 0; output = output[location.RecordSize:] {
		releaseSlot, err := r.acquireStripeSlot(ctx)
		if err != nil {
			return record, err
		}
		location.RecordSize = uint32(min(len(output), stripeSize))
		stripe, hasTreeLost, err := r.decodeStripe(ctx, request, location, shouldVerify, mayUseTree)
		releaseSlot()
		if err != nil {
			return record, err
		}
		mayUseTree = mayUseTree && !hasTreeLost
		// The witnesses of one stripe suffice.
		record.witnesses = stripe.witnesses
		copy(output, stripe.contents.Bytes)
		stripe.release()
		location.Offset += int64(location.RecordSize)
	}
	return record, nil
}

func (r *Reconstructor) acquireStripeSlot(ctx context.Context) (release func(), err error) {
	if err := r.stripeSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	releaseOnce := sync.OnceFunc(func() { r.stripeSlot.Release(1) })
	timer := time.AfterFunc(maxStripeSlotDuration, releaseOnce)
	return func() { timer.Stop(); releaseOnce() }, nil
}
