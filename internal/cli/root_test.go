package cli

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

func runCommand(arguments ...string) (code exitCode, stdout, stderr string) {
	var stdoutBuffer, stderrBuffer strings.Builder
	code = exitCode(Run(arguments, &stdoutBuffer, &stderrBuffer))
	return code, stdoutBuffer.String(), stderrBuffer.String()
}

// useClosedEndpoint points the client commands at a port that refuses connections.
func useClosedEndpoint(t *testing.T) string {
	address := sockettest.ReserveAddress(t)
	t.Setenv("BELLSTORE_ENDPOINTS", address)
	return address
}

func TestUsageErrorsNameTheCause(t *testing.T) {
	useClosedEndpoint(t)
	t.Chdir(t.TempDir())
	for commandLine, expectedText := range map[string]string{
		"statsu":                   "Did you mean",
		"cluster down":             "unknown command",
		"get":                      "requires at least 1 arg",
		"get abc":                  "photo ID has 3 characters",
		"seal":                     "either --all or",
		"seal --all 0000000a":      "either --all or",
		"scrub xyz":                "not a volume ID",
		"move 0000000a 14 --to a":  "from 0 to 13",
		"move 0000000a 1":          `"to" not set`,
		"rebalance --fraction 5":   "from 0 to 1",
		"rebalance --fraction NaN": "from 0 to 1",
		"check-stop":               "at least one SERVER",
		"put --concurrency 0 a":    `"0" for "--concurrency"`,
		"status --endpoints host":  "not HOST:PORT",
		"status --timeout -1s":     "nonnegative duration",
		"cluster up --racks 0":     "--racks is 0",
		"master --dir d --listen :0 --volume-size 0":      "must not be 0",
		"master --dir d --listen :0 --require-read-token": "needs --key-file",

		"server --dir d --listen :0 --masters :1 --max-photo-size 1GiB": "maximum photo size",
	} {
		code, stdout, stderr := runCommand(strings.Fields(commandLine)...)
		assert.Equal(t, exitUsage, code, commandLine)
		assert.Empty(t, stdout, commandLine)
		assert.Contains(t, stderr, expectedText, commandLine)
	}
}

func TestUnreachableClusterNamesEndpoints(t *testing.T) {
	endpoint := useClosedEndpoint(t)
	for _, arguments := range [][]string{{"status"}, {"seal", "--all"}, {"get", photoid.ID{Volume: 1}.String()}, {"put", "root.go"}} {
		code, _, stderr := runCommand(append(arguments, "--json")...)
		assert.Equal(t, exitFailure, code)
		var failure struct{ Code, Message string }
		require.NoError(t, json.Unmarshal([]byte(stderr), &failure))
		assert.Equal(t, "unreachable", failure.Code)
		assert.Contains(t, failure.Message, endpoint)
		assert.NotContains(t, failure.Message, "cluster up", "the user has named an existing cluster")
	}
}

func TestKeygenAndToken(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "cluster.key")
	code, _, _ := runCommand("keygen", keyFile)
	require.Zero(t, code)
	code, _, _ = runCommand("keygen", keyFile)
	assert.NotZero(t, code, "keygen must not replace a key")

	t.Setenv("BELLSTORE_KEY_FILE", keyFile)
	t.Setenv("BELLSTORE_SCOPE", "admin")
	code, token, stderr := runCommand("token", "--scope", "Write", "--lifetime", "1h")
	require.Zero(t, code, stderr)
	keyring, err := auth.LoadKeyring(keyFile)
	require.NoError(t, err)
	credential, err := keyring.VerifyToken(strings.TrimSpace(token), 0)
	require.NoError(t, err)
	assert.NoError(t, keyring.Authorize(credential, auth.ScopeWrite))
	assert.Error(t, keyring.Authorize(credential, auth.ScopeAdmin), "the flag must override the variable")
}

func TestVersionAndCompletion(t *testing.T) {
	_, stdout, _ := runCommand("--version")
	assert.Regexp(t, `^bellstore version \S+`, stdout)
	_, stdout, _ = runCommand("completion", "bash")
	assert.Contains(t, stdout, "__start_bellstore")
	_, stdout, _ = runCommand("__complete", "token", "--scope", "")
	assert.Contains(t, stdout, "shards\n")
}

func TestServiceVariablesOfKubernetesStopNoNode(t *testing.T) {
	for name, value := range map[string]string{
		"BELLSTORE_MASTER_SERVICE_HOST": "192.0.2.1", "BELLSTORE_SERVICE_PORT": "9300", "BELLSTORE_MASTER_SERVICE_PORT_RPC": "9300",
		"BELLSTORE_MASTER_PORT": "tcp://192.0.2.1:9300", "BELLSTORE_PORT_9300_TCP": "tcp://192.0.2.1:9300", "BELLSTORE_MASTER_PORT_9300_TCP_PROTO": "tcp",
		"BELLSTORE_PORT": "9300",
	} {
		t.Setenv(name, value)
	}
	_, _, stderr := runCommand("server", "--dir", t.TempDir(), "--listen", ":0", "--masters", ":1")
	assert.Equal(t, 1, strings.Count(stderr, "matches no flag"), stderr)
	assert.Contains(t, stderr, `"BELLSTORE_PORT" matches no flag`)
}

func TestMistypedVariableStopsANode(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("BELLSTORE_MANIFEST", "a flag of another command")
	for _, name := range []string{"BELLSTORE_REQUIRE_READ_TOKENS", "bellstore_require_read_token", "BELLSTORE_REQUIRE-READ-TOKEN"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(name, "true")
			for _, commandLine := range []string{"master --dir d --listen :0", "server --dir d --listen :0 --masters :1", "cluster up"} {
				code, _, stderr := runCommand(strings.Fields(commandLine)...)
				assert.Equal(t, exitUsage, code, commandLine)
				assert.Contains(t, stderr, name+`" matches no flag; the nearest name is BELLSTORE_REQUIRE_READ_TOKEN`)
				assert.NotContains(t, stderr, "BELLSTORE_MANIFEST")
			}
		})
	}
	assert.NoDirExists(t, "d")
}
