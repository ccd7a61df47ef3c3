package faults

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// maxOfferDelay is the bound of a read after its tenth shard has become reachable.
const maxOfferDelay = 2 * time.Second

// leaveNineMembers stops 5 members, and returns a stopped non-member that has the shard of one.
func (v *volume) leaveNineMembers() (target *localcluster.Node) {
	c, t := v.cluster, v.T
	lost, target := v.listMembers()[clustermap.QuorumSize-1:], v.listNonMembers()[0]
	source := v.listFiles(lost[0], datadir.Shards)[0]
	c.KillNodes(append(lost, target)...)
	// A rebuild leaves this file if the fifth member fails before its target has joined.
	require.NoError(t, os.Link(source, filepath.Join(listDirectoryArguments(target)[0], string(datadir.Shards), filepath.Base(source))))
	c.waitForCondition("the leader has noticed every failure", func() bool {
		return len(slices.DeleteFunc(c.getStatus().Servers, func(server protocol.ServerStatus) bool { return !server.IsLive })) == len(c.listRunningServers())
	})
	return target
}

func TestReadSucceedsWithNineMembersAndARebuiltShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MasterCount: 1})
	v := c.createSealedVolume()
	target := v.leaveNineMembers()
	c.RestartNodes(target)
	c.waitForCondition("the target has joined", func() bool {
		placement := v.getPlacement()
		return slices.ContainsFunc(placement.Members[:], func(member clustermap.ServerID) bool { return member.String() == target.ID })
	})
	c.verifyReads()
}

func TestReadSucceedsWithNineMembersAndARebuiltShardWithoutAMaster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MasterCount: 1})
	v := c.createSealedVolume()
	target := v.leaveNineMembers()
	c.KillNodes(c.Masters()...)
	c.RestartNodes(target)
	offerDeadline := time.Now().Add(maxOfferDelay)
	require.NoError(t, c.CheckClientRead(c.Client, v.listLivePhotos(0)[0]), "the owner is live")
	time.Sleep(time.Until(offerDeadline))
	require.NoError(t, c.CheckClientRead(c.Client, v.listLivePhotos(clustermap.QuorumSize - 1)[0]), "the owner is down")
	c.verifyReads()
}
