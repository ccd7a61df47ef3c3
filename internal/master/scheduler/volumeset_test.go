package scheduler

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

// restoreBackupWithOutdatedDrains starts a leader on a log in which 14 servers are drained. They have got a volume
// since, and are down. If isLogVisiblyOld is set, the other servers hold a placement that the log lacks.
func (c *fakeCluster) restoreBackupWithOutdatedDrains(isLogVisiblyOld bool) (drained []clustermap.ServerID) {
	hidden := &clustermap.Placement{Volume: 1, Epoch: clustermap.Epoch{Incarnation: c.leader.Load().state.Incarnation(), Counter: 1}}
	for slot := range hidden.Members {
		hidden.Members[slot] = c.addServer("")
	}
	drained = hidden.Members[:]
	time.Sleep(time.Second)
	c.markDrained(drained...)
	time.Sleep(time.Minute) // The resumed drains move their slots away.
	backup := c.stopLeader()
	c.killServers(drained...)
	for _, member := range drained {
		c.editServer(member, func(server *fakeServer) { c.persistPlacement(server, hidden) })
	}
	if isLogVisiblyOld {
		next := *c.listPlacements(clustermap.Sealed)[0]
		next.Epoch.Counter++
		for _, member := range next.Members {
			c.editServer(member, func(server *fakeServer) { c.persistPlacement(server, &next) })
		}
	}
	c.startLeader(backup, true)
	time.Sleep(time.Minute)
	return drained
}

func TestDrainMarksOfAnOutdatedLogDoNotConfirmTheVolumes(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		drained := c.restoreBackupWithOutdatedDrains(true)
		require.ErrorContains(t, c.leader.Load().CheckVolumeSet(), "14 servers have been absent")
		for _, server := range drained[:clustermap.ParityShardCount+1] {
			c.requireOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: server.String()})
		}
		time.Sleep(time.Second)
		require.NoError(t, c.leader.Load().CheckVolumeSet())
	})
}

func TestDrainMarksOfABackupThatNoServerContradictsDoNotConfirmTheVolumes(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		c.restoreBackupWithOutdatedDrains(false)
		knownbug.ExpectFailure(t, "K316", func() error {
			if c.leader.Load().CheckVolumeSet() == nil {
				return errors.New("the leader confirms a map that lacks volume 1")
			}
			return nil
		})
	})
}
