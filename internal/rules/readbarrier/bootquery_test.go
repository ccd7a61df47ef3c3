package readbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// A replica without a slot makes no claim as a member, so only its BootQuery supersedes an earlier process.
func TestBootQueryOfAReplicaWithoutASlotReachesAQuorum(t *testing.T) {
	c := newCluster(t)
	replica, placement := c.servers[spareIndex], *c.placement
	placement.Replicas = []clustermap.ServerID{c.servers[0].id, c.servers[1].id, replica.id}
	query := replica.boot.StartQuery(&placement)
	require.Equal(t, new(replica.boot.RefreshEntry()), query.Request.Claim)
	for index, member := range c.servers[:clustermap.QuorumSize] {
		isComplete := query.HandleReply(member.id, member.boot.AnswerQuery(query.Request))
		require.Equal(t, index+1 == clustermap.QuorumSize, isComplete, "after %d replies", index+1)
	}
}
