package bulk

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/harness"
)

func (f *scriptFixture) runRestartScript(environment ...string) error {
	return runScriptOfPage(f.Cluster, f.directory, "operations.md", "Upgrade, or restart every node", environment...)
}

func TestRestartScriptStopsAtTheFirstFailure(t *testing.T) {
	f := startScriptFixture(t)
	path := f.wrapProgram("ssh", `echo "$5" >> restarts.txt; [ "$5" != "$FAILING_UNIT" ]`)
	f.writeFile("wrap-ssh/curl", "#!/bin/sh\nexit ${CURL_STATUS:-0}\n")
	require.Error(t, f.runRestartScript(path, "BELLSTORE_TIMEOUT=invalid"))
	require.Error(t, f.runRestartScript(path, "FAILING_UNIT=bellstore-master"))
	require.Equal(t, "bellstore-master\n", readFile(t, f.getPath("restarts.txt")))
	require.ErrorContains(t, f.runRestartScript(path, "CURL_STATUS=22"), "is not ready")
	require.NoError(t, f.runRestartScript(path))
	require.Equal(t, len(f.Servers()), strings.Count(readFile(t, f.getPath("restarts.txt")), "bellstore-server"))
}

func TestKeyRotationScriptCreatesANewKeyEachTime(t *testing.T) {
	t.Parallel()
	f := &scriptFixture{Cluster: &harness.Cluster{T: t}, directory: t.TempDir()}
	require.NoError(t, exec.Command(harness.Binary, "keygen", f.getPath("cluster.key")).Run())
	rotateKey := func(catBody string) error {
		command := exec.Command("sh", "-c", readDocumentedScript(t, "operations.md", "Rotate the key and renew certificates"))
		command.Dir, command.Env = f.directory, append(os.Environ(), f.wrapProgram("cat", catBody))
		return command.Run()
	}
	keys := []string{readFile(t, f.getPath("cluster.key"))}
	for range 2 {
		require.NoError(t, rotateKey(`exec cat "$@"`))
		key := readFile(t, f.getPath("cluster.key"))
		require.False(t, slices.Contains(keys, key))
		keys = append(keys, key)
	}
	require.Error(t, rotateKey("exit 1"))
	require.Equal(t, keys[2], readFile(t, f.getPath("cluster.key")))
}
