package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/autotune"
	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

var errTooManyInFlight = fmt.Errorf("not sent: %d operations are in flight", workload.MaxConcurrency)

// Plan is the traffic of one driver. It is open loop if Rate is positive, and closed loop otherwise.
type Plan struct {
	workload.Traffic
	Seed uint64
	// Start is the time of the first operation, or zero for now.
	Start history.Time
	// MaxTotalBytes, unless zero, and MaxDeletedFraction apply to the photos that the driver owns.
	MaxTotalBytes      int64
	MaxDeletedFraction float64
	// ReadableCount, unless zero, limits the reads to that many of the oldest photos.
	ReadableCount int
}

// GetInterval returns the interval in which operations are scheduled. Start must be set.
func (p *Plan) GetInterval() history.Interval {
	return history.Interval{Start: p.Start, End: p.Start.Add(p.Duration.Duration())}
}

// NewReadPlan returns a closed loop of reads.
func NewReadPlan(popularity workload.Popularity, duration time.Duration, concurrency int) Plan {
	return Plan{Traffic: workload.Traffic{Duration: workload.Seconds(duration.Seconds()), Concurrency: concurrency, ReadWeight: 1, Popularity: popularity}}
}

// trafficRun is the shared state of one RunTraffic call.
type trafficRun struct {
	driver  *Driver
	planner *planner
	samples errorSamples
	workers []*worker
	group   sync.WaitGroup
}

// worker executes one operation at a time, and records without synchronization.
type worker struct {
	*trafficRun
	reads                                              history.ReadList
	startedCount, failedUploadCount, failedDeleteCount int
	servedBytes                                        int64
	startDelay                                         time.Duration
}

// RunTraffic runs plan and waits for its last operation. If ctx ends, no further operation starts,
// those in flight complete, and the history covers the shortened interval.
func (d *Driver) RunTraffic(ctx context.Context, plan Plan) (*history.History, error) {
	if len(d.Catalog.listEntries()) == 0 {
		return nil, errors.New("the dataset is empty: run the load phase first")
	}
	run := &trafficRun{driver: d, planner: newPlanner(&plan, d.Catalog)}
	plan.Start = cmp.Or(plan.Start, history.Now())
	interval := plan.GetInterval()
	initialCPUTime := autotune.GetProcessCPUTime()
	var err error
	if plan.Rate > 0 {
		err = run.runOpenLoop(ctx, interval, plan.Rate)
	} else {
		run.runClosedLoop(ctx, interval, plan.Concurrency)
	}
	if !wait.Sleep(ctx, interval.End.Sub(history.Now())) {
		interval.End = max(interval.Start, min(interval.End, history.Now()))
	}
	run.group.Wait()
	return run.buildHistory(interval, autotune.GetProcessCPUTime()-initialCPUTime), err
}

func (r *trafficRun) addWorker() *worker {
	w := &worker{trafficRun: r}
	r.workers = append(r.workers, w)
	return w
}

func (r *trafficRun) runClosedLoop(ctx context.Context, interval history.Interval, concurrency int) {
	wait.Sleep(ctx, interval.Start.Sub(history.Now()))
	operationContext := context.WithoutCancel(ctx)
	for range concurrency {
		w := r.addWorker()
		r.group.Go(func() {
			for now := history.Now(); now < interval.End && ctx.Err() == nil; now = history.Now() {
				w.executeOperation(operationContext, r.planner.drawOperation(now))
			}
		})
	}
}

// runOpenLoop never waits for the store: it adds a worker if none is idle. Workers are reused because
// a new goroutine would grow its stack again on every read.
func (r *trafficRun) runOpenLoop(ctx context.Context, interval history.Interval, rate float64) error {
	operations := make(chan operation)
	defer close(operations)
	operationContext := context.WithoutCancel(ctx)
	dispatcher := r.addWorker()
	return runAtRate(ctx, interval, rate, func(scheduled history.Time) {
		next := r.planner.drawOperation(scheduled)
		select {
		case operations <- next:
			return
		default:
		}
		if len(r.workers) > workload.MaxConcurrency {
			dispatcher.rejectOperation(next)
			return
		}
		w := r.addWorker()
		r.group.Go(func() {
			w.executeOperation(operationContext, next)
			for next := range operations {
				w.executeOperation(operationContext, next)
			}
		})
	})
}

func (r *trafficRun) buildHistory(interval history.Interval, cpuTime time.Duration) *history.History {
	counters := history.Counters{history.DriverCPUSeconds: cpuTime.Seconds()}
	h := &history.History{Traffic: interval, Photos: r.driver.Catalog.ListPhotos(), Counters: counters, ErrorSamples: r.samples.texts, VolumeErrors: r.samples.volumeErrors}
	for _, w := range r.workers {
		h.Reads = append(h.Reads, w.reads...)
		counters[history.StartedOperations] += float64(w.startedCount)
		counters[history.StartDelaySeconds] += w.startDelay.Seconds()
		counters[history.FailedUploads] += float64(w.failedUploadCount)
		counters[history.FailedDeletes] += float64(w.failedDeleteCount)
		counters[history.ServedBytes] += float64(w.servedBytes)
	}
	return h
}

func (w *worker) executeOperation(ctx context.Context, next operation) {
	w.startedCount++
	w.startDelay += history.Now().Sub(next.scheduled)
	if next.kind == readOperation {
		w.executeRead(ctx, next)
		return
	}
	var err error
	if next.kind == uploadOperation {
		err = w.driver.uploadPhoto(ctx, next.readerIndex, next.entry, next.scheduled)
	} else {
		err = w.driver.deletePhoto(ctx, next)
	}
	if err != nil {
		w.recordFailure(next.kind, err)
		return
	}
	// A stale answer is likeliest right after the acknowledgement, and through another reader.
	w.executeRead(ctx, operation{scheduled: waitForNextMicrosecond(), readerIndex: next.readerIndex + 1, entry: next.entry})
	if next.kind == uploadOperation {
		w.planner.addDeleteCandidate(next.entry)
	}
}

// waitForNextMicrosecond returns a time that the history orders strictly after all earlier ones.
func waitForNextMicrosecond() history.Time {
	for start := history.Now(); ; {
		if now := history.Now(); now > start {
			return now
		}
	}
}

func (w *worker) executeRead(ctx context.Context, next operation) {
	read, servedBytes, err := w.driver.readPhoto(ctx, next)
	w.reads = append(w.reads, read)
	w.servedBytes += int64(servedBytes)
	if err != nil {
		w.recordFailure(readOperation, err)
		w.samples.addVolumeError(history.NewVolumeSecond(next.entry.Photo.Volume, read.Start), err)
	}
}

func (w *worker) rejectOperation(next operation) {
	if next.kind == readOperation {
		w.reads = append(w.reads, history.Read{Start: next.scheduled, PhotoIndex: next.entry.Photo.Index, Outcome: history.Failed})
	}
	w.recordFailure(next.kind, errTooManyInFlight)
}

func (w *worker) recordFailure(kind operationKind, err error) {
	switch kind {
	case readOperation:
		w.samples.addError("read", err)
	case uploadOperation:
		w.failedUploadCount++
		w.samples.addError("upload", err)
	case deleteOperation:
		w.failedDeleteCount++
		w.samples.addError("delete", err)
	}
}
