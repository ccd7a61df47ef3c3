package compare

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/bench/fault"
	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// loadFraction is the share of a healthy peak at which latency is measured.
	loadFraction = 0.5
	// faultOffset is the healthy traffic before the faults of a bad day.
	faultOffset  = 2 * time.Second
	moveFraction = 0.05
	// The weights of a bad day's operations.
	readWeight, uploadWeight, deleteWeight = 99, 0.8, 0.2
	// Each bad day may upload and delete this share of the dataset, which bounds the disk space.
	badDayWriteFraction = 0.04
	// sealedFraction is the share of the dataset that is uploaded anew to be sealed under load.
	sealedFraction = 0.125
)

func (t *trial) recordLatency(label label, latency history.Latency) {
	t.recordFigure(label, unitP50, float64(latency.P50Milliseconds))
	t.recordFigure(label, unitP99, float64(latency.P99Milliseconds))
	t.recordFigure(label, unitFailed, float64(latency.FailedCount))
}

func (t *trial) measureHealthyLatency(ctx context.Context, label label) error {
	if err := t.warmUp(ctx, label); err != nil {
		return err
	}
	recorded, checker, err := t.runTraffic(ctx, label, t.newReadPlan(label, t.Duration, loadFraction*t.result.Figures.getPeak(label)))
	if err = cmp.Or(err, context.Cause(ctx)); err == nil {
		t.recordLatency(label, checker.SummarizeReads(recorded.Traffic))
	}
	return err
}

// measureTaskLatency records the latency of the reads that were scheduled while task ran, and its throughput.
func (t *trial) measureTaskLatency(ctx context.Context, label label, task func(context.Context) (bytes int64, _ history.Interval, _ error)) error {
	if err := t.warmUp(ctx, label); err != nil {
		return err
	}
	plan := t.newReadPlan(label, maxTaskDuration, loadFraction*t.result.Figures.getPeak(label))
	trafficContext, stopTraffic := context.WithCancel(ctx)
	var reads errgroup.Group
	var checker *history.Checker
	reads.Go(func() (err error) {
		_, checker, err = t.runTraffic(trafficContext, label, plan)
		return err
	})
	bytes, interval, err := task(ctx)
	stopTraffic()
	if err = errors.Join(err, reads.Wait()); err == nil {
		t.recordLatency(label, checker.SummarizeReads(interval))
		t.recordThroughput(label, bytes, interval)
	}
	return err
}

func (t *trial) measureScrubLatency(ctx context.Context, label label) error {
	var shardPaths []string
	for _, server := range t.bellstore.cluster.Servers() {
		shardPaths = append(shardPaths, fault.ListShardPaths(server)...)
	}
	bytes, err := sumFileSizes(shardPaths)
	if err != nil {
		return err
	}
	return t.measureTaskLatency(ctx, label, func(ctx context.Context) (int64, history.Interval, error) {
		interval, err := history.MeasureInterval(func() error { return t.bellstore.ScrubVolumes(ctx) })
		return bytes, interval, err
	})
}

func (t *trial) measureSealLatency(ctx context.Context, label label) error {
	catalog := t.driver.Catalog
	if err := t.driver.LoadDataset(ctx, catalog.GetNextIndex()+int(sealedFraction*float64(t.photoCount))); err != nil {
		return err
	}
	bytes := catalog.GetTotals().Bytes - t.sealedBytes
	t.sealedBytes += bytes
	return t.measureTaskLatency(ctx, label, func(ctx context.Context) (int64, history.Interval, error) {
		interval, err := t.coded.SealVolumes(ctx)
		return bytes, interval, err
	})
}

func (t *trial) measureRepairLatency(ctx context.Context, label label) error {
	if err := t.measureTaskLatency(ctx, label, t.killAndRepair); err != nil {
		return err
	}
	return t.coded.RestoreServers(ctx)
}

// measureBadDay runs mixed traffic while servers fail, shards move and the lost shards are rebuilt.
func (t *trial) measureBadDay(ctx context.Context, label label) error {
	if err := t.warmUp(ctx, label); err != nil {
		return err
	}
	rate := loadFraction * t.result.Figures.getPeak(label)
	if label.measure == measureBadDay {
		rate = cmp.Or(t.BadDayRate, loadFraction*t.peerFigures.getPeak(label))
	}
	totals := t.driver.Catalog.GetTotals()
	plan := t.newReadPlan(label, faultOffset+time.Duration(t.WindowSeconds)*time.Second, rate)
	plan.ReadWeight, plan.UploadWeight, plan.DeleteWeight = readWeight, uploadWeight, deleteWeight
	plan.MaxTotalBytes = totals.Bytes + int64(badDayWriteFraction*float64(t.DatasetBytes))
	plan.MaxDeletedFraction = float64(totals.DeletedCount)/float64(totals.PhotoCount) + badDayWriteFraction*deleteWeight/uploadWeight
	plan.Start = history.Now()

	var faults errgroup.Group
	faults.Go(func() error { return t.applyBadDayFaults(ctx, label.measure == measureBadDayPaused) })
	recorded, checker, err := t.runTraffic(ctx, label, plan)
	if err = cmp.Or(t.recordPeerFailure(label, faults.Wait()), err, context.Cause(ctx)); err != nil {
		return err
	}
	timeline := checker.BuildTimeline(t.WindowSeconds)
	latency := timeline.WorstWindow.Latency
	latency.FailedCount = checker.SummarizeReads(recorded.Traffic).FailedCount
	t.recordLatency(label, latency)
	t.recordFigure(label, unitOfferedRate, rate)
	t.result.BadDays = append(t.result.BadDays, BadDay{label.measure, label.popularity, timeline.Seconds})
	return cmp.Or(t.recordPeerFailure(label, t.coded.RestoreServers(ctx)), context.Cause(ctx))
}

// recordPeerFailure returns err only for bellstore. The peer's commands and servers can fail on a bad day,
// and its reads still count.
func (t *trial) recordPeerFailure(label label, err error) error {
	if err == nil || t.bellstore != nil {
		return err
	}
	t.result.Violations = append(t.result.Violations, label.measure+": "+err.Error())
	return nil
}

// applyBadDayFaults starts the peer's repair after its moves, because its shell runs one command at a time.
func (t *trial) applyBadDayFaults(ctx context.Context, pausesServers bool) (err error) {
	if !wait.Sleep(ctx, faultOffset) {
		return context.Cause(ctx)
	}
	if pausesServers {
		err = t.bellstore.pauseServers(t.chooseFailedServers())
	} else {
		_, err = t.coded.KillServers(t.chooseFailedServers())
	}
	if err != nil {
		return err
	}
	if err := t.coded.MoveShards(ctx, moveFraction); err != nil {
		return err
	}
	_, err = t.coded.RepairShards(ctx)
	return err
}
