package bench

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

// Report is the result of a run, or of merged histories.
type Report struct {
	Name      string `json:"name,omitempty"`
	HasPassed bool   `json:"passed"`
	// Failures describes each broken promise and missed limit.
	Failures        []string                  `json:"failures"`
	Verdict         *history.Verdict          `json:"promises"`
	ErrorSamples    []string                  `json:"error_samples,omitempty"`
	PhotoCount      int                       `json:"photo_count"`
	AuditedCount    int                       `json:"audited_count"`
	PhaseSeconds    map[string]history.Figure `json:"phase_seconds,omitempty"`
	HealthyPeakRate history.Figure            `json:"healthy_peak_reads_per_s,omitempty"`
	OfferedRate     history.Figure            `json:"offered_per_s,omitempty"`
	// Traffic is nil if the traffic phase did not run.
	Traffic *TrafficReport `json:"traffic,omitempty"`
}

// TrafficReport holds the figures of the traffic interval.
type TrafficReport struct {
	// Figures holds rates and costs. One that was not measured is absent.
	Figures map[string]history.Figure `json:"figures"`
	Reads   history.Latency           `json:"reads"`
	Uploads history.Latency           `json:"uploads"`
	Deletes history.Latency           `json:"deletes"`
	Faults  []FaultReport             `json:"faults"`
	Jobs    []JobReport               `json:"jobs,omitempty"`
	history.Timeline
}

// FaultReport is a fault as it was applied.
type FaultReport struct {
	OffsetSeconds history.Figure `json:"at_s"`
	Action        string         `json:"action"`
	Nodes         []string       `json:"nodes,omitempty"`
}

// BuildReport checks h against the promises and against the limits of spec.
func BuildReport(h *history.History, spec *workload.Workload, clockSkew time.Duration) *Report {
	maxReadDuration := workload.Seconds(spec.Expect.MaxReadMilliseconds / 1000).Duration()
	checker := history.NewChecker(h, history.Options{ClockSkew: clockSkew, MaxReadDuration: maxReadDuration})
	report := &Report{
		Name: spec.Name, HasPassed: true, Failures: []string{}, Verdict: checker.CheckPromises(),
		ErrorSamples: h.ErrorSamples, PhotoCount: len(h.Photos), AuditedCount: len(h.AuditReads),
	}
	violations := report.Verdict.ListViolations()
	if spec.Expect.AllowsOverload {
		violations = report.Verdict.ListSafetyViolations()
	}
	for _, violation := range violations {
		report.addFailure("%s", violation)
	}
	if h.Traffic.Duration() == 0 {
		return report
	}
	report.Traffic = buildTrafficReport(h, checker, spec.Expect.WindowSeconds)
	worst, limit := report.Traffic.WorstWindow, spec.Expect.MaxWindowP99Milliseconds
	if limit > 0 && float64(worst.P99Milliseconds) > limit {
		report.addFailure("read p99 is %.2f ms in the window at %d s, above max_window_read_p99_ms %v", worst.P99Milliseconds, worst.StartSecond, limit)
	}
	return report
}

func (r *Report) addFailure(format string, arguments ...any) {
	r.HasPassed, r.Failures = false, append(r.Failures, fmt.Sprintf(format, arguments...))
}

func buildTrafficReport(h *history.History, checker *history.Checker, windowSeconds int) *TrafficReport {
	report := &TrafficReport{Reads: checker.SummarizeReads(h.Traffic), Timeline: checker.BuildTimeline(windowSeconds), Faults: []FaultReport{}}
	report.Uploads, report.Deletes = checker.SummarizeWrites()
	for _, fault := range h.Faults {
		report.Faults = append(report.Faults, FaultReport{history.Figure(fault.Start.Sub(h.Traffic.Start).Seconds()), fault.Action, fault.Servers})
	}
	seconds := history.Figure(h.Traffic.Duration().Seconds())
	report.Figures = map[string]history.Figure{
		"duration_s":    seconds,
		ReadRateFigure:  history.Figure(checker.GetGoodput()),
		"uploads_per_s": history.Figure(report.Uploads.Count-report.Uploads.FailedCount) / seconds,
		"deletes_per_s": history.Figure(report.Deletes.Count-report.Deletes.FailedCount) / seconds,
	}
	addQuotient := func(name string, counter history.Counter, divisor float64) {
		if value, isMeasured := h.Counters[counter]; isMeasured && divisor > 0 {
			report.Figures[name] = history.Figure(value / divisor)
		}
	}
	readCount := float64(report.Reads.Count - report.Reads.FailedCount)
	addQuotient(ServerCPUFigure, history.ServerCPUSeconds, readCount/1e6)
	addQuotient("driver_cpu_us_per_read", history.DriverCPUSeconds, readCount/1e6)
	addQuotient("mean_start_delay_us", history.StartDelaySeconds, h.Counters[history.StartedOperations]/1e6)
	addQuotient("shard_bytes_per_byte_served", history.ShardReadBytes, h.Counters[history.ServedBytes])
	addQuotient("reconstructions", history.Reconstructions, 1)
	addQuotient("master_lookups", history.MasterLookups, 1)
	addQuotient(DeviceReadsFigure, history.DeviceReads, readCount)
	addQuotient(PeakMemoryFigure, history.PeakServerBytes, 1<<20)
	report.Figures[SlowReadsFigure] = history.Figure(checker.CountSlowReads())
	report.addInterference(h, checker)
	return report
}

// CheckFiles merges the histories and external fault logs at the given paths, and reports on them.
func CheckFiles(historyPaths, faultLogPaths []string, spec *workload.Workload, clockSkew time.Duration) (*Report, error) {
	var histories []*history.History
	for _, path := range historyPaths {
		h, err := history.Format.Load(path)
		if err != nil {
			return nil, err
		}
		histories = append(histories, h)
	}
	for _, path := range faultLogPaths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		log, err := history.ParseFaultLog(bytes.NewReader(content))
		if err != nil {
			return nil, fmt.Errorf("fault log %s: %w", path, err)
		}
		histories = append(histories, &history.History{FaultLog: log})
	}
	report := BuildReport(history.Merge(histories...), spec, clockSkew)
	if count := report.Verdict.UncheckedReadCount; count > 0 {
		report.addFailure("%d reads name photos that are in no history: the file of a driver is missing", count)
	}
	return report, nil
}
