package fault

import (
	"context"
	"os"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

// repairPollDelay keeps the status requests from loading the leader.
const repairPollDelay = 200 * time.Millisecond

// startJob runs the action of fault in the background, and records its duration and the rate of new shard bytes.
func (i *Injector) startJob(ctx context.Context, fault workload.Fault) {
	job := &history.Job{Name: fault.Action, Interval: history.Interval{Start: history.Now()}}
	i.jobRecords = append(i.jobRecords, job)
	// The stopped servers return after the traffic, which restores the redundancy without a repair.
	endsWithTraffic := i.AllowsUnfinishedJobs || fault.Action == workload.AwaitRepair
	i.jobs.Go(func() error {
		if endsWithTraffic {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, i.trafficEnd.Sub(history.Now()))
			defer cancel()
		}
		initialSizes := i.listShardSizes()
		work, err := i.runJob(ctx, fault)
		job.End, job.IsUnfinished = history.Now(), err != nil
		for path, size := range i.listShardSizes() {
			if _, isOld := initialSizes[path]; !isOld {
				job.Rate += float64(size) / 1e6 / work.Duration().Seconds()
			}
		}
		if endsWithTraffic && job.End >= i.trafficEnd {
			return nil
		}
		return err
	})
}

// runJob returns the interval in which the cluster worked. That of a repair excludes the failure detection and the repair delay.
func (i *Injector) runJob(ctx context.Context, fault workload.Fault) (history.Interval, error) {
	if fault.Action == workload.AwaitRepair {
		return i.Connection.WaitForRepair(ctx, repairPollDelay)
	}
	return history.MeasureInterval(func() error {
		switch fault.Action {
		case workload.Seal:
			return i.Connection.SealVolumes(ctx)
		case workload.Compact:
			return i.Connection.CompactVolumes(ctx)
		case workload.Scrub:
			return i.Connection.ScrubVolumes(ctx)
		}
		return i.Connection.MoveShards(ctx, fault.Fraction)
	})
}

func (i *Injector) listShardSizes() map[string]int64 {
	sizes := map[string]int64{}
	for _, server := range i.disks.servers {
		for _, path := range ListShardPaths(server) {
			if info, err := os.Stat(path); err == nil { // The shard may just have moved.
				sizes[path] = info.Size()
			}
		}
	}
	return sizes
}
