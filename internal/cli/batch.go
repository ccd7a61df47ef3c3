package cli

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// batch processes items in parallel. It reports each failure and continues, unless the remaining
// items would fail too.
type batch struct {
	// stopContext ends when no further item may start.
	stopContext context.Context
	stop        context.CancelCauseFunc
	name        string
	output      *printer
	progress    *progressBar
	workers     errgroup.Group
	// retryWindow is the time after a request's first failure for which retryRequest repeats it.
	retryWindow time.Duration
	// hasExhaustedRetries is set once a request has failed throughout retryWindow.
	hasExhaustedRetries atomic.Bool
	outages             *outageTracker
	// probeCluster, if set, is called when outages would stop the batch. If it succeeds, the batch continues.
	probeCluster func(context.Context) error

	// totalCount is an estimate for the progress bar.
	totalCount   atomic.Int64
	startedCount atomic.Int64
	doneCount    atomic.Int64
	failureCount atomic.Int64
}

func startBatch(ctx context.Context, output *printer, name string, concurrency int, retryWindow time.Duration) *batch {
	b := &batch{name: name, output: output, progress: output.startProgress(name), retryWindow: retryWindow, outages: newOutageTracker()}
	b.stopContext, b.stop = context.WithCancelCause(ctx)
	b.workers.SetLimit(concurrency)
	return b
}

// runItem blocks until a worker is free, then calls process unless the batch has stopped. A started item
// is never canceled, because an abandoned upload may be stored without its ID being recorded.
func (b *batch) runItem(item string, process func(context.Context) error) {
	b.runWork(1, func(ctx context.Context) { b.recordResult(item, process(ctx)) })
}

// runWork is runItem for work that records the results of its itemCount items itself.
func (b *batch) runWork(itemCount int, work func(context.Context)) {
	b.startedCount.Add(int64(itemCount))
	b.workers.Go(func() error {
		if b.stopContext.Err() == nil {
			work(context.WithoutCancel(b.stopContext))
		}
		return nil
	})
}

func (b *batch) recordResult(item string, err error) {
	doneCount := b.doneCount.Add(1)
	b.progress.setProgress(doneCount, max(doneCount, b.totalCount.Load()))
	if err == nil {
		b.outages.recordSuccess()
		return
	}
	b.failureCount.Add(1)
	b.output.printItemError(item, err)
	if _, isSourceError := errors.AsType[*sourceError](err); isSourceError {
		return
	}
	if errors.Is(err, errcode.Unauthorized) || isOutage(err) && b.outages.recordOutage(err, b.retryWindow) && b.confirmOutage() {
		b.stop(err)
	}
}

// confirmOutage reports whether the failures in a row are those of the cluster, and not of their items alone.
func (b *batch) confirmOutage() bool {
	if b.probeCluster == nil || b.probeCluster(b.stopContext) != nil {
		return true
	}
	b.outages.recordSuccess()
	return false
}

// stopOnError stops the batch unless err is nil, and returns err.
func (b *batch) stopOnError(err error) error {
	if err != nil {
		b.stop(err)
	}
	return err
}

func isOutage(err error) bool {
	switch errcode.Classify(err) {
	case errcode.Unavailable, errcode.Unreachable, errcode.Overloaded, errcode.OutOfSpace:
		return true
	default:
		return false
	}
}

// waitForItems returns once the started items have ended. It fails unless every item succeeded.
func (b *batch) waitForItems() error {
	err := errors.Join(b.workers.Wait(), context.Cause(b.stopContext))
	b.stop(nil)
	b.progress.removeBar()
	doneCount, failureCount := b.doneCount.Load(), b.failureCount.Load()
	if err != nil {
		return fmt.Errorf("%s stopped early, with %d done and %d failed: %w", b.name, doneCount-failureCount, failureCount, err)
	}
	if failureCount > 0 {
		return fmt.Errorf("%s: %d of %d failed", b.name, failureCount, doneCount)
	}
	return nil
}
