// Package mutation_test checks the checkers: it plants bugs in the source, through a build overlay,
// and requires the simulation and bellbench to report them.
//
// One build holds every mutation, and an environment variable activates one of them.
package mutation_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	moduleRoot       = "../.."
	mutationVariable = "ACTIVE_MUTATION"
	// switchSource is added to each mutated package.
	switchSource = `package %s

import "os"

var activeMutation = os.Getenv(%q)

func selectMutant[T any](name string, original, mutant T) T {
	if activeMutation == name {
		return mutant
	}
	return original
}
`
)

// edit encloses a piece of source in prefix and suffix. prefix has a %q for the name of the mutation.
type edit struct {
	// path is relative to internal/.
	path string
	// pattern must occur exactly once in path. If it has a part between « and », only that part is enclosed.
	pattern        string
	prefix, suffix string
}

func assumeTrue(path, condition string) []edit {
	return []edit{{path, condition, "(activeMutation == %q || (", "))"}}
}

func assumeFalse(path, condition string) []edit {
	return []edit{{path, condition, "(activeMutation != %q && (", "))"}}
}

// replaceValue evaluates both expressions, so neither may have a side effect.
func replaceValue(path, expression, replacement string) []edit {
	return []edit{{path, expression, "selectMutant(%q, ", ", " + replacement + ")"}}
}

// skipCall replaces a call that returns an error by nil.
func skipCall(path, call string) []edit {
	return []edit{{path, call, "func() error { if activeMutation == %q { return nil }; return ", " }()"}}
}

// span is an edit at byte offsets of its file.
type span struct {
	start, end     int
	prefix, suffix string
}

func locateEdit(t *testing.T, name string, e edit, source string) span {
	before, rest, isMarked := strings.Cut(e.pattern, "«")
	if !isMarked {
		before, rest = "", e.pattern
	}
	enclosed, after, _ := strings.Cut(rest, "»")
	text := before + enclosed + after
	require.Equal(t, 1, strings.Count(source, text), "occurrences of %q in %s: update mutation %q to the new source", text, e.path, name)
	start := strings.Index(source, text) + len(before)
	return span{start, start + len(enclosed), fmt.Sprintf(e.prefix, name), e.suffix}
}

// encloseSpans requires any two spans to be disjoint or nested.
func encloseSpans(source string, spans []span) string {
	slices.SortFunc(spans, func(a, b span) int {
		return cmp.Or(cmp.Compare(b.end-b.start, a.end-a.start), cmp.Compare(a.prefix, b.prefix))
	})
	prefixes, suffixes := map[int]string{}, map[int]string{}
	for _, s := range spans {
		prefixes[s.start], suffixes[s.end] = prefixes[s.start]+s.prefix, s.suffix+suffixes[s.end]
	}
	var result strings.Builder
	for offset := range len(source) {
		result.WriteString(suffixes[offset] + prefixes[offset] + source[offset:offset+1])
	}
	return result.String()
}

// writeOverlay returns the path of a file for the -overlay flag of the go command.
func writeOverlay(t *testing.T, mutations map[string][]edit) string {
	sources, spans := map[string]string{}, map[string][]span{}
	for name, edits := range mutations {
		for _, e := range edits {
			path, err := filepath.Abs(filepath.Join(moduleRoot, "internal", e.path))
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			sources[path], spans[path] = string(source), append(spans[path], locateEdit(t, name, e, string(source)))
		}
	}
	replacements := map[string]string{}
	for path, source := range sources {
		directory := filepath.Dir(path)
		replacements[path] = writeTemporaryFile(t, encloseSpans(source, spans[path]))
		replacements[filepath.Join(directory, "mutation.go")] = writeTemporaryFile(t, fmt.Sprintf(switchSource, filepath.Base(directory), mutationVariable))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	return writeTemporaryFile(t, string(overlay))
}

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "overlay")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// buildBinary runs goArguments, such as "build", on packagePath with mutations, and returns the path of the program.
func buildBinary(t *testing.T, packagePath string, mutations map[string][]edit, goArguments ...string) string {
	binary := filepath.Join(t.TempDir(), filepath.Base(packagePath))
	flags := []string{"-overlay", writeOverlay(t, mutations), "-buildvcs=false", "-ldflags=-s", "-o", binary, packagePath}
	command := exec.CommandContext(t.Context(), "go", slices.Concat(goArguments, flags)...)
	command.Dir = moduleRoot
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

// newMutantCommand activates mutationName, which may be empty, in binary and its child processes.
func newMutantCommand(t *testing.T, mutationName, binary string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), binary, arguments...)
	command.Env = append(os.Environ(), mutationVariable+"="+mutationName)
	return command
}
