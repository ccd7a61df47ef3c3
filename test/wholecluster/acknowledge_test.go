package wholecluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func (c *cluster) addServers(count int) {
	for index := range count {
		name := fmt.Sprint("added", index)
		added := &node{name: name, address: name + ":1", rack: name, fs: c.newServerDisks()}
		c.runLocked(func() { c.servers = append(c.servers, added) })
		c.startNodes(added)
	}
}

// dropFilesAfterUncommittedEncode leaves 9 of the 11 uncommitted shards to the seal. The other two return on replaced servers.
func (c *cluster) dropFilesAfterUncommittedEncode(writable, _ roles) {
	var live []*photo
	// An empty data shard would count toward the 10 that decode a photo.
	for usedShards := clustermap.SlotSet(0); usedShards.CountSlots() < clustermap.DataShardCount; {
		require.NoError(c.t, c.uploadToVolume(writable.volume))
		c.runLocked(func() { live = c.listLivePhotos(writable.volume) })
		for _, stored := range live {
			usedShards.AddSlot(stored.id.Key.ShardIndex())
		}
	}
	route, err := c.fetchPlacement(writable.volume)
	require.NoError(c.t, err)
	absent := slices.DeleteFunc(slices.Clone(writable.members[clustermap.ReplicaCount:]), func(member *node) bool {
		slot, _ := route.Placement.FindSlot(c.waitForServer(member).ID)
		return slot >= clustermap.DataShardCount
	})[:2]
	hasAllShards := func(status protocol.VolumeStatus) bool { return status.ShardCount == clustermap.ShardCount }

	c.addServers(clustermap.ReplicaCount)
	c.loseReplicasAfterUncommittedEncode(writable)
	time.Sleep(3 * c.repairDelay)
	c.waitForMemberCount(writable.volume, clustermap.ShardCount)
	c.stopNodes(kill, absent...)
	time.Sleep(3 * c.repairDelay)
	c.sealWithoutReplicas(writable.volume)
	time.Sleep(observationDuration)
	c.waitForVolume(writable.volume, hasAllShards)
	c.startNodes(absent...)
	time.Sleep(observationDuration)
	require.Less(c.t, c.fetchVolumeStatus(writable.volume).NeedleCount, int64(len(live)))

	require.NoError(c.t, c.runUntilEnd(protocol.Operation{Kind: protocol.OperationAcknowledge, Volumes: []clustermap.VolumeID{writable.volume}, IsForced: true}))
	for _, stored := range live {
		c.requireReadableAndListed(stored)
	}
}

func (c *cluster) loseMastersAfterAcknowledgement(_, sealed roles) {
	c.retainGeneration(sealed)
	c.runLocked(func() { c.acknowledgedVolume = sealed.volume })
	require.NoError(c.t, c.runOnVolume(protocol.OperationAcknowledge, sealed.volume))
	time.Sleep(observationDuration)
	c.loseMasters()
	time.Sleep(observationDuration)
	status := c.fetchVolumeStatus(sealed.volume)
	require.True(c.t, status.IsIncomplete)
	require.Equal(c.t, protocol.Healthy, status.Health)
	require.False(c.t, status.MayLackPhotos)
}
