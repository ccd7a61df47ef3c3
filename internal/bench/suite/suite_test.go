package suite

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// createBuild returns a build whose bellbench offers defaultRate unless it gets a rate, and fails reads above capacity.
func createBuild(t *testing.T, defaultRate, capacity int) string {
	directory := t.TempDir()
	script := fmt.Sprintf(`#!/bin/sh
rate=${7%%.*}
[ "$rate" != 0 ] || rate=%d
echo '{"promises": {}, "offered_per_s": '$rate', "traffic": {"reads": {"failed_count": '$((rate > %d))', "p99_ms": "+Inf"}}}'
`, defaultRate, capacity)
	for _, program := range []string{"bellstore", "bellbench"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, program), []byte(script), 0o700))
	}
	return directory
}

func runSuite(t *testing.T, config Config) *Report {
	config.WorkloadPaths, config.Logger = []string{"../../../workloads/bad-day.json"}, slog.New(slog.DiscardHandler)
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, report.ListFailures())
	return report
}

func TestBuildsAlternateAtTheRateOfTheFirstRun(t *testing.T) {
	builds := []string{createBuild(t, 1000, 9000), createBuild(t, 2000, 9000)}
	report := runSuite(t, Config{Builds: builds, RepeatCount: 2})
	require.Len(t, report.Runs, 4)
	for index, run := range report.Runs {
		assert.Equal(t, builds[index%2], run.Build)
		assert.EqualValues(t, 1000, run.Report.OfferedRate)
	}
}

func TestCapacitySearchBracketsEachBuild(t *testing.T) {
	capacities := []float64{600, 2000}
	builds := []string{createBuild(t, 1000, int(capacities[0])), createBuild(t, 1000, int(capacities[1]))}
	report := runSuite(t, Config{Builds: builds, RepeatCount: 1, CapacityStepCount: 6})
	require.Len(t, report.Capacities, 2)
	for index, found := range report.Capacities {
		assert.LessOrEqual(t, found.HighestPassingRate, capacities[index])
		assert.Greater(t, found.LowestFailingRate, capacities[index])
		assert.Less(t, found.LowestFailingRate/found.HighestPassingRate, 1.06)
	}
}
