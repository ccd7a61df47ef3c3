package reconstruct

import (
	"context"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
)

const (
	// A server decodes stripes of congestedStripeSize while its peers' typical delay exceeds maxUncongestedDelay.
	congestedStripeSize = stripeSize / 8
	// A shorter delay may be distance, which smaller stripes would multiply.
	maxUncongestedDelay = admission.TargetDelay
	// It also does while it decodes more than maxUncongestedRecordCount records, because the delay rises only after their first stripes.
	maxUncongestedRecordCount = 2
	// maxStripeSlotDuration keeps a stripe whose sources hang from blocking the stripes of other records.
	maxStripeSlotDuration = time.Second
)

// GetMemoryPool returns the pool that the reconstruction of a record is charged to.
func GetMemoryPool(recordSize int) admission.Pool {
	if recordSize > stripeSize {
		return admission.StripedReconstructionPool
	}
	return admission.ReconstructionPool
}

// decodeStripes decodes a record of more than stripeSize bytes. All such records of a process take turns, one stripe
// at a time. Admission counts requests, so their ranges would otherwise queue on every link ahead of all other reads.
func (r *Reconstructor) decodeStripes(ctx context.Context, request Request, shouldVerify bool) (sourcedBytes, error) {
	defer r.stripedRecordCount.Add(-1)
	r.stripedRecordCount.Add(1)
	record, location := sourcedBytes{contents: buffer.Get(int(request.Location.RecordSize))}, request.Location
	// A tree cannot replace a slow source, so one that has lost would also delay every later stripe.
	mayUseTree := !shouldVerify
	for output := record.contents.Bytes; len(output) > 0; output = output[location.RecordSize:] {
		releaseSlot, err := r.acquireStripeSlot(ctx)
		if err != nil {
			return record, err
		}
		location.RecordSize = uint32(min(len(output), r.chooseStripeSize()))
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

// chooseStripeSize ignores the delay in a client, where it may be distance and not queueing.
func (r *Reconstructor) chooseStripeSize() int {
	if r.config.ServerID != 0 && (r.stripedRecordCount.Load() > maxUncongestedRecordCount || r.config.Planner.Peers.EstimateCompletion("", 0) > maxUncongestedDelay) {
		return congestedStripeSize
	}
	return stripeSize
}
