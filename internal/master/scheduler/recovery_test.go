package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/permit"
)

func TestRecoveryCreatesNoVolumeUntilMostMembersHaveReported(t *testing.T) {
	for _, hasBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("backup ", hasBackup), func(t *testing.T) {
			runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
				known, entries := c.leader.Load().state, c.stopLeader()
				if !hasBackup {
					entries = nil
				}
				members := c.listPlacements(clustermap.Sealed)[0].Members[:]
				hasNewVolume := func() bool {
					return slices.ContainsFunc(c.listPlacements(clustermap.Writable), func(p *clustermap.Placement) bool { return known.GetRecord(p.Volume) == nil })
				}
				c.killServers(members...)
				c.startLeader(entries, true)
				time.Sleep(5 * time.Second)
				for range clustermap.ShardCount {
					c.addServer("")
				}
				time.Sleep(time.Minute)
				assert.False(t, hasNewVolume())
				assert.Contains(t, c.getStatus().PoolFailure, "14 of the 20 servers")
				c.restartServers(members[:5]...)
				c.waitUntil(5*time.Second, "new volume", hasNewVolume)
			})
		})
	}
}

func TestRetiringTheVolumesOfLostServersResumesUploads(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		entries := c.stopLeader()
		placements := slices.Concat(c.listPlacements(clustermap.Sealed), c.listPlacements(clustermap.Writable))
		for id := range clustermap.ServerID(20) {
			c.killServers(id + 1)
		}
		c.startLeader(entries, true)
		for range clustermap.ShardCount {
			c.addServer("")
		}
		time.Sleep(time.Minute)
		require.Zero(t, c.getStatus().VolumeCounts.AcceptingUploads)
		retire := protocol.Operation{Kind: protocol.OperationRetire, IsForced: true}
		for _, placement := range placements {
			retire.Volumes = append(retire.Volumes, placement.Volume)
		}
		time.Sleep(permit.MaxDuration)
		c.requireOperation(retire)
		c.waitUntil(5*time.Second, "new volume", func() bool { return c.getStatus().VolumeCounts.AcceptingUploads > 0 })
	})
}
