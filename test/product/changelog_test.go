package product_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/harness"
)

// A node with --tls-cert keeps presenting it, so its callers must keep the operator's CA.
func TestUpgradeStepKeepsTheOperatorsOwnCA(t *testing.T) {
	step := regexp.MustCompile("`(bellstore ca [^`]*ca\\.crt)`").FindStringSubmatch(readText(t, repositoryRoot, "CHANGELOG.md"))
	require.NotNil(t, step)
	command := exec.Command("sh", "-ec", "echo own CA > ca.crt; bellstore keygen cluster.key; "+step[1])
	command.Dir, command.Env = t.TempDir(), append(os.Environ(), "PATH="+filepath.Dir(harness.Binary))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, "^own CA\n-----BEGIN CERTIFICATE", readText(t, command.Dir, "ca.crt"))
}
