// Package bulk tests the commands and the scripts of docs/bulk.md on real processes.
package bulk

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// newCommand returns a command whose environment selects cluster, and has bellstore on its PATH.
func newCommand(cluster *harness.Cluster, directory string, argv ...string) *exec.Cmd {
	command := exec.CommandContext(cluster.T.Context(), argv[0], argv[1:]...)
	command.Dir = directory
	command.Env = append(os.Environ(), "BELLSTORE_ENDPOINTS="+strings.Join(cluster.Endpoints(), ","), "BELLSTORE_TOKEN="+cluster.Token,
		"PATH="+filepath.Dir(harness.Binary)+string(os.PathListSeparator)+os.Getenv("PATH"))
	return command
}

// readDocumentedScript returns the first shell block after a heading of a page in docs/.
func readDocumentedScript(t testing.TB, page, heading string) string {
	_, section, _ := strings.Cut(readFile(t, "../../docs", page), "## "+heading+"\n")
	script := regexp.MustCompile("(?s)```(?:ba)?sh\n(.*?)```").FindStringSubmatch(section)
	require.NotNil(t, script, heading)
	return script[1]
}

// runDocumentedScript runs a script of docs/bulk.md.
func runDocumentedScript(cluster *harness.Cluster, directory, heading string) error {
	return runScriptOfPage(cluster, directory, "bulk.md", heading)
}

func runScriptOfPage(cluster *harness.Cluster, directory, page, heading string, environment ...string) error {
	command := newCommand(cluster, directory, "bash", "-c", readDocumentedScript(cluster.T, page, heading))
	command.Env = append(command.Env, environment...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", heading, err, output)
	}
	return nil
}

// killAfterLines sends SIGKILL to command once it has printed lineCount lines.
func killAfterLines(t *testing.T, command *exec.Cmd, lineCount int) {
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(stdout)
	for range lineCount {
		require.True(t, lines.Scan())
	}
	require.NoError(t, command.Process.Kill())
	require.ErrorContains(t, command.Wait(), "killed")
}

func readFile(t testing.TB, pathElements ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(pathElements...))
	require.NoError(t, err)
	return string(content)
}

// parseTable maps the first column of text to the second, and requires that the first is unique.
func parseTable(t testing.TB, text string) map[string]string {
	t.Helper()
	table := map[string]string{}
	for line := range strings.Lines(text) {
		first, second, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		_, isRepeated := table[first]
		require.False(t, isRepeated, "%s is repeated", first)
		table[first] = second
	}
	return table
}

// buildListing returns the table that list must print for photos.
func buildListing(photos []*harness.Photo) map[string]string {
	table := map[string]string{}
	for _, photo := range photos {
		table[photo.ID.String()] = fmt.Sprint(len(photo.Content))
	}
	return table
}

func getPhoto(cluster *harness.Cluster, idText string) *client.Photo {
	id, err := client.ParseID(idText)
	require.NoError(cluster.T, err)
	photo, err := cluster.Client.Get(cluster.T.Context(), id)
	require.NoError(cluster.T, err)
	return photo
}
