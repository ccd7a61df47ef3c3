package workload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const workloadDirectory = "../../../workloads/"

func TestShippedWorkloadsAreValid(t *testing.T) {
	paths, err := filepath.Glob(workloadDirectory + "*.json")
	require.NoError(t, err)
	suitePaths, err := filepath.Glob(workloadDirectory + "*/*.json")
	paths = append(paths, suitePaths...)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		workload, err := Load(path)
		require.NoError(t, err)
		assert.Equal(t, filepath.Base(path), workload.Name+".json")
	}
}

func TestParseNamesTheInvalidValue(t *testing.T) {
	content, err := os.ReadFile(workloadDirectory + "bad-day.json")
	require.NoError(t, err)
	for _, test := range []struct{ original, replacement, expected string }{
		{`"seed"`, `"sed"`, `unknown field "sed"`},
		{`"seed": 1,`, `"seed": 1`, "line 2"},
		{`2000}}`, `2000}} {}`, "after the JSON object"},
		{`"servers": 30`, `"servers": 13`, "cluster.servers is 13"},
		{`"servers": 30`, `"servers": "30"`, "cluster.servers"},
		{`"max_bytes": 200000`, `"max_bytes": 5`, "dataset.sizes[0].max_bytes is 5"},
		{`"readers": 1000`, `"rate_per_s": 5`, "exactly one of"},
		{`"readers": 1000`, `"interface": "grpc"`, `traffic.interface is "grpc"`},
		{`"zipf"`, `"hotspot"`, "positive hot_keys"},
		{`"kill"`, `"reboot"`, `action is "reboot"`},
		{`"kill"`, `"restore_disk"`, "earlier snapshot_disk"},
		{`"random"`, `"previous"`, "earlier server fault"},
		{`"random"`, `"any"`, `select is "any"`},
		{`"count": 2`, `"count": 31`, "count is 31"},
		{`"at_s": 20`, `"at_s": 61`, "at_s is 61"},
		{`"fraction": 0.05`, `"fraction": 0`, "fraction is required"},
		{`"readers": 1000`, `"min_duration_s": 61`, "traffic.min_duration_s is 61"},
		{`"faults"`, `"background": [{"operation": "delete", "rate_per_s": 1}], "faults"`, "background[0].dataset is required"},
		{`"faults"`, `"background": [{"operation": "read", "load_fraction_of_healthy_peak": 0.4}], "faults"`, "needs a lower, positive value"},
		{`"window_s": 10`, `"window_s": 0`, "expect.window_s is 0"},
	} {
		_, err := Parse([]byte(strings.Replace(string(content), test.original, test.replacement, 1)))
		assert.ErrorContains(t, err, test.expected)
	}
}
