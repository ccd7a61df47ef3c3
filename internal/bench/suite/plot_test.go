package suite

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench"
	"github.com/bellhaven-photos/bellstore/internal/bench/p99plot"
)

func TestPlotHasOnePanelPerWorkloadAndSkipsRunsWithoutAReport(t *testing.T) {
	finished := &bench.Report{Traffic: &bench.TrafficReport{Faults: []bench.FaultReport{{OffsetSeconds: 5}}}}
	report := Report{Runs: []Result{
		{Workload: "killed", Build: "old", Report: finished}, {Workload: "killed", Build: "new", Report: finished},
		{Workload: "paused", Build: "old"}, {Workload: "paused", Build: "new", Report: finished},
	}}
	require.Equal(t, []p99plot.Panel{
		{Title: "killed", Runs: []p99plot.Run{{Name: "old", FaultSeconds: 5}, {Name: "new", FaultSeconds: 5}}},
		{Title: "paused", Runs: []p99plot.Run{{Name: "new", FaultSeconds: 5}}},
	}, report.listPanels())

	path := filepath.Join(t.TempDir(), "plot.png")
	require.ErrorContains(t, new(Report).SavePlot(path), "no run has latencies")
	require.NoError(t, report.SavePlot(path))
	require.FileExists(t, path)
}
