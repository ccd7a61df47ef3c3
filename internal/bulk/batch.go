// Package bulk uploads, downloads and deletes many photos in bounded memory, and resumes after an interruption.
package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// MaxConcurrency is the limit of Config.Concurrency.
const MaxConcurrency = 1024

// Store has the methods of client.Client that the commands call. Each call must apply its own timeout.
type Store interface {
	Put(ctx context.Context, content []byte, contentType string) (client.ID, error)
	Get(ctx context.Context, id client.ID) (*client.Photo, error)
	GetMetadata(ctx context.Context, id client.ID) (client.Metadata, error)
	DeleteBatch(ctx context.Context, ids []client.ID) []error
}

// Output receives the results of a command. It must be safe for concurrent use.
type Output interface {
	// PrintResult prints either value as JSON, or text.
	PrintResult(value any, text string) error
	// PrintItemError reports err. item is "" for a notice that concerns no single item.
	PrintItemError(item string, err error)
	// StartProgress returns nil if no progress is shown.
	StartProgress(label string) Progress
}

// Progress shows how many items have ended.
type Progress interface {
	SetProgress(doneCount, totalCount int64)
	RemoveBar()
}

// Config is common to all commands.
type Config struct {
	Store       Store
	Output      Output
	Concurrency int
	// Timeout bounds the retries of a request to Store, and each attempt of a download.
	Timeout time.Duration
}

// Batch processes items in parallel. It reports each failure and continues, unless the remaining
// items would fail too.
type Batch struct {
	// StopContext ends when no further item may start.
	StopContext context.Context
	stop        context.CancelCauseFunc
	name        string
	output      Output
	progress    Progress
	workers     errgroup.Group
	// retryWindow is the time after a request's first failure for which retryRequest repeats it.
	retryWindow time.Duration
	// hasExhaustedRetries is set once a request has failed throughout retryWindow.
	hasExhaustedRetries atomic.Bool
	outages             *outageTracker
	// ProbeCluster, if set, is called when outages would stop the batch. If it succeeds, the batch continues.
	ProbeCluster func(context.Context) error

	// TotalCount is an estimate for the progress bar.
	TotalCount   atomic.Int64
	startedCount atomic.Int64
	doneCount    atomic.Int64
	failureCount atomic.Int64
}

// StartBatch returns a batch without items. name is that of the command.
func StartBatch(ctx context.Context, config Config, name string) *Batch {
	b := &Batch{name: name, output: config.Output, progress: config.Output.StartProgress(name), retryWindow: config.Timeout, outages: newOutageTracker()}
	b.StopContext, b.stop = context.WithCancelCause(ctx)
	b.workers.SetLimit(config.Concurrency)
	return b
}

// RunItem blocks until a worker is free, then calls process unless the batch has stopped. A started item
// is never canceled, because an abandoned upload may be stored without its ID being recorded.
func (b *Batch) RunItem(item string, process func(context.Context) error) {
	b.runWork(1, func(ctx context.Context) { b.recordResult(item, process(ctx)) })
}

// runWork is RunItem for work that records the results of its itemCount items itself.
func (b *Batch) runWork(itemCount int, work func(context.Context)) {
	b.startedCount.Add(int64(itemCount))
	b.workers.Go(func() error {
		if b.StopContext.Err() == nil {
			work(context.WithoutCancel(b.StopContext))
		}
		return nil
	})
}

func (b *Batch) recordResult(item string, err error) {
	doneCount := b.doneCount.Add(1)
	if b.progress != nil {
		b.progress.SetProgress(doneCount, max(doneCount, b.TotalCount.Load()))
	}
	if err == nil {
		b.outages.recordSuccess()
		return
	}
	b.failureCount.Add(1)
	b.output.PrintItemError(item, err)
	if _, isSourceError := errors.AsType[*sourceError](err); isSourceError {
		return
	}
	if errors.Is(err, errcode.Unauthorized) || isOutage(err) && b.outages.recordOutage(err, b.retryWindow) && b.confirmOutage() {
		b.stop(err)
	}
}

// confirmOutage reports whether the failures in a row are those of the cluster, and not of their items alone.
func (b *Batch) confirmOutage() bool {
	if b.ProbeCluster == nil || b.ProbeCluster(b.StopContext) != nil {
		return true
	}
	b.outages.recordSuccess()
	return false
}

// StopOnError stops the batch unless err is nil, and returns err.
func (b *Batch) StopOnError(err error) error {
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

// WaitForItems returns once the started items have ended. It fails unless every item succeeded.
func (b *Batch) WaitForItems() error {
	err := errors.Join(b.workers.Wait(), context.Cause(b.StopContext))
	b.stop(nil)
	if b.progress != nil {
		b.progress.RemoveBar()
	}
	doneCount, failureCount := b.doneCount.Load(), b.failureCount.Load()
	if err != nil {
		return fmt.Errorf("%s stopped early, with %d done and %d failed: %w", b.name, doneCount-failureCount, failureCount, err)
	}
	if failureCount > 0 {
		return fmt.Errorf("%s: %d of %d failed", b.name, failureCount, doneCount)
	}
	return nil
}
