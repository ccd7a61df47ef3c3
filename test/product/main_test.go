// Package product_test checks the command line, the deployment files and the release archives on real processes.
package product_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/harness"
)

const repositoryRoot = "../.."

func TestMain(m *testing.M) { harness.Main(m) }

func readText(t *testing.T, pathElements ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(pathElements...))
	require.NoError(t, err)
	return string(content)
}

// runProgram runs argv in directory, requires success, and returns the combined output.
func runProgram(t *testing.T, directory string, argv ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func skipUnlessInstalled(t *testing.T, program string) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not on PATH", program)
	}
}

func getExitCode(t *testing.T, err error) int {
	t.Helper()
	if exitError, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return exitError.ExitCode()
	}
	require.NoError(t, err)
	return 0
}
