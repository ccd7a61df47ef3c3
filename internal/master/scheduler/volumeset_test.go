package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func (c *fakeCluster) checkVolumeSet() error { return c.leader.Load().CheckVolumeSet() }

func (c *fakeCluster) addServers(count int) (ids []clustermap.ServerID) {
	for range count {
		ids = append(ids, c.addServer(""))
	}
	time.Sleep(time.Second)
	return ids
}

func (c *fakeCluster) drainServers(ids ...clustermap.ServerID) {
	for _, id := range ids {
		c.requireOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: id.String()})
	}
}

// restartLeader starts a leader on entries, as after a start of all masters.
func (c *fakeCluster) restartLeader(entries [][]byte) {
	c.startLeader(entries, true)
	time.Sleep(10 * time.Second)
}

func (c *fakeCluster) listDownServers() (ids []clustermap.ServerID) {
	for _, server := range c.getStatus().Servers {
		if !server.IsLive {
			ids = append(ids, server.ID)
		}
	}
	return ids
}

func appendCommand(t *testing.T, entries [][]byte, command *masterstate.Command) [][]byte {
	data, err := command.Encode()
	require.NoError(t, err)
	return append(slices.Clip(entries), data)
}

func TestServersThatReturnedToServiceAfterABackupDoNotCountAsRemoved(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		drained := c.addServers(clustermap.ShardCount)
		c.drainServers(drained...)
		backup := c.stopLeader()
		c.restartLeader(backup)
		for _, id := range drained {
			c.requireOperation(protocol.Operation{Kind: protocol.OperationCancelDrain, Server: id.String()})
		}
		time.Sleep(5 * time.Minute) // The automatic rebalance gives them slots.
		var renewed []clustermap.ServerID
		for _, id := range c.leader.Load().state.ListHolders() {
			require.NotContains(t, drained, id, "a removed ID has a slot")
			if id > slices.Max(drained) {
				renewed = append(renewed, id)
			}
		}
		require.Len(t, renewed, len(drained))

		c.stopLeader()
		c.killServers(renewed...)
		c.restartLeader(backup)
		require.ErrorContains(t, c.checkVolumeSet(), "14 servers have been absent")
		require.ElementsMatch(t, renewed, c.listDownServers())
	})
}

// A log of an earlier release has only drain marks, which a cancellation may have outdated.
func TestDrainMarksBecomeRemovalsOnlyWhileEveryVolumeIsKnown(t *testing.T) {
	for name, isConfirmed := range map[string]bool{"same incarnation": true, "start of all masters": false} {
		t.Run(name, func(t *testing.T) {
			runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
				command := &masterstate.Command{ConfirmedIncarnation: c.leader.Load().state.Incarnation()}
				for id := range clustermap.ServerID(clustermap.QuorumSize) {
					command.Servers = append(command.Servers, masterstate.Server{Entry: clustermap.Server{ID: 100 + id}, IsDraining: true, DownTime: time.Now()})
				}
				c.startLeader(appendCommand(t, c.stopLeader(), command), !isConfirmed)
				time.Sleep(time.Minute)
				if !isConfirmed {
					require.ErrorContains(t, c.checkVolumeSet(), "10 servers have been absent")
					require.Len(t, c.listDownServers(), clustermap.QuorumSize)
					require.Empty(t, c.leader.Load().state.ListRemovedServers())
					c.drainServers(100)
					time.Sleep(time.Second)
				}
				require.Len(t, c.leader.Load().state.ListRemovedServers(), clustermap.QuorumSize)
				c.restartLeader(c.stopLeader())
				require.NoError(t, c.checkVolumeSet())
			})
		})
	}
}

func TestLateAddressBookWithUnknownServersEndsTheConfirmation(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		const witness = clustermap.ServerID(1)
		backup := c.stopLeader()
		c.killServers(witness)
		c.restartLeader(backup)
		require.NoError(t, c.checkVolumeSet())
		require.True(t, c.leader.Load().HasKnownAllVolumes())

		c.editServer(witness, func(server *fakeServer) {
			for id := range clustermap.ServerID(clustermap.QuorumSize) {
				server.addressBook[100+id] = clustermap.Server{ID: 100 + id}
			}
		})
		c.restartServers(witness)
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, c.checkVolumeSet(), "10 servers have been absent")
		require.False(t, c.leader.Load().HasKnownAllVolumes())
	})
}

