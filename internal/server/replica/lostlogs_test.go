package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// The other members are down, so the empty journals cannot get the upload mark.
func TestThreeEmptyLogsAreIncompleteBeforeTheJournalsCatchUp(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	c.uploadPhotos(1)
	for index := range c.servers {
		c.getServer(index).stop()
	}
	c.issueEpoch(clustermap.Sealing, nil)
	for index := range clustermap.ReplicaCount {
		c.startServer(index, memfs.New())
		c.placement.Members[index] = c.getServer(index).node.ID
	}
	c.placement.Replicas = c.placement.Members[:clustermap.ReplicaCount]

	job := &protocol.Job{Order: protocol.Order{Route: c.clusterMap.BuildRoute(c.placement)}}
	var listings []*protocol.ListNeedlesResponse
	for index, id := range c.placement.Replicas {
		listing, err := c.listNeedles(index)
		require.NoError(t, err)
		job.Sources, listings = append(job.Sources, protocol.ShardHolder{Server: clustermap.Server{ID: id}}), append(listings, listing)
	}
	require.False(t, replication.IsUnionComplete(job, listings, c.getServer(clustermap.ReplicaCount).members.HasUploadMark(testVolume)))
}
