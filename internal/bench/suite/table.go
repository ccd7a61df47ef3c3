package suite

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/bellhaven-photos/bellstore/internal/bench"
)

// ListFailures describes the errors and the broken safety promises of all runs, and every other failure of the
// last build. A capacity search exceeds the limits on purpose.
func (r *Report) ListFailures() (failures []string) {
	for _, run := range r.Runs {
		var reasons []string
		if run.Report != nil {
			reasons = run.Report.Verdict.ListSafetyViolations()
			if len(r.Capacities) == 0 && run.Build == r.Runs[len(r.Runs)-1].Build {
				reasons = run.Report.Failures
			}
		}
		if run.Error != "" {
			reasons = slices.Concat(reasons, []string{run.Error})
		}
		if len(reasons) > 0 {
			failures = append(failures, fmt.Sprintf("%s on %s: %s", run.Workload, run.Build, strings.Join(reasons, ", ")))
		}
	}
	return failures
}

// WriteText writes one line per run.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "workload\tbuild\tops/s\tpeak\tfailed\t>2s\tp99 ms: healthy\tdisturbed\tworst\tMiB\tother")
	for _, run := range r.Runs {
		if run.Report == nil {
			fmt.Fprintf(table, "%s\t%s\t\t\t\t\t\t\t\t\terror\n", run.Workload, run.Build)
			continue
		}
		report, figures := run.Report, run.Report.Traffic.Figures
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%.0f\t%d\t%.0f\t%.1f\t%.1f\t%.1f\t%.0f\t%s\n", run.Workload, run.Build, report.OfferedRate, report.HealthyPeakRate,
			report.Traffic.Reads.FailedCount, figures[bench.SlowReadsFigure], figures[bench.HealthyP99Figure], figures[bench.DisturbedP99Figure],
			report.Traffic.WorstWindow.P99Milliseconds, figures[bench.PeakMemoryFigure], strings.Join(listDetails(report), "; "))
	}
	for _, capacity := range r.Capacities {
		fmt.Fprintf(table, "capacity of %s on %s: passes at %.0f/s, fails at %.0f/s (0: no such run)\n",
			capacity.Workload, capacity.Build, capacity.HighestPassingRate, capacity.LowestFailingRate)
	}
	return table.Flush()
}

func listDetails(report *bench.Report) (details []string) {
	traffic := report.Traffic
	if cpuTime, isMeasured := traffic.Figures[bench.ServerCPUFigure]; isMeasured {
		details = append(details, fmt.Sprintf("%.0f reads/s at %.0f server µs", traffic.Figures[bench.ReadRateFigure], cpuTime))
	}
	if traffic.Deletes.Count > 0 {
		details = append(details, fmt.Sprintf("delete p99 %.0f ms", traffic.Deletes.P99Milliseconds))
	}
	for _, job := range traffic.Jobs {
		details = append(details, job.String())
	}
	if goodput := traffic.Figures[bench.GoodputFigure]; report.HealthyPeakRate > 0 && traffic.Figures[bench.OfferedReadsFigure] > report.HealthyPeakRate {
		details = append(details, fmt.Sprintf("goodput %.0f%%", 100*goodput/report.HealthyPeakRate))
	}
	if seconds, isMeasured := traffic.Figures[bench.RecoveryFigure]; isMeasured {
		details = append(details, fmt.Sprintf("normal after %.2f s", seconds))
	}
	if count := traffic.Uploads.FailedCount; count > 0 {
		details = append(details, fmt.Sprintf("%d/%d uploads failed", count, traffic.Uploads.Count))
	}
	if count, isMeasured := traffic.Figures[bench.DeviceReadsFigure]; isMeasured {
		details = append(details, fmt.Sprintf("%.2f device reads/read", count))
	}
	if count := report.Verdict.ExemptReadCount; count > 0 {
		details = append(details, fmt.Sprintf("%d reads exempt", count))
	}
	return details
}
