package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeyReloadWarningUsesTheLoggerOfTheNode(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	synctest.Test(t, func(t *testing.T) {
		flags := &nodeFlags{keyFile: filepath.Join(t.TempDir(), "cluster.key")}
		require.NoError(t, os.WriteFile(flags.keyFile, []byte(strings.Repeat("ab", 32)), 0o600))
		security, err := flags.loadSecurity()
		require.NoError(t, err)
		var stderr bytes.Buffer
		flags.newLogger(&printer{stderr: &stderr})
		require.NoError(t, os.Remove(flags.keyFile))
		time.Sleep(time.Minute)
		security.Keys.SigningKeyID()
		require.Contains(t, stderr.String(), `"msg":"key file reload failed`)
	})
}

// blockedWriter accepts no write until unblocked is closed.
type blockedWriter struct {
	unblocked chan struct{}
	written   strings.Builder
}

func (w *blockedWriter) Write(data []byte) (int, error) {
	<-w.unblocked
	return w.written.Write(data)
}

func TestBlockedStandardErrorDoesNotBlockANode(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	synctest.Test(t, func(t *testing.T) {
		stderr := &blockedWriter{unblocked: make(chan struct{})}
		logger := (&nodeFlags{}).newLogger(&printer{stderr: stderr})
		const lineCount = 10_000
		startTime := time.Now()
		for index := range lineCount {
			logger.Info("line", "index", index)
		}
		require.Less(t, time.Since(startTime), time.Second)

		close(stderr.unblocked)
		synctest.Wait()
		logger.Info("line", "index", lineCount)
		nextIndex := 0
		for line := range strings.Lines(stderr.written.String()) {
			var record struct {
				Index     int `json:"index"`
				LineCount int `json:"line_count"`
			}
			require.NoError(t, json.Unmarshal([]byte(line), &record))
			if record.LineCount == 0 {
				require.Equal(t, nextIndex, record.Index)
			}
			nextIndex += max(record.LineCount, 1)
		}
		require.Equal(t, lineCount+1, nextIndex, "each line is written in order, or counted as dropped")
		require.Contains(t, stderr.written.String(), "log lines were dropped")
	})
}

func TestNodeWithAnErrorExitsAlthoughStandardErrorIsBlocked(t *testing.T) {
	stderr := &blockedWriter{unblocked: make(chan struct{})}
	defer close(stderr.unblocked)
	code := make(chan int, 1)
	go func() { code <- Run([]string{"server"}, io.Discard, stderr) }()
	select {
	case actual := <-code:
		require.EqualValues(t, exitUsage, actual)
	case <-time.After(30 * time.Second):
		require.Fail(t, "Run has not returned")
	}
}
