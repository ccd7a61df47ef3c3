package bench

import (
	"fmt"
	"math"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

// The keys in TrafficReport.Figures that other packages read.
const (
	ReadRateFigure     = "reads_per_s"
	ServerCPUFigure    = "server_cpu_us_per_read"
	SlowReadsFigure    = "slow_reads"
	HealthyP99Figure   = "healthy_p99_ms"
	DisturbedP99Figure = "disturbed_p99_ms"
	PeakMemoryFigure   = "peak_server_mib"
	DeviceReadsFigure  = "device_reads_per_read"
	GoodputFigure      = "disturbed_reads_per_s"
	OfferedReadsFigure = "background_reads_offered_per_s"
	RecoveryFigure     = "recovery_s"
)

const (
	// Latency is normal again from the first recoveryWindow whose p99 is within normalLatencyFactor of the healthy one.
	normalLatencyFactor = 2
	recoveryWindow      = time.Second
	recoveryResolution  = 250 * time.Millisecond
)

// JobReport is a history.Job.
type JobReport struct {
	Name           string         `json:"name"`
	OffsetSeconds  history.Figure `json:"at_s"`
	Seconds        history.Figure `json:"duration_s"`
	IsUnfinished   bool           `json:"unfinished,omitempty"`
	Rate           history.Figure `json:"rate"`
	OperationCount int            `json:"count,omitempty"`
	FailedCount    int            `json:"failed_count,omitempty"`
}

func (j JobReport) String() string {
	text := j.Name
	if j.IsUnfinished {
		text += " unfinished after"
	}
	text += fmt.Sprintf(" %.1f s", j.Seconds)
	switch {
	case j.OperationCount > 0:
		return fmt.Sprintf("%s %.0f/s %d/%d failed", text, j.Rate, j.FailedCount, j.OperationCount)
	case j.Rate > 0:
		return fmt.Sprintf("%s %.0f MB/s", text, j.Rate)
	}
	return text
}

// addInterference compares the reads before the first fault or job with those from then until the last job ends.
func (r *TrafficReport) addInterference(h *history.History, checker *history.Checker) {
	disturbed := history.Interval{Start: h.Traffic.End}
	for _, fault := range h.Faults {
		disturbed.Start = min(disturbed.Start, fault.Start)
	}
	for _, outage := range h.Outages {
		disturbed.Start = min(disturbed.Start, outage.Start)
	}
	var streamGoodput float64
	for _, job := range h.Jobs {
		disturbed = history.Interval{Start: min(disturbed.Start, job.Start), End: max(disturbed.End, job.End)}
		if job.Name == workload.StreamRead {
			streamGoodput += job.Rate
			r.Figures[OfferedReadsFigure] += history.Figure(float64(job.OperationCount) / job.Duration().Seconds())
		}
		r.Jobs = append(r.Jobs, JobReport{
			job.Name, history.Figure(job.Start.Sub(h.Traffic.Start).Seconds()), history.Figure(job.Duration().Seconds()),
			job.IsUnfinished, history.Figure(job.Rate), job.OperationCount, job.FailedCount,
		})
	}
	if len(h.Jobs) == 0 || disturbed.End > h.Traffic.End {
		disturbed.End = h.Traffic.End
	}
	healthy := checker.SummarizeReads(history.Interval{Start: h.Traffic.Start, End: disturbed.Start})
	if healthy.Count == 0 || disturbed.Start >= disturbed.End {
		return
	}
	r.Figures[HealthyP99Figure], r.Figures[DisturbedP99Figure] = healthy.P99Milliseconds, checker.SummarizeReads(disturbed).P99Milliseconds
	r.Figures[GoodputFigure] = history.Figure(checker.GetGoodputIn(disturbed) + streamGoodput)
	for start := disturbed.End; start.Add(recoveryWindow) <= h.Traffic.End; start = start.Add(recoveryResolution) {
		latency := checker.SummarizeReads(history.Interval{Start: start, End: start.Add(recoveryWindow)})
		if latency.FailedCount == 0 && latency.P99Milliseconds <= normalLatencyFactor*healthy.P99Milliseconds {
			r.Figures[RecoveryFigure] = history.Figure(start.Sub(disturbed.End).Seconds())
			return
		}
		r.Figures[RecoveryFigure] = history.Figure(math.Inf(1))
	}
}
