package wholecluster

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// maxHealingDuration is less than the 30 s for which a seal waits for a replica that is only down.
const maxHealingDuration = 10 * time.Second

func init() {
	scenarios["power-loss-with-a-wiped-replica"] = func(c *cluster, writable, _ roles) { c.wipeReplicaInPowerLoss(writable, false) }
	scenarios["power-loss-with-a-wiped-replica-and-masters"] = func(c *cluster, writable, _ roles) { c.wipeReplicaInPowerLoss(writable, true) }
	scenarios["power-loss-with-wiped-members-and-masters"] = (*cluster).wipeMembersInPowerLoss
}

// losePowerAndDisks restarts every node with the default repair delay, and victims on empty disks.
func (c *cluster) losePowerAndDisks(victims []*node, erasesMasters bool) {
	c.repairDelay = master.DefaultRepairDelay
	c.stopNodes(cutPower, c.servers...)
	c.stopNodes(shutDown, c.masters...)
	c.applyDamage(damage{Kind: loseDirectory}, c.writableVolume, victims, nil)
	c.startNodes(c.servers...)
	if erasesMasters {
		time.Sleep(time.Second)
		c.eraseMasters(c.masters)
		c.recoverMaster(c.masters[0])
	}
	c.startNodes(c.masters...)
}

// checkListing returns the error of a listing of volume, which must have exactly its live photos either way.
func (c *cluster) checkListing(volume clustermap.VolumeID) error {
	var expectedIDs, listedIDs []photoid.ID
	c.runLocked(func() {
		for _, live := range c.listLivePhotos(volume) {
			expectedIDs = append(expectedIDs, live.id)
		}
	})
	var listErr error
	for listed, err := range c.reader.ListPhotos(c.ctx, volume) {
		if listErr = err; err == nil {
			listedIDs = append(listedIDs, listed.ID)
		}
	}
	require.ElementsMatch(c.t, expectedIDs, listedIDs)
	return listErr
}

// wipeReplicaInPowerLoss requires that a listing waits for the operator's acknowledgement, and for no timer (K940).
func (c *cluster) wipeReplicaInPowerLoss(writable roles, erasesMasters bool) {
	c.losePowerAndDisks(writable.members[:1], erasesMasters)
	startTime := time.Now()
	c.waitForVolume(writable.volume, func(status protocol.VolumeStatus) bool { return status.Health == protocol.Incomplete })
	require.Less(c.t, time.Since(startTime), maxHealingDuration)
	require.ErrorContains(c.t, c.checkListing(writable.volume), "photos may be missing")
	require.NoError(c.t, c.runOnVolume(protocol.OperationAcknowledge, writable.volume))
	require.NoError(c.t, c.checkListing(writable.volume))
}

// wipeMembersInPowerLoss loses no log of the volume, which then needs no operator and no repair delay.
func (c *cluster) wipeMembersInPowerLoss(writable, _ roles) {
	c.losePowerAndDisks(writable.members[clustermap.ReplicaCount:][:clustermap.ParityShardCount], true)
	startTime := time.Now()
	require.NoError(c.t, c.checkListing(writable.volume))
	c.waitForVolume(writable.volume, func(status protocol.VolumeStatus) bool { return status.Health == protocol.Healthy })
	require.Less(c.t, time.Since(startTime), maxHealingDuration)
}
