package s3_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestClusterUpPrintsWorkingCommands(t *testing.T) {
	t.Parallel()
	findTool(t, "aws")
	directory := filepath.Join(t.TempDir(), "a cluster")
	basePort, reservation, err := localcluster.ReservePortBlock()
	require.NoError(t, err)
	defer reservation.Close()
	runCluster := func(run func(commands []string)) {
		logPath := filepath.Join(t.TempDir(), "log")
		argv := []string{findProgram(t, "bellstore"), "cluster", "up", "--s3", "--dir", directory, "--base-port", strconv.Itoa(basePort)}
		process, err := localcluster.StartProcess(argv, []string{"BELLSTORE_MASTERS=1"}, logPath)
		require.NoError(t, err)
		defer func() { assert.NoError(t, process.Kill()) }()
		var banner []byte
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			banner, _ = os.ReadFile(logPath)
			assert.Contains(t, string(banner), "Ctrl-C")
		}, harness.Timeout, 50*time.Millisecond)
		run(regexp.MustCompile(`(?m)^  (export AWS|aws ).*$`).FindAllString(string(banner), -1))
		require.NoError(t, syscall.Kill(process.PID(), syscall.SIGTERM))
		require.Eventually(t, func() bool { return syscall.Kill(process.PID(), 0) != nil }, harness.Timeout, 50*time.Millisecond)
	}
	runCluster(func(commands []string) { runTool(t, "bash", "-ec", strings.Join(commands, "\n")) })
	runCluster(func(commands []string) {
		download := strings.Replace(commands[1], "mb s3://photos", "cp s3://photos/cluster.json -", 1)
		assert.Contains(t, runTool(t, "bash", "-ec", commands[0]+"\n"+download), `"nodes"`)
	})
}

func TestClusterUpWithoutTheGatewayProgramStartsNoNode(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	output, err := exec.Command(harness.Binary, "cluster", "up", "--s3", "--dir", directory).CombinedOutput()
	assert.Error(t, err)
	assert.Contains(t, string(output), "go install ./cmd/...")
	assert.NoDirExists(t, directory)
}
