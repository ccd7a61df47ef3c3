package compare

import (
	"encoding/json"
	"image/png"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
)

var infinity = history.Figure(math.Inf(1))

func TestRatiosUseMediansAndTheLessFavorablePopularity(t *testing.T) {
	report := &Report{PeerVersion: "4.18", Runs: []*Result{{System: Peer, Violations: []string{"peer violation"}, Figures: figures{
		"healthy_reads/uniform/per_s": 10, "healthy_reads/zipf/per_s": 20, "bad_day_p99/uniform/p99_ms": 40, "bad_day_p99/zipf/p99_ms": infinity,
		"upload_cpu/total_cpu_us": 6,
	}}}}
	for _, peak := range []history.Figure{900, 100, 80} {
		report.Runs = append(report.Runs, &Result{System: Bellstore, Figures: figures{
			"healthy_reads/uniform/per_s": peak, "healthy_reads/zipf/per_s": peak, "bad_day_p99/uniform/p99_ms": 5, "bad_day_p99/zipf/p99_ms": 5,
			"upload_cpu/total_cpu_us": 2, "seal/mb_per_s": 1, "healthy_p99/uniform/p99_ms": 1, "healthy_p99/zipf/p99_ms": 1,
			"bad_day_killed/uniform/p99_ms": 4, "bad_day_killed/zipf/p99_ms": 2,
		}})
	}
	report.computeRatios()
	assert.Equal(t, figures{"healthy_reads": 5, "bad_day_p99": 8, "upload_cpu": 3}, report.Ratios)
	assert.Equal(t, figures{"bad_day_killed": 4}, report.SelfRatios)
	assert.Empty(t, report.ListFailures())

	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	assert.Contains(t, text.String(), "[900 100 80]")
	assert.Contains(t, text.String(), "Against SeaweedFS 4.18")
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	assert.Contains(t, string(encoded), `"bad_day_p99/zipf":"+Inf"`)
}

func TestPlotAcceptsEmptyAndFailedSeconds(t *testing.T) {
	day := BadDay{Measure: measureBadDay, Popularity: "zipf"}
	for second, p99 := range []history.Figure{0, 3, infinity} {
		day.Seconds = append(day.Seconds, history.Window{StartSecond: second, Latency: history.Latency{P99Milliseconds: p99}})
	}
	report := &Report{Runs: []*Result{{System: Peer, Repeat: 1, BadDays: []BadDay{day}}, {System: Nginx, Repeat: 1}}}
	path := filepath.Join(t.TempDir(), "plot.png")
	require.NoError(t, report.savePlot(path, []string{"zipf"}))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	_, err = png.Decode(file)
	assert.NoError(t, err)
}
