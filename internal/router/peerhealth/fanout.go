package peerhealth

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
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
	return FanOutLazily(ctx, prober, slices.Values(peers), call)
}

// FanOutLazily is FanOut for peers that are costly to list. It takes each one when its batch starts.
func FanOutLazily[T any](
	ctx context.Context, prober *Prober, peers iter.Seq[transport.Peer], call func(context.Context, transport.Peer) (T, error),
) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		getNextPeer, stopPeers := iter.Pull(peers)
		defer stopPeers()
		f := &fanOut[T]{
			prober: prober, call: call, getNextPeer: getNextPeer, batchSize: 1, batchTimer: time.NewTimer(batchInterval),
			pending: map[transport.Peer]struct{}{}, results: make(chan callResult[T]), stopped: make(chan struct{}),
		}
		defer f.stop()
		f.yieldResults(ctx, yield)
	}
}

type callResult[T any] struct {
	peer  transport.Peer
	value T
	err   error
}

type fanOut[T any] struct {
	prober      *Prober
	call        func(context.Context, transport.Peer) (T, error)
	getNextPeer func() (transport.Peer, bool)
	results     chan callResult[T]
	stopped     chan struct{}

	batchSize    int
	batchTimer   *time.Timer
	pending      map[transport.Peer]struct{}
	pendingCount int
	isHedging    bool
}

func (f *fanOut[T]) yieldResults(ctx context.Context, yield func(T, error) bool) {
	for f.startBatch(ctx); f.pendingCount > 0; {
		select {
		case finished := <-f.results:
			delete(f.pending, finished.peer)
			if !yield(finished.value, finished.err) || ctx.Err() != nil {
				return
			}
			if f.pendingCount--; f.pendingCount == 0 {
				f.startBatch(ctx)
			}
		case <-f.batchTimer.C:
			f.isHedging = f.isHedging || f.prober.hedgingFanOuts.TryAcquire(1)
			if f.isHedging || f.prober.areAllSuspect(f.pending) {
				f.startBatch(ctx)
			} else {
				f.batchTimer.Reset(PollInterval)
			}
		}
	}
}

func (f *fanOut[T]) startBatch(ctx context.Context) {
	for range f.batchSize {
		peer, found := f.getNextPeer()
		if !found || ctx.Err() != nil {
			return
		}
		f.pendingCount++
		f.pending[peer] = struct{}{}
		go f.callPeer(ctx, peer)
	}
	f.batchSize *= batchGrowthFactor
	f.batchTimer.Reset(batchInterval)
}

func (f *fanOut[T]) callPeer(ctx context.Context, peer transport.Peer) {
	probeTimer := time.AfterFunc(batchInterval/2, func() { f.prober.StartProbe(peer.Address) })
	value, err := f.call(ctx, peer)
	probeTimer.Stop()
	select {
	case f.results <- callResult[T]{peer, value, err}:
	case <-f.stopped:
	}
}

func (f *fanOut[T]) stop() {
	close(f.stopped)
	if f.isHedging {
		f.prober.hedgingFanOuts.Release(1)
	}
}
