package product_test

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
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

const pollInterval = 50 * time.Millisecond

// clusterUp is a running "cluster up" command.
type clusterUp struct {
	process *localcluster.Process
	banner  string
	Nodes   []*localcluster.Node `json:"nodes"`
}

func startClusterUp(t *testing.T, program []string, directory string, flags ...string) *clusterUp {
	t.Helper()
	basePort, reservation, err := localcluster.ReservePortBlock()
	require.NoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	logPath := filepath.Join(t.TempDir(), "output")
	argv := slices.Concat(program, []string{"cluster", "up", "--dir", directory, "--base-port", strconv.Itoa(basePort)}, flags)
	process, err := localcluster.StartProcess(argv, nil, logPath)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, process.Kill()) })

	up := &clusterUp{process: process}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		up.banner = readText(t, logPath)
		assert.Contains(collect, up.banner, "Ctrl-C")
	}, harness.Timeout, pollInterval)
	require.NoError(t, json.Unmarshal([]byte(readText(t, directory, "cluster.json")), up))
	return up
}

// stopWithSignal signals the command, and waits until it and all nodes have exited.
func (u *clusterUp) stopWithSignal(t *testing.T, signal syscall.Signal) {
	t.Helper()
	require.NoError(t, syscall.Kill(u.process.PID(), signal))
	waitForExit(t, u.process.PID())
	for _, node := range u.Nodes {
		waitForExit(t, node.PID)
	}
}

func waitForExit(t *testing.T, pid int) {
	t.Helper()
	require.Eventually(t, func() bool {
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // Empty for a zombie.
		return len(commandLine) == 0
	}, harness.Timeout, pollInterval, "process %d is still running", pid)
}

func (u *clusterUp) checkBannerCommands(t *testing.T) {
	skipUnlessInstalled(t, "curl")
	_, commands, _ := strings.Cut(u.banner, "delete it:")
	commands, _, _ = strings.Cut(commands, "Press Ctrl-C")
	output := runProgram(t, t.TempDir(), "sh", "-ec", commands)
	assert.Regexp(t, `(?s)HTTP/\S+ 200.*\nidentical\n.*Servers +16 of 16 live`, output)
	assert.NotContains(t, output, `"code"`)
}

func TestClusterUpServesStopsAndReopens(t *testing.T) {
	t.Parallel()
	directory, program := filepath.Join(t.TempDir(), "user's data"), []string{harness.Binary}
	up := startClusterUp(t, program, directory, "--volume-size", "64 mib", "--repair-delay", "1h")
	require.Len(t, up.Nodes, 19)
	assert.Subset(t, up.Nodes[0].Argv, []string{"master", "67108864", "--repair-delay=1h0m0s"})
	t.Run("banner commands", up.checkBannerCommands)
	id, _, _ := strings.Cut(runProgram(t, ".", harness.Binary, "put", "main_test.go", "--endpoints", up.Nodes[0].Address), "\t")

	require.NoError(t, syscall.Kill(up.Nodes[5].PID, syscall.SIGSTOP))
	up.stopWithSignal(t, syscall.SIGINT)
	assert.NoFileExists(t, filepath.Join(directory, "cluster.json"))

	up = startClusterUp(t, program, directory)
	assert.Equal(t, readText(t, "main_test.go"), runProgram(t, ".", harness.Binary, "get", id, "--endpoints", up.Nodes[18].Address))
	require.NoError(t, syscall.Kill(up.Nodes[5].PID, syscall.SIGSTOP))
	up.stopWithSignal(t, syscall.SIGKILL)
}

func TestClusterUpEndsWithGoRun(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	program := []string{"env", "GOTMPDIR=" + t.TempDir(), "go", "run", repositoryRoot + "/cmd/bellstore"}
	startClusterUp(t, program, directory, "--masters", "1", "--servers", "14").stopWithSignal(t, syscall.SIGTERM)
}

func TestClusterUpWithKeyAndTLS(t *testing.T) {
	t.Parallel()
	keyFile := filepath.Join(t.TempDir(), "cluster.key")
	runProgram(t, ".", harness.Binary, "keygen", keyFile)
	// The certificate of httptest is self-signed and valid for 127.0.0.1.
	server := httptest.NewTLSServer(nil)
	server.Close()
	privateKey, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	certificateFile := writePEM(t, "CERTIFICATE", server.Certificate().Raw)

	up := startClusterUp(t, []string{harness.Binary}, t.TempDir(), "--key-file", keyFile, "--require-read-token",
		"--tls-cert", certificateFile, "--tls-ca", certificateFile, "--tls-key", writePEM(t, "PRIVATE KEY", privateKey))
	assert.Contains(t, up.banner, "https://"+up.Nodes[0].Address+"/dashboard/")
	t.Run("banner commands", up.checkBannerCommands)
	runProgram(t, ".", harness.Binary, "put", "main_test.go", "--endpoints", up.Nodes[0].Address, "--key-file", keyFile, "--tls-ca", certificateFile)
	up.stopWithSignal(t, syscall.SIGTERM)
}

func writePEM(t *testing.T, blockType string, content []byte) string {
	path := filepath.Join(t.TempDir(), "file.pem")
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600))
	return path
}
