package cli

import (
	"bytes"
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
