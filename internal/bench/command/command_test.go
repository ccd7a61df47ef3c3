package command

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

type commandResult struct {
	exitStatus int
	stderr     string

	Passed       bool
	PhotoCount   int `json:"photo_count"`
	AuditedCount int `json:"audited_count"`
	Traffic      struct {
		Figures map[string]float64
		Reads   struct{ Count int }
	}
}

func runCommand(t *testing.T, arguments ...string) (result commandResult) {
	var stdout, stderr strings.Builder
	result.exitStatus = Run(append(arguments, "--json"), &stdout, &stderr)
	result.stderr = stderr.String()
	if stdout.Len() > 0 {
		assert.NoError(t, json.Unmarshal([]byte(stdout.String()), &result))
	}
	return result
}

func writeWorkload(t *testing.T, durationSeconds int, faults string) string {
	path := filepath.Join(t.TempDir(), "workload.json")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"cluster": {"servers": 18, "racks": 18},
		"dataset": {"image_count": 200, "sizes": [{"weight": 1, "min_bytes": 1, "max_bytes": 50000}]},
		"traffic": {"duration_s": %d, "readers": 8, "rate_per_s": 100, "read_weight": 90, "upload_weight": 5, "delete_weight": 5, "range_read_fraction": 0.1},
		"faults": [%s]}`, durationSeconds, faults), 0o600))
	return path
}

func TestRunAppliesAndRecordsEveryAction(t *testing.T) {
	t.Parallel()
	workloadPath := writeWorkload(t, 6, `
		{"at_s": 0, "action": "corrupt_piece", "select": "holders_of_hottest"},
		{"at_s": 0, "action": "snapshot_disk", "select": "rack"},
		{"at_s": 0.5, "action": "pause", "select": "previous"}, {"at_s": 1, "action": "resume"},
		{"at_s": 1.5, "action": "restore_disk"},
		{"at_s": 2, "action": "kill", "select": "previous"}, {"at_s": 2.5, "action": "restart", "select": "previous"},
		{"at_s": 3, "action": "restart_new_address", "select": "previous"},
		{"at_s": 3.5, "action": "wipe_disk", "select": "previous"},
		{"at_s": 4, "action": "swap_addresses"},
		{"at_s": 4.5, "action": "kill_master"}, {"at_s": 5, "action": "restart_master"},
		{"at_s": 5.5, "action": "move_pieces", "fraction": 0.02}`)
	directory := t.TempDir()
	historyPath := filepath.Join(directory, "history")
	result := runCommand(t, "run", workloadPath, "--bellstore", harness.Binary, "--dir", directory, "--history", historyPath, "--concurrency", "8")
	require.Zero(t, result.exitStatus, result.stderr)
	assert.Equal(t, result.PhotoCount, result.AuditedCount)
	assert.Positive(t, result.Traffic.Figures["server_cpu_us_per_read"])
	assert.Contains(t, result.Traffic.Figures, "master_lookups")
	assert.Contains(t, result.Traffic.Figures, "shard_bytes_per_byte_served")

	h, err := history.Format.Load(historyPath)
	require.NoError(t, err)
	assert.Len(t, h.Faults, 13)
	observations := map[string]bool{}
	for _, outage := range h.Outages {
		assert.NotEqual(t, history.Never, outage.End)
		observations[fmt.Sprint("new address ", outage.HasNewAddress)] = true
	}
	for _, file := range h.Files {
		observations[fmt.Sprint(file.Kind, " damaged ", file.IsDamaged)] = true
	}
	for _, expected := range []string{"new address true", "shards damaged true", "shards damaged false", "journals damaged false"} {
		assert.Contains(t, observations, expected)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Len(t, entries, 1, "the cluster's data is removed")
}

func TestSeveralDriversRunPhasesSeparately(t *testing.T) {
	t.Parallel()
	directory, workloadPath := t.TempDir(), writeWorkload(t, 2, "")
	getPath := func(name string, index int) string { return filepath.Join(directory, fmt.Sprint(name, index)) }
	require.NoError(t, auth.GenerateKeyFile(getPath("key", 0)))
	cluster := harness.Start(t, localcluster.Config{KeyFile: getPath("key", 0)})
	var historyPaths []string
	for _, phase := range []string{"load", "traffic", "audit"} {
		var drivers sync.WaitGroup
		start := fmt.Sprint(time.Now().Unix() + 4)
		for index := range 2 {
			historyPaths = append(historyPaths, getPath(phase, index))
			arguments := []string{
				"run", workloadPath, "--endpoints", cluster.Servers()[index].Address, "--token", cluster.Token, "--phases", phase, "--concurrency", "8",
				"--driver-index", fmt.Sprint(index), "--driver-count", "2", "--dataset", getPath("dataset", index), "--history", getPath(phase, index),
			}
			if phase == "traffic" {
				arguments = append(arguments, "--other-datasets", getPath("dataset", 1-index), "--start-at", start)
			}
			drivers.Go(func() {
				result := runCommand(t, arguments...)
				assert.Zero(t, result.exitStatus, result.stderr)
			})
		}
		drivers.Wait()
	}
	result := runCommand(t, append([]string{"check", "--workload", workloadPath}, historyPaths...)...)
	require.True(t, result.Passed, result.stderr)
	assert.Greater(t, result.PhotoCount, 200)
	assert.Equal(t, result.PhotoCount, result.AuditedCount)
	assert.InDelta(t, 190, result.Traffic.Reads.Count, 20)

	result = runCommand(t, "check", getPath("traffic", 0))
	assert.Equal(t, 1, result.exitStatus)
	assert.Contains(t, result.stderr, "the file of a driver is missing")
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	workloadPath := writeWorkload(t, 1, "")
	for expected, arguments := range map[string][]string{
		"give --bellstore":          {"run", workloadPath},
		`--phases is "sael"`:        {"run", workloadPath, "--phases", "Load, sael"},
		"--driver-index is 2":       {"run", workloadPath, "--driver-index", "2"},
		"is not a valid":            {"check", workloadPath},
		"at least one of":           {"compare"},
		"--weed needs the path":     {"compare", "--systems", "seaweedfs"},
		`--measures is "speed"`:     {"compare", "--measures", "speed"},
		"needs --weed or --bad-day": {"compare", "--bellstore", harness.Binary},
	} {
		result := runCommand(t, arguments...)
		assert.Equal(t, 1, result.exitStatus)
		assert.Contains(t, result.stderr, expected)
	}
}
