package compare

import (
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"text/tabwriter"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
)

// The last element of a figure's name.
const (
	unitRate        = "per_s"
	unitOfferedRate = "offered_per_s"
	unitDiskLimit   = "disk_limit_per_s"
	unitServerCPU   = "server_cpu_us"
	unitTotalCPU    = "total_cpu_us"
	unitThroughput  = "mb_per_s"
	unitSeconds     = "seconds"
	unitP50         = "p50_ms"
	unitP99         = "p99_ms"
	unitFailed      = "failed_reads"
	unitShardBytes  = "shard_bytes_per_byte"
	unitMemory      = "resident_mb_per_server"
)

// label identifies a measurement. popularity is empty for one that involves no reads.
type label struct{ measure, popularity string }

func (l label) getFigureName(unit string) string { return path.Join(l.measure, l.popularity, unit) }

// figures is keyed by names such as "healthy_reads/zipf/per_s".
type figures map[string]history.Figure

// getPeak returns the healthy reads per second under the popularity of other.
func (f figures) getPeak(other label) float64 {
	return float64(f[label{measureHealthy, other.popularity}.getFigureName(unitRate)])
}

// Result is one run of one system.
type Result struct {
	System  string  `json:"system"`
	Repeat  int     `json:"repeat"`
	Figures figures `json:"figures"`
	// Violations lists the departures from bellstore's promises, which the peer does not make.
	Violations []string `json:"violations,omitempty"`
	BadDays    []BadDay `json:"bad_days,omitempty"`
}

// BadDay is the read latency in each second of one bad day.
type BadDay struct {
	Measure    string           `json:"measure"`
	Popularity string           `json:"popularity"`
	Seconds    []history.Window `json:"seconds"`
}

// Report holds every run, and the ratios of their medians.
type Report struct {
	PeerVersion  string    `json:"seaweedfs_version,omitempty"`
	CoreCount    int       `json:"cores"`
	ServerCount  int       `json:"servers"`
	DatasetBytes int64     `json:"dataset_bytes"`
	Runs         []*Result `json:"runs"`
	// Medians is keyed by system.
	Medians map[string]figures `json:"medians"`
	// RatiosByPopularity is keyed by names such as "healthy_reads/zipf". SelfRatios and Ratios hold the
	// less favorable of each pair.
	RatiosByPopularity figures `json:"ratios_by_popularity"`
	// SelfRatios compare bellstore with its own healthy state, the disk and nginx.
	SelfRatios figures `json:"self_ratios"`
	// Ratios compare bellstore with the peer. Each is above 1 if bellstore is better.
	Ratios figures `json:"ratios"`
}

// ListFailures returns the promises that bellstore broke.
func (r *Report) ListFailures() (failures []string) {
	for _, run := range r.Runs {
		if run.System == Bellstore {
			failures = append(failures, run.Violations...)
		}
	}
	return failures
}

func (r *Report) getDisplayName(system string) string {
	if system == Peer {
		return "SeaweedFS " + r.PeerVersion
	}
	return system
}

// groupValues returns each figure of system in all of its runs.
func (r *Report) groupValues(system string) map[string][]history.Figure {
	values := map[string][]history.Figure{}
	for _, run := range r.Runs {
		if run.System == system {
			for name, value := range run.Figures {
				values[name] = append(values[name], value)
			}
		}
	}
	return values
}

// WriteText writes the report for a terminal, the ratios last.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d servers and the driver on %d cores, %.1f GB of photos\n", r.ServerCount, r.CoreCount, float64(r.DatasetBytes)/1e9)
	for _, system := range slices.Sorted(maps.Keys(r.Medians)) {
		fmt.Fprintf(table, "\n%s\tmedian\truns\n", r.getDisplayName(system))
		values := r.groupValues(system)
		for _, name := range slices.Sorted(maps.Keys(values)) {
			fmt.Fprintf(table, "%s\t%.6g\t%.6g\n", name, r.Medians[system][name], values[name])
		}
	}
	fmt.Fprintln(table)
	for _, run := range r.Runs {
		for _, violation := range run.Violations {
			fmt.Fprintf(table, "%s, run %d, %s\n", r.getDisplayName(run.System), run.Repeat, violation)
		}
	}
	r.writeRatios(table, "Against its own reference", selfRatios, r.SelfRatios)
	r.writeRatios(table, "Against "+r.getDisplayName(Peer), peerRatios, r.Ratios)
	return table.Flush()
}

func (r *Report) writeRatios(table io.Writer, title string, definitions []ratio, values figures) {
	if len(values) > 0 {
		fmt.Fprintf(table, "\n%s\tratio\tbetter\tby popularity\n", title)
	}
	for _, definition := range definitions {
		value, isMeasured := values[definition.name]
		if !isMeasured {
			continue
		}
		fmt.Fprintf(table, "%s\t%.2f\t%s\t", definition.name, value, definition.better)
		for _, popularity := range AllPopularities {
			if value, found := r.RatiosByPopularity[path.Join(definition.name, popularity)]; found {
				fmt.Fprintf(table, "%s %.2f ", popularity, value)
			}
		}
		fmt.Fprintln(table)
	}
}
