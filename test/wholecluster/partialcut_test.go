package wholecluster

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func init() {
	scenarios["member-cannot-catch-up"] = (*cluster).restartMemberWithoutQuorum
	scenarios["seal-with-a-replica-cut-from-the-others"] = (*cluster).sealWithCutReplica
	scenarios["check-stop-with-cut-links"] = (*cluster).checkStopWithCutLinks
}

// restartMemberWithoutQuorum cuts a member from too few servers for a fault, and from too many members for a full sync.
func (c *cluster) restartMemberWithoutQuorum(writable, sealed roles) {
	isShared := func(server *node) bool { return slices.Contains(sealed.members, server) }
	shared := slices.DeleteFunc(slices.Clone(writable.members[clustermap.ReplicaCount:]), func(server *node) bool { return !isShared(server) })
	victim, peers := shared[0], shared[1:][:clustermap.ParityShardCount+1]
	c.markFaults(unavailable, victim)
	c.stopNodes(kill, victim)
	c.blockLinks([]*node{victim}, peers)
	c.startNodes(victim)
	for _, volume := range []clustermap.VolumeID{writable.volume, sealed.volume} {
		c.waitForVolume(volume, func(status protocol.VolumeStatus) bool {
			return status.Health == protocol.Healthy && !slices.Contains(c.fetchRoles(volume).members, victim)
		})
	}
	c.readAllPhotos()
	c.network.SetPartition(nil)
}

// checkStopWithCutLinks leaves 8 members with exactly a quorum, which includes the 6 others.
func (c *cluster) checkStopWithCutLinks(_, sealed roles) {
	const groupSize = clustermap.ParityShardCount
	stopped := sealed.members[2*groupSize]
	c.blockLinks(sealed.members[:groupSize], sealed.members[groupSize:][:groupSize])
	require.NotContains(c.t, c.checkStop(), sealed.volume)
	require.Contains(c.t, c.checkStop(stopped), sealed.volume)
	c.network.SetPartition(nil)
	require.NotContains(c.t, c.checkStop(stopped), sealed.volume)
}

func (c *cluster) sealWithCutReplica(writable, _ roles) {
	c.markFaults(unavailable, writable.members[0])
	c.blockLinks(writable.members[:1], writable.members[1:clustermap.ReplicaCount])
	require.NoError(c.t, c.runUntilEnd(protocol.Operation{Kind: protocol.OperationSeal, Volumes: []clustermap.VolumeID{writable.volume}}))
	c.network.SetPartition(nil)
}
