package product

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestInitRunsOnlyOnceAndAcceptsNoID(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "master")
	runInit := func(environment string, arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), harness.Binary, append([]string{"master", "init", "--dir", directory}, arguments...)...)
		command.Env = append(os.Environ(), environment)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	output, err := runInit("BELLSTORE_CLUSTER_ID=0123456789abcdef")
	require.Error(t, err)
	assert.Contains(t, output, "that cluster exists")
	output, err = runInit("BELLSTORE_CLUSTER_ID=", "--cluster-id", "0123456789abcdef")
	require.Error(t, err)
	assert.Contains(t, output, "unknown flag")
	require.NoDirExists(t, directory)

	output, err = runInit("BELLSTORE_CLUSTER_ID=")
	require.NoError(t, err, output)
	assert.Regexp(t, "^[0-9a-f]{16}\n$", output)
	output, err = runInit("BELLSTORE_CLUSTER_ID=")
	require.Error(t, err)
	assert.Contains(t, output, "is not empty")
}

func TestNodesNeedTheirClusterIDOnlyOnEmptyDirectories(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1, ServerCount: 14})
	var status struct {
		Cluster string `json:"cluster_id"`
	}
	output, _ := cluster.TryCommand("status", "--json") // The exit status is the health.
	require.NoError(t, json.Unmarshal([]byte(output), &status))
	require.Equal(t, cluster.ID().String(), status.Cluster)

	master, server, otherID := cluster.Masters()[0], cluster.Servers()[0], (^cluster.ID()).String()
	cluster.KillNodes(master, server)
	for node, arguments := range map[*localcluster.Node][]string{master: {"master"}, server: {"server", "--masters", master.Address}} {
		arguments = append(arguments, "--listen", node.Address, "--dir")
		_, err := cluster.TryCommand(append(arguments, t.TempDir())...)
		require.ErrorContains(t, err, "no cluster ID: set --cluster-id")
		_, err = cluster.TryCommand(append(arguments, node.Directory, "--cluster-id", otherID)...)
		require.ErrorContains(t, err, "to cluster "+status.Cluster+", but --cluster-id is "+otherID)
	}
	for directory, expected := range map[string]string{master.Directory: "but --cluster-id is", server.Directory: "belongs to server", t.TempDir(): "0 of 0 known servers"} {
		_, err := cluster.TryCommand("master", "recover", "--dir", directory, "--cluster-id", otherID)
		require.ErrorContains(t, err, expected)
	}

	for _, node := range []*localcluster.Node{master, server} {
		argv := strings.Fields(strings.Replace(strings.Join(node.Argv, " "), "--cluster-id "+status.Cluster, "", 1))
		require.Len(t, argv, len(node.Argv)-2)
		process, err := localcluster.StartProcess(argv, nil, cluster.LogPath(node))
		require.NoError(t, err)
		defer func() { assert.NoError(t, process.Kill()) }()
	}
	cluster.WaitUntil(func() error {
		_, err := cluster.TryCommand("seal", "--all", "--wait")
		return err
	})
}
