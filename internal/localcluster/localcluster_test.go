package localcluster

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// buildScriptConfig returns a configuration whose nodes run script. $1 is the role.
func buildScriptConfig(t *testing.T, script string) Config {
	return Config{Binary: "sh", CommandPrefix: []string{"sh", "-c", script}, Directory: t.TempDir()}
}

func TestStartQuotesLogOfExitedNode(t *testing.T) {
	_, err := Start(t.Context(), buildScriptConfig(t, `[ "$1" = server ] && exec sleep 600; echo invalid flag; exit 7`))
	assert.ErrorContains(t, err, "exited during start-up (exit status 7)")
	assert.ErrorContains(t, err, "invalid flag")
}

func TestStartRefusesTakenPort(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	config := buildScriptConfig(t, "exit 1")
	config.BasePort = listener.Addr().(*net.TCPAddr).Port
	_, err = Start(t.Context(), config)
	assert.ErrorIs(t, err, syscall.EADDRINUSE)
}

func TestCanceledStartStopsPausedNodes(t *testing.T) {
	config := buildScriptConfig(t, `echo $$ >> "$PID_FILE"; kill -STOP $$; exec sleep 600`)
	pidFile := filepath.Join(config.Directory, "pids")
	config.Environment = []string{"PID_FILE=" + pidFile}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := Start(ctx, config)
		result <- err
	}()
	var pids []string
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(pidFile)
		pids = strings.Fields(string(content))
		return len(pids) == DefaultMasterCount+DefaultServerCount
	}, time.Minute, pollInterval)

	_, err := Start(t.Context(), config)
	assert.ErrorContains(t, err, "locked by another process")

	cancel()
	assert.ErrorIs(t, <-result, context.Canceled)
	for _, pid := range pids {
		assert.NoDirExists(t, "/proc/"+pid)
	}
}

func TestAllocatorsNeverShareAPort(t *testing.T) {
	seen := map[string]bool{}
	for range 4 {
		allocator := newPortAllocator(0)
		t.Cleanup(func() { assert.NoError(t, allocator.releasePorts()) })
		for range 3 * portBlockSize {
			address, err := allocator.allocateAddress()
			require.NoError(t, err)
			require.False(t, seen[address], address)
			seen[address] = true
		}
	}
}
