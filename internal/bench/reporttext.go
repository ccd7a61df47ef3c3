package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
)

// WriteText writes the report for a terminal, without the per-second figures.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if r.Traffic != nil {
		r.Traffic.writeText(table)
	}
	for _, sample := range r.ErrorSamples {
		fmt.Fprintf(table, "error: %s\n", sample)
	}
	fmt.Fprintf(table, "%d photos, %d audited, %d reads exempt because the faults exceeded the tolerance\n", r.PhotoCount, r.AuditedCount, r.Verdict.ExemptReadCount)
	if count := r.Verdict.UncheckedReadCount; count > 0 {
		fmt.Fprintf(table, "%d reads of other drivers' photos need 'bellbench check' on all histories\n", count)
	}
	for _, failure := range r.Failures {
		fmt.Fprintf(table, "FAIL: %s\n", failure)
	}
	if r.HasPassed {
		fmt.Fprintln(table, "PASS: no broken promise and no missed limit")
	}
	return table.Flush()
}

func (r *TrafficReport) writeText(table io.Writer) {
	for _, fault := range r.Faults {
		fmt.Fprintf(table, "at %.1f s: %s %s\n", fault.OffsetSeconds, fault.Action, strings.Join(fault.Nodes, " "))
	}
	for _, job := range r.Jobs {
		fmt.Fprintf(table, "at %.1f s: %s\n", job.OffsetSeconds, job)
	}
	writeRow := func(label string, latency history.Latency) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%.2f\t%.2f\t%.2f\n",
			label, latency.Count, latency.FailedCount, latency.P50Milliseconds, latency.P99Milliseconds, latency.MaxMilliseconds)
	}
	fmt.Fprintln(table, "\n\tcount\tfailed\tp50 ms\tp99 ms\tmax ms")
	for _, window := range r.Windows {
		writeRow(fmt.Sprintf("reads from %d s", window.StartSecond), window.Latency)
	}
	writeRow(fmt.Sprintf("worst window, from %d s", r.WorstWindow.StartSecond), r.WorstWindow.Latency)
	writeRow("all reads", r.Reads)
	writeRow("uploads", r.Uploads)
	writeRow("deletes", r.Deletes)
	fmt.Fprintln(table)
	for _, name := range slices.Sorted(maps.Keys(r.Figures)) {
		fmt.Fprintf(table, "%s\t%.6g\n", name, r.Figures[name])
	}
	fmt.Fprintln(table)
}
