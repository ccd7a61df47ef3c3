package command

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func runWorkloadText(t *testing.T, text string) (report bench.Report) {
	path := filepath.Join(t.TempDir(), "workload.json")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	var stdout, stderr strings.Builder
	exitStatus := Run([]string{"run", path, "--bellstore", harness.Binary, "--dir", t.TempDir(), "--concurrency", "8", "--json"}, &stdout, &stderr)
	if strings.Contains(stderr.String(), "cold mode needs") {
		t.Skip(stderr.String())
	}
	require.Zero(t, exitStatus, stderr.String())
	require.NoError(t, json.Unmarshal([]byte(stdout.String()), &report))
	return report
}

func TestEveryBackgroundOperationRuns(t *testing.T) {
	t.Parallel()
	report := runWorkloadText(t, `{"dataset": {"image_count": 50}, "traffic": {"duration_s": 4, "rate_per_s": 20, "read_weight": 1},
		"background": [
			{"operation": "delete", "interface": "http", "one_server": true, "closed_loop_concurrency": 4, "dataset": {"image_count": 8}},
			{"operation": "upload", "rate_per_s": 2, "dataset": {"image_count": 1}},
			{"operation": "read", "rate_per_s": 2},
			{"operation": "read_unknown_volume", "interface": "http", "rate_per_s": 4, "duration_s": 2},
			{"operation": "stalled_read", "closed_loop_concurrency": 8},
			{"operation": "stalled_upload", "closed_loop_concurrency": 8}]}`)
	require.Len(t, report.Traffic.Jobs, 6)
	for _, job := range report.Traffic.Jobs {
		assert.Greater(t, job.OperationCount, job.FailedCount, job.Name)
		assert.LessOrEqual(t, job.OperationCount, 8, job.Name)
	}
	assert.Equal(t, 50+8+1+8-report.Traffic.Jobs[1].FailedCount, report.AuditedCount, "the streams' photos are audited")
	assert.Positive(t, report.Traffic.Figures[bench.PeakMemoryFigure])
}

func TestTrafficLastsUntilItsJobsEnd(t *testing.T) {
	t.Parallel()
	report := runWorkloadText(t, `{"cluster": {"repair_delay_s": 0.1}, "dataset": {"image_count": 30}, "preparation": {"upload_count": 10, "delete_count": 3},
		"traffic": {"duration_s": 600, "min_duration_s": 1, "rate_per_s": 20, "read_weight": 1},
		"faults": [{"at_s": 0, "action": "compact"}, {"at_s": 0, "action": "seal"},
			{"at_s": 1, "action": "kill", "select": "holders_of_hottest"}, {"at_s": 1, "action": "await_repair"}]}`)
	require.Len(t, report.Traffic.Jobs, 3)
	for _, job := range report.Traffic.Jobs {
		assert.Positive(t, job.Rate, job.Name)
		assert.False(t, job.IsUnfinished, job.Name)
		assert.LessOrEqual(t, job.OffsetSeconds+job.Seconds, report.Traffic.Figures["duration_s"]+0.01, job.Name)
	}
	assert.Less(t, float64(report.Traffic.Figures["duration_s"]), 600.0)
}

func TestUnfinishedJobEndsWithTheTraffic(t *testing.T) {
	t.Parallel()
	report := runWorkloadText(t, `{"dataset": {"image_count": 30}, "traffic": {"duration_s": 1, "rate_per_s": 20, "read_weight": 1},
		"faults": [{"at_s": 1, "action": "move_pieces", "fraction": 0.5}], "expect": {"allow_unfinished_jobs": true}}`)
	require.Len(t, report.Traffic.Jobs, 1)
	assert.True(t, report.Traffic.Jobs[0].IsUnfinished)
}

func TestColdModeReadsFromTheDevice(t *testing.T) {
	t.Parallel()
	report := runWorkloadText(t, `{"cluster": {"page_cache_mib": 1, "disk_reads_per_s": 1000}, "dataset": {"image_count": 300},
		"traffic": {"duration_s": 2, "rate_per_s": 50, "read_weight": 1}}`)
	assert.Greater(t, float64(report.Traffic.Figures[bench.DeviceReadsFigure]), 0.5)
}
