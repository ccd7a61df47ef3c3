package compare

import (
	"cmp"
	"context"
	"errors"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

const (
	overloadFactor = 2
	// An overload lasts longer than other measurements, so that queues have the time to fill.
	overloadDurationFactor = 3
)

func (t *trial) loadDataset(ctx context.Context) error {
	// Writeback would otherwise disturb the next measurement.
	defer unix.Sync()
	return t.driver.LoadDataset(ctx, t.photoCount)
}

func (t *trial) measureUpload(ctx context.Context) error {
	defer unix.Sync()
	label := label{measure: measureUpload}
	return t.measureCPU(label, func() (float64, error) {
		interval, err := history.MeasureInterval(func() error { return t.driver.LoadDataset(ctx, t.photoCount) })
		if err == nil {
			t.recordFigure(label, unitRate, float64(t.photoCount)/interval.Duration().Seconds())
		}
		return float64(t.photoCount), err
	})
}

func (t *trial) measureSeal(ctx context.Context) error {
	defer unix.Sync()
	interval, err := t.coded.SealVolumes(ctx)
	if err == nil {
		t.sealedBytes = t.driver.Catalog.GetTotals().Bytes
		t.recordThroughput(label{measure: measureSeal}, t.sealedBytes, interval)
	}
	return err
}

func (t *trial) recordThroughput(label label, bytes int64, interval history.Interval) {
	t.recordFigure(label, unitThroughput, float64(bytes)/1e6/interval.Duration().Seconds())
	t.recordFigure(label, unitSeconds, interval.Duration().Seconds())
}

func (t *trial) measurePeak(ctx context.Context, label label) error {
	if err := t.warmUp(ctx, label); err != nil {
		return err
	}
	var servedBytes float64
	if t.bellstore != nil && label.measure == measureDegraded {
		meter := t.bellstore.StartMeter(ctx)
		defer func() {
			if shardBytes, isMeasured := meter.TakeSample(ctx)[history.ShardReadBytes]; isMeasured && servedBytes > 0 {
				t.recordFigure(label, unitShardBytes, shardBytes/servedBytes)
			}
		}()
	}
	return t.measureCPU(label, func() (float64, error) {
		recorded, checker, err := t.runTraffic(ctx, label, t.newReadPlan(label, t.Duration, 0))
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return 0, err
		}
		goodput := checker.GetGoodput()
		if goodput == 0 {
			return 0, errors.New("no read succeeded")
		}
		servedBytes = recorded.Counters[history.ServedBytes]
		t.recordFigure(label, unitRate, goodput)
		latency := checker.SummarizeReads(recorded.Traffic)
		return float64(latency.Count - latency.FailedCount), nil
	})
}

func (t *trial) measureHTTPPeaks(ctx context.Context) error {
	defer t.openStore(workload.InterfaceClient)
	t.openStore(workload.InterfaceHTTP)
	return t.repeatByPopularity(measureHTTP, t.measurePeak)(ctx)
}

func (t *trial) measureDegradedPeaks(ctx context.Context) error {
	if err := t.prepareForFaults(ctx, disabledRepairDelay); err != nil {
		return err
	}
	if _, err := t.coded.KillServers(t.chooseFailedServers()); err != nil {
		return err
	}
	if err := t.repeatByPopularity(measureDegraded, t.measurePeak)(ctx); err != nil {
		return err
	}
	return t.coded.RestoreServers(ctx)
}

func (t *trial) measureOverload(ctx context.Context, label label) error {
	_, checker, err := t.runTraffic(ctx, label, t.newReadPlan(label, overloadDurationFactor*t.Duration, overloadFactor*t.result.Figures.getPeak(label)))
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return err
	}
	t.recordFigure(label, unitRate, checker.GetGoodput())
	// The Go runtime returns memory slowly, so the resident size right after the overload is near its peak.
	residentBytes, err := t.sumOverProcesses(func(stat procfs.ProcStat) float64 { return float64(stat.ResidentMemory()) })
	if err == nil {
		t.recordFigure(label, unitMemory, residentBytes/1e6/float64(t.ServerCount))
	}
	return err
}

func (t *trial) measureRepair(ctx context.Context) error {
	bytes, err := t.killServers()
	if err == nil && t.bellstore != nil {
		err = t.bellstore.restartMasters()
	}
	if err != nil {
		return err
	}
	interval, err := t.coded.RepairShards(ctx)
	if err != nil {
		return err
	}
	t.recordThroughput(label{measure: measureRepair}, bytes, interval)
	return t.coded.RestoreServers(ctx)
}

func (t *trial) killAndRepair(ctx context.Context) (bytes int64, interval history.Interval, err error) {
	if bytes, err = t.killServers(); err == nil {
		interval, err = t.coded.RepairShards(ctx)
	}
	return bytes, interval, err
}

func (t *trial) killServers() (shardBytes int64, err error) {
	shardPaths, err := t.coded.KillServers(t.chooseFailedServers())
	if err != nil {
		return 0, err
	}
	return sumFileSizes(shardPaths)
}

func sumFileSizes(paths []string) (bytes int64, err error) {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return 0, err
		}
		bytes += info.Size()
	}
	return bytes, nil
}
