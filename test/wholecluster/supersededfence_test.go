package wholecluster

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func init() {
	scenarios["retire-after-a-superseded-discard"] = (*cluster).retireAfterSupersededDiscard
}

// retireAfterSupersededDiscard lets recovered masters put a discarded volume back in service, while only stopped servers know of
// its fence. Their records cover every file, and must not release a shard under a later fence, of which no operator tells the servers.
func (c *cluster) retireAfterSupersededDiscard(writable, _ roles) {
	require.NoError(c.t, c.runOnVolume(protocol.OperationSeal, writable.volume))
	volume := c.fetchRoles(writable.volume)
	absent, survivors := volume.members[:clustermap.QuorumSize], volume.members[clustermap.QuorumSize:]
	c.runLocked(func() { c.salvagedVolume = volume.volume })
	c.stopNodes(kill, absent...)
	c.waitForMemberCount(volume.volume, len(survivors))
	require.NoError(c.t, c.discardVolume(volume.volume))

	c.stopNodes(kill, slices.Concat(survivors, volume.outsiders)...)
	c.startNodes(absent...)
	c.addServers(len(survivors))
	c.loseMasters()
	c.waitForVolume(volume.volume, func(status protocol.VolumeStatus) bool { return status.ShardCount == clustermap.ShardCount })
	c.startNodes(slices.Concat(survivors, volume.outsiders)...)
	c.waitForServer(survivors[0])
	move := protocol.Operation{Kind: protocol.OperationMove, Volumes: []clustermap.VolumeID{volume.volume}, ShardIndex: clustermap.ShardCount - 1, Server: survivors[0].address}
	require.NoError(c.t, c.runOperation(move))

	volume = c.fetchRoles(volume.volume)
	// A leader that notices the failures one at a time would replace members.
	c.stopNodes(kill, slices.Concat(c.masters, victimSelectors["five"](volume))...)
	c.startNodes(c.masters...)
	c.waitForServer(volume.members[clustermap.ShardCount-1])
	returned := c.stopFiveMembers(volume)
	_, err := leaderclient.StartOperation(c.ctx, c.leader, &protocol.Operation{Kind: protocol.OperationRetire, Volumes: []clustermap.VolumeID{volume.volume}, IsForced: true})
	require.NoError(c.t, err)
	c.startNodes(returned...)
	time.Sleep(2 * time.Minute) // The leader repeats the orders for kept files every minute.
	for _, server := range returned {
		require.True(c.t, c.hasFile(server, shardKind, volume.volume))
	}
	require.NoError(c.t, c.discardVolume(volume.volume))
}
