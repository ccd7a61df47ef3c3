package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench/fault"
	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/target"
	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	peakDuration = 3 * time.Second
	// preparationDuration is the time allowed for the first disk scan, and with Config.TrafficStart for the first metrics sample.
	preparationDuration = 500 * time.Millisecond
)

var errJobsEnded = errors.New("every job has ended")

func (r *runner) runTraffic(ctx context.Context) error {
	if err := r.prepareDataset(ctx); err != nil {
		return err
	}
	if r.limits != nil {
		if err := r.limits.StartColdMode(); err != nil {
			return err
		}
	}
	plan := r.buildPlan()
	r.driver.Store = r.connection.OpenStore(plan.Traffic)
	if plan.LoadFraction > 0 {
		if err := r.measurePeak(ctx, plan); err != nil {
			return err
		}
		plan.Rate = plan.LoadFraction * r.peakRate
	}
	plan.Rate = cmp.Or(r.Rate/float64(r.Partition.Count), plan.Rate)
	r.offeredRate = plan.Rate
	// A sample of 1,000 nodes takes seconds. Operations that became due meanwhile would all start at once.
	getMeter := sync.OnceValue(func() *target.Meter { return r.connection.StartMeter(ctx) })
	if r.isCoordinator() && r.TrafficStart == 0 {
		getMeter()
	}
	plan.Start = cmp.Or(r.TrafficStart, history.Now().Add(preparationDuration))
	if lateness := history.Now().Sub(plan.Start); lateness > 0 {
		return fmt.Errorf("--start-at passed %s ago", lateness)
	}
	if remaining := plan.Start.Sub(history.Now()) - preparationDuration; r.WarmsUp && remaining > 0 {
		if _, err := r.runUnmeasuredReads(ctx, traffic.NewReadPlan(plan.Popularity, remaining, r.Concurrency)); err != nil {
			return err
		}
	}
	wait.Sleep(ctx, plan.Start.Sub(history.Now())-preparationDuration)
	if !r.isCoordinator() {
		return r.recordTraffic(ctx, plan)
	}
	return r.recordTrafficWithFaults(ctx, plan, getMeter)
}

func (r *runner) prepareDataset(ctx context.Context) error {
	preparation := r.Workload.Preparation
	if preparation.UploadCount > 0 {
		if err := r.driver.LoadDataset(ctx, r.Workload.Dataset.PhotoCount+preparation.UploadCount); err != nil {
			return err
		}
	}
	return r.driver.DeletePhotos(ctx, preparation.DeleteCount)
}

// buildPlan returns this driver's share of the traffic.
func (r *runner) buildPlan() traffic.Plan {
	driverCount := r.Partition.Count
	plan := traffic.Plan{Traffic: r.Workload.Traffic, Seed: r.Workload.Seed, MaxDeletedFraction: r.Workload.Expect.MaxDeletedFraction}
	plan.Rate /= float64(driverCount)
	plan.Concurrency = (plan.Concurrency + driverCount - 1) / driverCount
	plan.ReaderCount = (plan.ReaderCount + driverCount - 1) / driverCount
	plan.MaxTotalBytes = r.Workload.Expect.MaxTotalPhotoBytes / int64(driverCount)
	return plan
}

func (r *runner) measurePeak(ctx context.Context, plan traffic.Plan) error {
	for _, duration := range []time.Duration{plan.WarmUp.Duration(), peakDuration} {
		probe := traffic.NewReadPlan(plan.Popularity, duration, r.Concurrency)
		probe.RangeReadFraction = plan.RangeReadFraction
		recorded, err := r.runUnmeasuredReads(ctx, probe)
		if err != nil {
			return err
		}
		r.peakRate = history.NewChecker(recorded, history.Options{}).GetGoodput()
	}
	if r.peakRate == 0 {
		return errors.New("no read succeeded while measuring the healthy peak")
	}
	r.Logger.Info("measured healthy peak", "reads_per_s", int(r.peakRate))
	return nil
}

// runUnmeasuredReads records reads that are checked, but lie outside the traffic interval and its figures.
func (r *runner) runUnmeasuredReads(ctx context.Context, plan traffic.Plan) (*history.History, error) {
	recorded, err := r.driver.RunTraffic(ctx, plan)
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return nil, err
	}
	r.histories = append(r.histories, &history.History{Reads: recorded.Reads, ErrorSamples: recorded.ErrorSamples, VolumeErrors: recorded.VolumeErrors})
	return recorded, nil
}

func (r *runner) recordTraffic(ctx context.Context, plan traffic.Plan) error {
	recorded, err := r.driver.RunTraffic(ctx, plan)
	if err == nil {
		r.histories = append(r.histories, recorded)
	}
	return cmp.Or(err, context.Cause(ctx))
}

// recordTrafficWithFaults delays only the faults until getMeter has returned.
func (r *runner) recordTrafficWithFaults(ctx context.Context, plan traffic.Plan, getMeter func() *target.Meter) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	injector := fault.NewInjector(fault.Config{
		Cluster: r.cluster, Connection: r.connection, Seed: r.Workload.Seed, Logger: r.Logger,
		AllowsUnfinishedJobs: r.Workload.Expect.AllowsUnfinishedJobs,
		SnapshotDirectory:    filepath.Join(r.Directory, "snapshots"),
		FindHottest:          func() (traffic.Reference, error) { return r.driver.Catalog.FindHottest(plan.Popularity) },
	})
	if r.limits != nil {
		if err := r.limits.ResetUsage(r.cluster); err != nil {
			return err
		}
	}
	var faults sync.WaitGroup
	for _, stream := range r.streams {
		faults.Go(func() {
			if err := r.runStream(ctx, stream, plan); err != nil {
				cancel(err)
			}
		})
	}
	trafficContext, stopTraffic := context.WithCancelCause(ctx)
	defer stopTraffic(nil)
	faults.Go(func() {
		injector.Meter = getMeter()
		earliestEnd := plan.Start.Add(cmp.Or(plan.MinDuration, plan.Duration).Duration())
		if err := injector.ApplyFaults(ctx, plan.GetInterval(), earliestEnd, r.Workload.Faults); err != nil {
			cancel(err)
		} else if plan.MinDuration > 0 {
			stopTraffic(errJobsEnded)
		}
	})
	if err := r.recordTraffic(trafficContext, plan); err != nil && !errors.Is(err, errJobsEnded) {
		cancel(err)
	}
	if faults.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	clusterHistory := &history.History{Counters: injector.Meter.TakeSample(ctx)}
	for _, stream := range r.streams {
		r.histories = append(r.histories, stream.recorded)
	}
	if r.limits != nil {
		usage, err := r.limits.GetUsage(r.cluster)
		if err = errors.Join(err, r.limits.StopColdMode()); err != nil {
			return err
		}
		clusterHistory.Counters.Add(usage)
	}
	clusterHistory.FaultLog, r.recoveryError = injector.RecoverCluster(ctx)
	r.histories = append(r.histories, clusterHistory)
	return context.Cause(ctx)
}
