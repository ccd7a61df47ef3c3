package faults

import (
	"context"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// startFilledCluster starts 3 masters and stores sealed, unsealed and deleted photos.
func startFilledCluster(t *testing.T) *cluster {
	c := startCluster(t, localcluster.Config{MasterCount: 3, RepairDelay: shortRepairDelay})
	c.DeletePhotos(c.UploadPhotos(12)[:2]...)
	c.SealAll()
	c.DeletePhotos(c.UploadPhotos(12)[:2]...)
	return c
}

func (c *cluster) restartOnNewAddress(node *localcluster.Node) error {
	address, err := c.AllocateAddress()
	if err != nil {
		return err
	}
	return c.RestartAt(node, address)
}

func removeDirectory(node *localcluster.Node) error { return os.RemoveAll(node.Directory) }

// waitUntilListening does not wait for readiness, because the read bound holds once 10 shards are reachable.
func (c *cluster) waitUntilListening(nodes ...*localcluster.Node) {
	c.T.Helper()
	for _, node := range nodes {
		c.WaitUntil(func() error {
			_, _, err := c.SendRequest(node, http.MethodGet, "/healthz", nil)
			return err
		})
	}
}

func TestMovedServersFindEachOtherThroughOneLateNode(t *testing.T) {
	runCases(t, map[string]bool{"server": false, "master without a leader": true}, func(t *testing.T, isMaster bool) {
		c := startFilledCluster(t)
		paused := c.listRacks()[c.Servers()[0].Rack]
		running := c.ListServersExcept(paused...)
		late := running[0]
		if isMaster {
			late = c.Masters()[0]
		}
		moved := c.ListServersExcept(append(paused, late)...)
		c.Apply(c.Pause, slices.Concat(c.Masters(), paused)...)
		c.KillNodes(append(moved, late)...)
		c.Apply(c.restartOnNewAddress, moved...)
		for _, server := range moved {
			c.waitUntilListening(server)
		}
		// The isolated servers finish their first rounds of gossip, and their catch-up times out.
		time.Sleep(5 * time.Second)
		c.Apply(c.Restart, late)
		c.waitUntilListening(late)
		c.VerifyPhotos(running...)
	})
}

func TestWipedMasterWithoutALeaderLeadsToTheServers(t *testing.T) {
	t.Parallel()
	c := startFilledCluster(t)
	master := c.Masters()[0]
	c.KillNodes(c.Masters()...)
	c.Apply(removeDirectory, master)
	c.Apply(c.Restart, master)
	c.waitUntilListening(master)
	coldClient := c.NewClient(master.Address)
	for _, photo := range c.ListPhotos() {
		require.NoError(t, c.CheckClientRead(coldClient, photo))
	}
}

func TestWipedServerGetsTheMapWithoutAMaster(t *testing.T) {
	t.Parallel()
	c := startFilledCluster(t)
	wiped := c.Servers()[0]
	c.Apply(c.Pause, c.Masters()...)
	c.Apply(c.Kill, wiped)
	c.Apply(removeDirectory, wiped)
	c.Apply(c.Restart, wiped)
	c.waitUntilListening(wiped)
	c.waitForCondition("the wiped server has a map", func() bool { return len(c.fetchPlacements(protocol.GetMap, wiped.Address)) > 0 })
	c.VerifyPhotos(wiped)
}

func TestWipedServerRoutesReadsWhileWipedMastersRecover(t *testing.T) {
	t.Parallel()
	c := startFilledCluster(t)
	wiped, nodes := c.Servers()[0], slices.Concat(c.Servers(), c.Masters())
	c.KillNodes(nodes...)
	c.Apply(removeDirectory, append(c.Masters(), wiped)...)
	require.NoError(t, c.DeclareRecovery(c.Masters()[0], "--force"))
	c.Apply(c.Restart, nodes...)
	c.waitUntilListening(nodes...)
	c.VerifyPhotos(wiped)
	c.WaitForNodes(wiped)
	require.NotEmpty(t, c.fetchPlacements(protocol.GetMap, wiped.Address), "the server is ready without a map")
	c.verifyReads()
}

func TestSealedPhotosAreServedWhileLogsAreScanned(t *testing.T) {
	t.Parallel()
	m := startMemoryCluster(t, 1)
	sealed := m.UploadPhotos(12)
	m.SealAll()
	unsealed := m.UploadPhotos(1)[0]
	stopServers(m.machines...)
	scanCtx, resumeScans := context.WithCancel(t.Context())
	defer resumeScans()
	for _, stopped := range m.machines {
		stopped.fs.SetHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.Read && strings.HasSuffix(path, ".log") {
				<-scanCtx.Done()
			}
			return nil
		})
	}
	m.launchServers(m.machines...)
	m.waitUntilListening(m.listRunningServers()...)
	for _, photo := range sealed {
		require.NoError(t, m.CheckClientRead(m.Client, photo))
	}
	m.DeletePhotos(sealed[0])
	require.ErrorIs(t, m.CheckClientRead(m.Client, unsealed), client.ErrUnavailable)
	resumeScans()
	m.waitForServers(m.machines...)
	m.verifyRecovery()
}
