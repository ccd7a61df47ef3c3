package wholecluster

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func init() {
	maps.Copy(scenarios, map[string]func(c *cluster, writable, sealed roles){
		"removal-survives-a-lost-log":           (*cluster).loseMastersAfterRemovals,
		"removed-server-returns-with-its-files": (*cluster).returnRemovedServerWithFiles,
	})
}

func (c *cluster) findServerStatus(server *node) protocol.ServerStatus {
	status, err := c.fetchStatus()
	require.NoError(c.t, err)
	index := slices.IndexFunc(status.Servers, func(listed protocol.ServerStatus) bool { return listed.Address == server.address })
	require.GreaterOrEqual(c.t, index, 0, "the status lacks %s", server.name)
	return status.Servers[index]
}

func (c *cluster) runOnServer(kind protocol.OperationKind, server *node) error {
	return c.runUntilEnd(protocol.Operation{Kind: kind, Server: server.address})
}

// loseMastersAfterRemovals restarts every server too, so that only their disks have the removals.
func (c *cluster) loseMastersAfterRemovals(_, sealed roles) {
	running, dead := sealed.members[0], sealed.members[1]
	c.stopNodes(kill, dead)
	require.NoError(c.t, c.runOnServer(protocol.OperationDrain, dead))
	require.NoError(c.t, c.runOnServer(protocol.OperationDrain, running))
	removedID := c.findServerStatus(running).ID
	time.Sleep(15 * time.Second)
	c.stopNodes(shutDown, c.masters...)
	c.restartNodes(kill, slices.DeleteFunc(slices.Clone(c.servers), func(server *node) bool { return server == dead })...)
	c.loseMasters()
	time.Sleep(20 * time.Second)
	volumes, err := c.reader.ListVolumes(c.ctx)
	require.NoError(c.t, err)
	require.Contains(c.t, volumes, sealed.volume)

	// The dead server has never heard of its removal.
	c.startNodes(dead)
	time.Sleep(10 * time.Second)
	require.True(c.t, c.findServerStatus(dead).IsDrained)
	require.True(c.t, c.findServerStatus(running).IsDrained)
	require.NoError(c.t, c.runOnServer(protocol.OperationCancelDrain, running))
	renewed := c.findServerStatus(running)
	require.NotEqual(c.t, removedID, renewed.ID)
	require.True(c.t, renewed.IsLive && !renewed.IsDraining, "%+v", renewed)
	c.restartNodes(kill, running)
	time.Sleep(5 * time.Second)
	require.Equal(c.t, renewed.ID, c.findServerStatus(running).ID)
	require.NoError(c.t, c.runOnServer(protocol.OperationDrain, running), "the removed ID does not make the address ambiguous")
}

// returnRemovedServerWithFiles needs the server as a target, while it still has the shards, logs and journals of its removed ID.
func (c *cluster) returnRemovedServerWithFiles(writable, sealed roles) {
	returned := writable.members[0]
	removedID := c.findServerStatus(returned).ID
	c.stopNodes(kill, returned)
	require.NoError(c.t, c.runOnServer(protocol.OperationDrain, returned))
	require.NoError(c.t, c.deletePhoto(sealed.volume))
	require.NoError(c.t, c.deletePhoto(writable.volume))
	require.NoError(c.t, c.runOnServer(protocol.OperationCancelDrain, returned))
	others := slices.DeleteFunc(c.fetchRoles(sealed.volume).members, func(server *node) bool { return server == returned })
	c.stopNodes(kill, others[:2]...)
	c.startNodes(returned)
	c.waitForVolume(sealed.volume, func(status protocol.VolumeStatus) bool { return status.Health == protocol.Degraded })
	c.waitForVolume(sealed.volume, func(status protocol.VolumeStatus) bool { return status.Health == protocol.Healthy })
	require.NotEqual(c.t, removedID, c.findServerStatus(returned).ID)
	// The shard of a move target counts for the health one epoch before that server is a member.
	c.waitUntil("the returned server is a member", func() error {
		if !slices.Contains(c.fetchRoles(sealed.volume).members, returned) {
			return errors.New("it has no slot")
		}
		return nil
	})
	c.readAllPhotos()
}
