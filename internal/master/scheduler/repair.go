package scheduler

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// SetJobShare implements protocol.SetJobShare.
func (s *Scheduler) SetJobShare(_ context.Context, share *protocol.JobShare) (*protocol.JobShare, error) {
	if share.Percent < protocol.MinJobSharePercent || share.Percent > protocol.MaxJobSharePercent {
		return nil, errcode.InvalidArgument.Errorf("the job share is %d%%, expected %d to %d", share.Percent, protocol.MinJobSharePercent, protocol.MaxJobSharePercent)
	}
	_, err := s.commitBatch(func(current *batch) error {
		current.command.JobSharePercent = share.Percent
		current.addEvent("job-share", 0, fmt.Sprintf("set the job share to %d%%", share.Percent), "requested by an operator")
		return nil
	})
	return share, err
}

// rateWindow is the time within which the estimate follows a change of the job share or of the load.
const rateWindow = 30 * time.Second

// rateMeter measures the progress of the last one to two rateWindow. A longer pause restarts it.
type rateMeter struct {
	previous, current rateSample
	progressTime      time.Time
}

type rateSample struct {
	startTime time.Time
	byteCount int64
}

// addBytes records the progress of a job that has run since jobStartTime.
func (m *rateMeter) addBytes(byteCount int64, jobStartTime, now time.Time) {
	if now.Sub(m.progressTime) > rateWindow {
		m.previous, m.current = rateSample{startTime: jobStartTime}, rateSample{startTime: now}
	} else if now.Sub(m.current.startTime) > rateWindow {
		m.previous, m.current = m.current, rateSample{startTime: now}
	}
	m.current.byteCount, m.progressTime = m.current.byteCount+byteCount, now
}

func (m *rateMeter) getBytesPerSecond(now time.Time) float64 {
	if now.Sub(m.progressTime) > rateWindow || !now.After(m.previous.startTime) {
		return 0
	}
	return float64(m.previous.byteCount+m.current.byteCount) / now.Sub(m.previous.startTime).Seconds()
}

func (s *Scheduler) recordProgress(running *task, status *protocol.JobStatus) {
	if byteCount := status.DoneBytes - running.status.DoneBytes; running.job.Kind == protocol.JobRebuild && byteCount > 0 {
		s.repairRate.addBytes(byteCount, running.status.StartTime, time.Now())
	}
	running.status.DoneBytes, running.status.TotalBytes = status.DoneBytes, status.TotalBytes
}

// describeRepair assumes that each executor keeps the mean rate, so the one with the most work sets the time.
func (s *Scheduler) describeRepair(now time.Time) (repair protocol.RepairStatus) {
	executorBytes := map[clustermap.ServerID]int64{}
	for _, entry := range s.volumes {
		status := &entry.status
		if entry.placement == nil || status.State != clustermap.Sealed || status.ShardCount == clustermap.ShardCount || status.ShardCount < clustermap.DataShardCount {
			continue
		}
		lostCount := clustermap.ShardCount - status.ShardCount
		byteCount := int64(lostCount) * status.NeedleBytes / clustermap.DataShardCount
		if entry.task != nil && entry.task.job.Kind == protocol.JobRebuild {
			byteCount = max(byteCount-entry.task.status.DoneBytes, 0)
			executorBytes[entry.task.job.Executor] += byteCount
		}
		repair.ShardCount, repair.RemainingBytes = repair.ShardCount+lostCount, repair.RemainingBytes+byteCount
	}
	rate := s.repairRate.getBytesPerSecond(now)
	if rate == 0 || len(executorBytes) == 0 {
		return repair
	}
	effectiveBytes := max(repair.RemainingBytes, 1)
	for _, byteCount := range executorBytes {
		effectiveBytes = max(effectiveBytes, byteCount*int64(len(executorBytes)))
	}
	repair.BytesPerSecond, repair.RemainingSeconds = int64(rate), int64(math.Ceil(float64(effectiveBytes)/rate))
	return repair
}