func TestRecoveryNeedsItsImportedServersAndAConfirmation(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		declaration := &masterstate.Command{Recovery: &masterstate.Recovery{Version: 5}}
		for id := range clustermap.ServerID(clustermap.QuorumSize) {
			declaration.Recovery.Servers = append(declaration.Recovery.Servers, clustermap.Server{ID: 100 + id, Address: "absent" + id.String()})
		}
		c.restartLeader(appendCommand(t, c.stopLeader(), declaration))
		require.Contains(t, c.getStatus().ListingFailure, "10 servers have been absent")
		require.Len(t, c.listDownServers(), clustermap.QuorumSize)
		c.requireOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: declaration.Recovery.Servers[0].Address})
		require.ErrorContains(t, c.checkVolumeSet(), "confirm-servers")
		require.Contains(t, c.getStatus().ListingFailure, "confirm-servers")

		c.requireOperation(protocol.Operation{Kind: protocol.OperationConfirmServers})
		require.NoError(t, c.checkVolumeSet())
		require.Empty(t, c.getStatus().ListingFailure)
		c.restartLeader(appendCommand(t, c.stopLeader(), declaration))
		require.NoError(t, c.checkVolumeSet(), "a repeated declaration")
		declaration.Recovery.Version++
		c.restartLeader(appendCommand(t, c.stopLeader(), declaration))
		require.ErrorContains(t, c.checkVolumeSet(), "confirm-servers")
	})
}

func TestRemovalsOfDrainedAndWipedServersSurviveALossOfTheLog(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		const drained = clustermap.ServerID(20)
		c.drainServers(drained)
		for id := range clustermap.ServerID(clustermap.QuorumSize) {
			c.killServers(id + 1)
			c.addServer(c.servers[id+1].entry.Address)
			time.Sleep(5 * time.Second)
			c.waitUntilClean(time.Minute)
		}
		time.Sleep(removalInterval + protocol.HeartbeatInterval)
		c.restartLeader(c.stopLeader()[:1:1])
		require.NoError(t, c.checkVolumeSet())
		require.Empty(t, c.listDownServers())
		time.Sleep(5 * time.Minute)
		require.Zero(t, c.leader.Load().state.GetLoad(drained), "the running, drained server has slots again")
	})
}

func TestRemovedServerThatWasOnlyReplacedReturnsUnderANewID(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		const replaced = clustermap.ServerID(1)
		c.killServers(replaced)
		replacement := c.addServer(c.servers[replaced].entry.Address)
		c.waitUntil(time.Minute, "removal", func() bool { return len(c.leader.Load().state.ListRemovedServers()) == 1 })
		c.killServers(replacement)
		c.restartServers(replaced)
		c.waitUntil(5*time.Minute, "slot under the new ID", func() bool { return c.leader.Load().state.GetLoad(replacement+1).SlotCount > 0 })
		require.Zero(t, c.leader.Load().state.GetLoad(replaced))
	})
}

func TestOnlyAVolumeThatIsCreatedBesideUnknownOnesMayShareItsID(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		requireNewVolumes := func(mayShareID bool) {
			c.requireOperation(protocol.Operation{Kind: protocol.OperationSeal, All: true})
			c.waitUntilClean(time.Minute)
			require.NotEmpty(t, c.listPlacements(clustermap.Writable))
			for _, placement := range c.listPlacements(clustermap.Writable) {
				require.Equal(t, mayShareID, placement.MayShareID)
			}
		}
		requireNewVolumes(false)
		c.restartLeader(appendCommand(t, c.stopLeader(), &masterstate.Command{Recovery: &masterstate.Recovery{Version: 1}}))
		requireNewVolumes(true)
		c.requireOperation(protocol.Operation{Kind: protocol.OperationConfirmServers})
		requireNewVolumes(false)
	})
}

func TestVolumeSetNeedsRepliesFromAfterTheCall(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		leader := c.leader.Load()
		verifyVolumeSet := func(isSuperseded bool) error {
			return leader.VerifyVolumeSet(t.Context(), func(protocol.MasterSet) bool { return isSuperseded })
		}
		require.ErrorContains(t, verifyVolumeSet(true), "follows the newer masters")
		holders := leader.state.ListHolders()
		c.killServers(holders[:clustermap.QuorumSize-1]...)
		require.NoError(t, verifyVolumeSet(false))
		c.killServers(holders[clustermap.QuorumSize-1])
		require.NoError(t, c.checkVolumeSet(), "the heartbeats have not timed out")
		require.ErrorContains(t, verifyVolumeSet(false), "do not report to the leader")
	})
}
