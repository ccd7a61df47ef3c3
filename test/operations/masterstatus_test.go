package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func waitForEvent(cluster *harness.Cluster, message string) {
	cluster.T.Helper()
	cluster.WaitUntil(func() error {
		if !slices.ContainsFunc(getStatus(cluster).Events, func(event protocol.Event) bool { return event.Message == message }) {
			return fmt.Errorf("no event says %q", message)
		}
		return nil
	})
}

func TestDeadMasterShowsInStatusEventsAndMetrics(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{})
	// The first dies as a follower and the second as the leader, which its successor has never heard from.
	for _, isLeader := range []bool{false, true} {
		leader, masters := findLeader(cluster), cluster.Masters()
		dead := masters[slices.IndexFunc(masters, func(node *localcluster.Node) bool { return (node == leader) == isLeader })]
		cluster.Apply(cluster.Kill, dead)
		waitForEvent(cluster, "master "+dead.Address+" is down")

		output, err := cluster.TryCommand("status")
		exitErr, hasExited := errors.AsType[*exec.ExitError](err)
		require.True(t, hasExited, output)
		assert.Equal(t, 3, exitErr.ExitCode())
		assert.Regexp(t, `^DEGRADED: .* cannot reach 1 master\.`, output)
		assert.Regexp(t, dead.Address+` +down `, output)
		for _, master := range getStatus(cluster).MasterStatuses {
			assert.Equal(t, master.Address == dead.Address, master.Role == protocol.RoleDown, "%+v", master)
		}
		_, metrics, err := cluster.SendRequest(findLeader(cluster), http.MethodGet, "/metrics", nil)
		require.NoError(t, err)
		assert.Contains(t, string(metrics), "\nbellstore_master_masters{state=\"down\"} 1\n")

		cluster.RestartNodes(dead)
		cluster.RunCommand("status")
		waitForEvent(cluster, "master "+dead.Address+" has returned")
	}
}

func TestStatusShowsTheVersionAndTheSigningKeyOfEveryNode(t *testing.T) {
	t.Parallel()
	keyFile, newKeyFile := generateKeyFile(t), generateKeyFile(t)
	cluster := harness.Start(t, localcluster.Config{KeyFile: keyFile})
	versionFields := strings.Fields(cluster.RunCommand("--version"))
	waitForSigningKey := func(path string) {
		keys, err := auth.LoadKeyring(path)
		require.NoError(t, err)
		expected := protocol.NodeInfo{ProgramVersion: versionFields[len(versionFields)-1], SigningKeyID: keys.SigningKeyID()}
		cluster.WaitUntil(func() error {
			output := cluster.RunCommand("status")
			if strings.Count(output, expected.SigningKeyID) != len(cluster.Endpoints()) {
				return fmt.Errorf("not every node signs with key %s:\n%s", expected.SigningKeyID, output)
			}
			return nil
		})
		status := getStatus(cluster)
		assert.Equal(t, expected, status.MasterStatuses[2].NodeInfo)
		assert.Equal(t, expected, status.Servers[0].NodeInfo)
	}
	waitForSigningKey(keyFile)
	require.NoError(t, renameio.WriteFile(keyFile, []byte(readFile(t, newKeyFile)+readFile(t, keyFile)), 0o600))
	waitForSigningKey(newKeyFile)
}
