package hedge

import (
	"context"
	"iter"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/transport"
)

const (
	// batchInterval is the longest time between two batches of a fan-out.
	batchInterval = 50 * time.Millisecond
	// batchGrowthFactor reaches 341 peers in 5 batches.
	batchGrowthFactor = 4
	// maxHedgingFanOutCount is the number of fan-outs of one prober that may grow while a responsive peer
	// is still working. Without it, overload would make every lookup reach every server.
	maxHedgingFanOutCount = 4
)

// FanOut calls peers in order, in batches of growing size, and yields the results as they arrive. A
// batch starts when the earlier ones have finished, are silent or are slow. The sequence ends when every
// peer has a result or ctx ends. Leaving the loop cancels the calls in flight.
func FanOut[T any](
	ctx context.Context, prober *Prober, peers []transport.Peer, call func(context.Context, transport.Peer) (T, error),
) iter.Seq2[T, error] {
	type result struct {
		peer  transport.Peer
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan result, len(peers))
		batchTimer := time.NewTimer(batchInterval)
		pending := map[transport.Peer]struct{}{}
		startedCount, finishedCount, batchSize, isHedging := 0, 0, 1, false
		defer func() {
			if isHedging {
				prober.hedgingFanOuts.Release(1)
			}
		}()
		startBatch := func() {
			for _, peer := range peers[startedCount:min(startedCount+batchSize, len(peers))] {
				startedCount++
				pending[peer] = struct{}{}
				go func() {
					probeTimer := time.AfterFunc(batchInterval/2, func() { prober.StartProbe(peer.Address) })
					value, err := call(ctx, peer)
					probeTimer.Stop()
					results <- result{peer, value, err}
				}()
			}
			if batchSize *= batchGrowthFactor; startedCount < len(peers) {
				batchTimer.Reset(batchInterval)
			}
		}
		for finishedCount < len(peers) && ctx.Err() == nil {
			if finishedCount == startedCount {
				startBatch()
			}
			select {
			case finished := <-results:
				delete(pending, finished.peer)
				if finishedCount++; !yield(finished.value, finished.err) {
					return
				}
			case <-batchTimer.C:
				isHedging = isHedging || prober.hedgingFanOuts.TryAcquire(1)
				if isHedging || prober.areAllSuspect(pending) {
					startBatch()
				} else {
					batchTimer.Reset(PollInterval)
				}
			}
		}
	}
}
