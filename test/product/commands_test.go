package product_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func runJSONCommand[Result any](cluster *harness.Cluster, arguments ...string) (result Result) {
	cluster.T.Helper()
	require.NoError(cluster.T, json.Unmarshal([]byte(cluster.RunCommand(append(arguments, "--json")...)), &result))
	return result
}

func TestPhotoCommands(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{})
	directory, manifest := t.TempDir(), filepath.Join(t.TempDir(), "manifest.tsv")
	for size := range 200 {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("photo %d.png", size)), harness.GenerateContent(size), 0o644))
	}
	output, err := cluster.TryCommand("put", directory, "--manifest", manifest)
	assert.Equal(t, 1, getExitCode(t, err))
	assert.ErrorContains(t, err, "photo 0.png")
	lines := slices.Sorted(strings.Lines(output))
	require.Len(t, lines, 199)
	require.NoError(t, os.Remove(filepath.Join(directory, "photo 0.png")))
	assert.Equal(t, lines, slices.Sorted(strings.Lines(cluster.RunCommand("put", directory, "--manifest", manifest))))

	id, path, _ := strings.Cut(strings.TrimSpace(lines[0]), "\t")
	outputFile := filepath.Join(t.TempDir(), "photo")
	cluster.RunCommand("get", strings.ToUpper(id), "-o", outputFile)
	assert.Equal(t, readText(t, path), readText(t, outputFile))
	assert.Equal(t, readText(t, path), cluster.RunCommand("get", id))
	placement := runJSONCommand[client.Placement](cluster, "locate", id)
	assert.Contains(t, cluster.RunCommand("locate", id), cluster.FindServer(placement.Members[13].Server).Address)

	cluster.RunCommand("delete", id, id)
	_, err = cluster.TryCommand("get", id, "-o", outputFile)
	assert.Equal(t, 1, getExitCode(t, err))
	assert.Equal(t, readText(t, path), readText(t, outputFile), "a failed get must leave the file unchanged")

	output, err = cluster.TryCommand("put", directory, "--manifest", manifest)
	assert.ErrorContains(t, err, path+": check the ID in the manifest")
	assert.Equal(t, lines[1:], slices.Sorted(strings.Lines(output)))
	output, err = harness.Start(t, localcluster.Config{}).TryCommand("put", directory, "--manifest", manifest)
	assert.ErrorContains(t, err, "another cluster")
	assert.Empty(t, output)
}

func TestOperatorCommands(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{})
	photos := cluster.UploadPhotos(40)
	cluster.DeletePhotos(photos[0])
	drainedServer := cluster.Servers()[0]
	for _, arguments := range [][]string{
		{"seal", "--all"}, {"scrub", cluster.Locate(photos[1]).Volume}, {"compact", "--all"},
		{"rebalance", "--fraction", "0.05"}, {"drain", "http://" + drainedServer.Address},
	} {
		status := runJSONCommand[protocol.OperationStatus](cluster, append(arguments, "--wait")...)
		assert.True(t, status.IsDone, arguments)
	}
	for _, server := range runJSONCommand[protocol.ClusterStatus](cluster, "status").Servers {
		assert.False(t, server.Address == drainedServer.Address && server.ShardCount > 0, "the drained server holds shards")
	}
	cluster.VerifyPhotos(cluster.Servers()[1:]...)
}

func TestStatusAndCheckStopFollowFailures(t *testing.T) {
	t.Parallel()
	// The lost shards are mostly empty, so a spare server could replace one before the leader detects the fifth loss.
	cluster := harness.Start(t, localcluster.Config{ServerCount: clustermap.ShardCount})
	photo := cluster.UploadPhotos(1)[0]
	cluster.SealAll()
	members := cluster.ListMembers(photo)
	waitForVerdict := func(expectedPrefix string, expectedCode int, arguments ...string) {
		t.Helper()
		cluster.WaitUntil(func() error {
			output, err := cluster.TryCommand(arguments...)
			if code := getExitCode(t, err); code != expectedCode || !strings.HasPrefix(output, expectedPrefix) {
				return fmt.Errorf("%v: exit code %d, output %s", arguments, code, output)
			}
			return nil
		})
	}
	waitForVerdict("HEALTHY", 0, "status")
	waitForVerdict("SAFE", 0, "check-stop", members[0].ID)
	waitForVerdict("SAFE", 0, "check-stop", "--rack", "rack-0")
	waitForVerdict("UNSAFE", 4, "check-stop", "--rack", "rack-0", "--rack", "rack-1")

	cluster.Apply(cluster.Kill, members[0])
	waitForVerdict("DEGRADED", 3, "status")
	cluster.KillNodes(members[1:5]...)
	waitForVerdict("UNREADABLE", 4, "status")
	for _, master := range cluster.Masters() {
		_, body, err := cluster.SendRequest(master, http.MethodGet, "/dashboard/api/status", nil)
		require.NoError(t, err)
		assert.Regexp(t, `^{"health":"unreadable"`, string(body))
	}
}
