// Package mutation_test checks the checkers: it plants bugs in the source, through a build overlay,
// and requires the simulation and bellbench to report them.
package mutation_test

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const moduleRoot = "../.."

// edit replaces oldText, which must occur exactly once in path. path is relative to internal/.
type edit struct{ path, oldText, newText string }

// writeOverlay returns the path of a file for the -overlay flag of the go command.
func writeOverlay(t *testing.T, edits []edit) string {
	directory := t.TempDir()
	replacements := map[string]string{}
	for _, e := range edits {
		original, err := filepath.Abs(filepath.Join(moduleRoot, "internal", e.path))
		require.NoError(t, err)
		source, err := os.ReadFile(cmp.Or(replacements[original], original))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), e.oldText), "occurrences of %q in %s: update the mutation to the new source", e.oldText, e.path)
		replacements[original] = filepath.Join(directory, strings.ReplaceAll(e.path, "/", "_"))
		require.NoError(t, os.WriteFile(replacements[original], []byte(strings.Replace(string(source), e.oldText, e.newText, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	path := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(path, overlay, 0o600))
	return path
}

// buildBinary runs goArguments, such as "build", on packagePath with edits, and returns the path of the program.
func buildBinary(t *testing.T, packagePath string, edits []edit, goArguments ...string) string {
	binary := filepath.Join(t.TempDir(), filepath.Base(packagePath))
	flags := []string{"-overlay", writeOverlay(t, edits), "-buildvcs=false", "-ldflags=-s", "-o", binary, packagePath}
	command := exec.CommandContext(t.Context(), "go", slices.Concat(goArguments, flags)...)
	command.Dir = moduleRoot
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}
