package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// errExhausted ends a stream that has no photo left to delete.
var errExhausted = errors.New("every photo of the stream is deleted")

// Stream is a background load. It is open loop if Rate is positive, and closed loop otherwise.
type Stream struct {
	workload.Stream
	Interval history.Interval
	// SendRequest performs the operations that no Store has. It receives a random photo and its size.
	SendRequest func(ctx context.Context, photo Reference, size int) error
}

// streamRun is the shared state of one RunStream call.
type streamRun struct {
	Stream
	driver      *Driver
	entries     []*entry
	nextIndex   atomic.Int64
	isExhausted atomic.Bool

	// mutex guards the fields below, and the allocation of entries.
	mutex       sync.Mutex
	job         history.Job
	timelyCount int
	// suspectReads holds the answers that may break a promise under any load.
	suspectReads history.ReadList
}

// RunStream runs stream and waits for its last operation. The history holds one Job.
func (d *Driver) RunStream(ctx context.Context, stream Stream) (recorded *history.History, err error) {
	run := &streamRun{Stream: stream, driver: d, entries: d.Catalog.listEntries()}
	run.job = history.Job{Name: stream.Operation, Interval: history.Interval{Start: stream.Interval.Start, End: stream.Interval.Start + 1}}
	wait.Sleep(ctx, stream.Interval.Start.Sub(history.Now()))
	var operations errgroup.Group
	operations.SetLimit(workload.MaxConcurrency)
	if stream.Rate > 0 {
		err = runAtRate(ctx, stream.Interval, stream.Rate, func(scheduled history.Time) {
			if !operations.TryGo(func() error { run.executeOperation(ctx, scheduled); return nil }) {
				run.recordResult(scheduled, errTooManyInFlight)
			}
		})
	}
	for range stream.Concurrency {
		operations.Go(func() error {
			for now := history.Now(); now < stream.Interval.End && ctx.Err() == nil && !run.isExhausted.Load(); now = history.Now() {
				run.executeOperation(ctx, now)
			}
			return nil
		})
	}
	err = errors.Join(err, operations.Wait())
	run.job.Rate = float64(run.timelyCount) / run.job.Duration().Seconds()
	return &history.History{FaultLog: history.FaultLog{Jobs: []history.Job{run.job}}, Photos: d.Catalog.ListPhotos(), AuditReads: run.suspectReads}, err
}

func (r *streamRun) executeOperation(ctx context.Context, scheduled history.Time) {
	err := r.sendOperation(ctx, scheduled)
	if errors.Is(err, errExhausted) {
		r.isExhausted.Store(true)
		return
	}
	r.recordResult(scheduled, err)
	if err != nil && r.Concurrency > 0 {
		wait.Sleep(ctx, retryInterval) // A refusal must not turn a closed loop into a busy loop.
	}
}

func (r *streamRun) sendOperation(ctx context.Context, scheduled history.Time) error {
	index := int(r.nextIndex.Add(1) - 1)
	next := operation{scheduled: scheduled, readerIndex: index, entry: r.entries[rand.IntN(len(r.entries))]}
	switch r.Operation {
	case workload.StreamRead:
		read, _, err := r.driver.readPhoto(ctx, next)
		if read.Outcome == history.Mismatch || read.Outcome == history.NotFound {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.suspectReads = append(r.suspectReads, read)
		}
		return err
	case workload.StreamUpload:
		r.mutex.Lock()
		next.entry = r.driver.Catalog.allocateEntry()
		r.mutex.Unlock()
		return r.driver.uploadPhoto(ctx, index, next.entry, scheduled)
	case workload.StreamDelete:
		if index >= len(r.entries) {
			return errExhausted
		}
		next.entry = r.entries[index]
		return r.driver.deletePhoto(ctx, next)
	}
	ctx, cancel := context.WithTimeout(ctx, r.Interval.End.Sub(history.Now()))
	defer cancel()
	return r.SendRequest(ctx, next.entry.getReference(), next.entry.content.getSize())
}

// recordResult counts a success toward the rate if it ends within the interval and, for a read, within the time limit.
func (r *streamRun) recordResult(scheduled history.Time, err error) {
	now := history.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.job.OperationCount++
	r.job.End = max(r.job.End, min(now, r.Interval.End))
	if err != nil {
		r.job.FailedCount++
	} else if now < r.Interval.End && (r.Operation != workload.StreamRead || now.Sub(scheduled) <= history.DefaultMaxReadDuration) {
		r.timelyCount++
	}
}

// DeletePhotos deletes the owned photos with an index below photoCount.
func (d *Driver) DeletePhotos(ctx context.Context, photoCount int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(d.BatchConcurrency)
	for _, e := range d.Catalog.listOwnedEntries() {
		if int(e.Photo.Index) < photoCount && !e.isDeleteInvoked.Load() {
			next := operation{scheduled: history.Now(), entry: e}
			group.Go(func() error { return retryOperation(ctx, func() error { return d.deletePhoto(ctx, next) }) })
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("delete %d photos: %w", photoCount, err)
	}
	return nil
}
