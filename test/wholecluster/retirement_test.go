package wholecluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/salvage"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

// splitAtQuorum returns a quorum with the replicas, and all other nodes.
func (c *cluster) splitAtQuorum(writable roles) (quorum, others []*node) {
	return writable.members[:clustermap.QuorumSize], slices.Concat(writable.members[clustermap.QuorumSize:], writable.outsiders, c.masters)
}

func (c *cluster) waitForMemberCount(volume clustermap.VolumeID, expected int) {
	c.waitForVolume(volume, func(status protocol.VolumeStatus) bool { return status.MemberCount == expected })
}

// discardVolume stands for retire --discard-unsalvaged --wait.
func (c *cluster) discardVolume(volume clustermap.VolumeID) error {
	request := protocol.Operation{Kind: protocol.OperationRetire, Volumes: []clustermap.VolumeID{volume}, IsForced: true}
	require.NoError(c.t, c.runOperation(request))
	salvager := salvage.Salvager{Client: c.connections, Leader: c.leader, Timeout: requestTimeout}
	return salvager.DiscardVolumes(c.ctx, request.Volumes)
}

// uploadWithQuorumOnly starts quorum while others are down, and returns the photo that it has acknowledged.
func (c *cluster) uploadWithQuorumOnly(volume clustermap.VolumeID, quorum, others []*node) *photo {
	c.stopNodes(kill, others...)
	c.startNodes(quorum...)
	c.waitUntil("an upload succeeds", func() error { return c.uploadToVolume(volume) })
	c.recordCopies()
	c.startNodes(others...)
	time.Sleep(observationDuration)
	c.checkCopies()
	return c.photos[len(c.photos)-1]
}

func (c *cluster) requireReadableAndListed(uploaded *photo) {
	_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
	require.NoError(c.t, err)
	isListed := false
	for listed, err := range c.reader.ListPhotos(c.ctx, uploaded.id.Volume) {
		require.NoError(c.t, err)
		isListed = isListed || listed.ID == uploaded.id
	}
	require.True(c.t, isListed)
}

func (c *cluster) uploadAfterForcedRetirement(writable, _ roles) {
	quorum, others := c.splitAtQuorum(writable)
	c.stopNodes(kill, quorum...)
	c.waitForMemberCount(writable.volume, clustermap.ParityShardCount)
	require.NoError(c.t, c.discardVolume(writable.volume))
	c.requireReadableAndListed(c.uploadWithQuorumOnly(writable.volume, quorum, others))
}

func (c *cluster) uploadAfterRetirementInPartition(writable, _ roles) {
	c.blockLinks(c.splitAtQuorum(writable))
	c.markFaults(unavailable, c.servers...)
	c.waitForMemberCount(writable.volume, clustermap.ParityShardCount)
	require.NoError(c.t, c.discardVolume(writable.volume))
	c.waitUntil("an upload succeeds", func() error { return c.uploadToVolume(writable.volume) })
	uploaded := c.photos[len(c.photos)-1]
	c.waitUntil("a delete succeeds", func() error { return c.deletePhoto(writable.volume) })
	c.blockLinks(nil, nil)
	time.Sleep(observationDuration)
	if !uploaded.isDeleteInvoked {
		c.requireReadableAndListed(uploaded)
	}
}

// uploadAfterUndeliveredRetirement stops the fifth member between salvage.Salvager.CheckLiveServers and the commit.
func (c *cluster) uploadAfterUndeliveredRetirement(writable, _ roles) {
	quorum, others := c.splitAtQuorum(writable)
	c.runLocked(func() { c.salvagedVolume = writable.volume })
	c.stopNodes(kill, quorum[:len(quorum)-1]...)
	c.waitForMemberCount(writable.volume, clustermap.ParityShardCount+1)
	c.stopNodes(kill, quorum[len(quorum)-1])
	require.ErrorContains(c.t, c.discardVolume(writable.volume), "repeat the command")
	uploaded := c.uploadWithQuorumOnly(writable.volume, quorum, others)
	require.Contains(c.t, c.fetchVolumeStatus(writable.volume).WaitReason, "no salvage has read")
	knownbug.ExpectFailure(c.t, "K100", func() error {
		_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
		return err
	})

	require.NoError(c.t, c.savePhotos(writable.volume))
	c.runLocked(func() { require.True(c.t, uploaded.isReleased, "the salvage has saved the upload") })
	require.NoError(c.t, c.runOnVolume(protocol.OperationRetire, writable.volume))
	require.False(c.t, c.hasFile(quorum[0], logKind, writable.volume))
}

// restoreMastersAfterRetirement leaves the retirement only in the dropped journals of the last members.
func (c *cluster) restoreMastersAfterRetirement(_, sealed roles) {
	backups := c.backUpMasters()
	require.NoError(c.t, c.salvageVolume(sealed))
	c.restoreMasters(backups)
	c.waitUntil("the masters have adopted the retirement", func() error {
		route, err := c.fetchPlacement(sealed.volume)
		if err == nil && route.Placement.State != clustermap.Retired {
			return fmt.Errorf("status is %+v", c.fetchVolumeStatus(sealed.volume))
		}
		return err
	})
}
