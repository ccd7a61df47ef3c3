package wholecluster

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/tolerance"
)

func init() {
	scenarios["successors-are-rolled-back"] = (*cluster).rollBackAllReplicas
	scenarios["rollback-of-the-disks-with-the-logs"] = (*cluster).rollBackLogDirectories
	scenarios["rollback-of-the-disks-with-all-journals"] = (*cluster).rollBackAllJournals
	scenarios["rollback-of-all-holders-of-a-delete"] = (*cluster).rollBackAllHolders
	scenarios["rollback-of-9-journals"] = (*cluster).rollBackJournals
	scenarios["rollbacks-before-a-new-volume"] = (*cluster).createVolumeAfterRollbacks
	for oldCount := 1; oldCount < clustermap.ReplicaCount; oldCount++ {
		scenarios[fmt.Sprint("rollback-of-", oldCount, "-replicas-in-a-restart")] = func(c *cluster, writable, _ roles) {
			c.rollBackSomeReplicas(writable, oldCount)
		}
	}
}

// rollBackAcrossARestart restarts the replicas, uploads a photo, and restarts them again, the first oldCount on their earlier disks.
func (c *cluster) rollBackAcrossARestart(writable roles, oldCount int) (uploaded *photo) {
	replicas, backups := writable.members[:clustermap.ReplicaCount], c.backUpServers()
	c.restartNodes(kill, replicas...)
	time.Sleep(3 * time.Second)
	require.NoError(c.t, c.uploadToVolume(writable.volume))
	c.runLocked(func() { uploaded = c.photos[len(c.photos)-1] })
	c.markFaults(unavailable, replicas[oldCount:]...)
	c.stopNodes(kill, replicas[oldCount:]...)
	c.applyDamage(damage{Kind: rollBack}, writable.volume, replicas[:oldCount], backups)
	c.startNodes(replicas[oldCount:]...)
	for _, replica := range replicas {
		c.waitForServer(replica)
	}
	return uploaded
}

// rollBackAllReplicas requires that logs which have all missed a boot prove no absence, also after a further restart.
func (c *cluster) rollBackAllReplicas(writable, _ roles) {
	uploaded := c.rollBackAcrossARestart(writable, clustermap.ReplicaCount)
	time.Sleep(3 * time.Second)
	c.restartNodes(kill, writable.members[:clustermap.ReplicaCount]...)
	time.Sleep(10 * time.Second)
	_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
	require.ErrorIs(c.t, err, errcode.Unavailable)
	require.True(c.t, c.fetchVolumeStatus(writable.volume).MayLackPhotos, "the status must not wait for the seal")
}

// rollBackLogDirectories rolls back only the disk with the log on each replica, and not across a restart. The peers then
// know of no missed boot, but the other disk of each server shows the rollback.
func (c *cluster) rollBackLogDirectories(writable, _ roles) {
	replicas, backups := writable.members[:clustermap.ReplicaCount], c.backUpServers()
	require.NoError(c.t, c.uploadToVolume(writable.volume))
	var uploaded *photo
	c.runLocked(func() { uploaded = c.photos[len(c.photos)-1] })
	time.Sleep(time.Minute + time.Second)
	c.applyDamage(damage{Kind: rollBack, File: logKind.name}, writable.volume, replicas, backups)
	for range 2 {
		time.Sleep(5 * time.Second)
		_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
		require.NotErrorIs(c.t, err, errcode.NotFound) // A member may have the photo in its cache.
		c.restartNodes(kill, replicas...)
	}
}

// rollBackSomeReplicas requires that the logs catch up without an operator, although none of them was running.
func (c *cluster) rollBackSomeReplicas(writable roles, oldCount int) {
	uploaded := c.rollBackAcrossARestart(writable, oldCount)
	time.Sleep(5 * time.Second)
	_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
	require.NoError(c.t, err)
	require.NoError(c.t, c.uploadToVolume(writable.volume))
}

// rollBackJournals leaves a tombstone on one stopped member: 4 members have missed the delete, and 9 are rolled back
// across a restart. The photo must not return, also after a further restart, and the volume must heal once all 14 run.
func (c *cluster) rollBackJournals(_, sealed roles) {
	const oldCount = clustermap.QuorumSize - 1
	old, holder, absent := sealed.members[:oldCount], sealed.members[oldCount], sealed.members[clustermap.QuorumSize:]
	backups := c.backUpServers()
	c.markFaults(unavailable, sealed.members...)
	c.restartNodes(kill, old...)
	time.Sleep(5 * time.Second)
	c.stopNodes(kill, slices.Concat(c.masters, absent)...)
	deleted := c.deleteAndGetPhoto(sealed.volume)
	c.stopNodes(kill, holder)
	c.applyDamage(damage{Kind: rollBack}, sealed.volume, old, backups)
	c.startNodes(absent...)
	requireError := func(expected error) {
		time.Sleep(5 * time.Second)
		_, err := c.reader.ReadHeader(c.ctx, deleted.id)
		require.ErrorIs(c.t, err, expected)
	}
	requireError(errcode.Unavailable)
	c.restartNodes(kill, old...)
	requireError(errcode.Unavailable)
	c.startNodes(holder)
	requireError(errcode.NotFound)
	// The marks have ended, so a quorum suffices again.
	c.stopNodes(kill, sealed.members...)
	c.startNodes(sealed.members[:clustermap.QuorumSize]...)
	requireError(errcode.NotFound)
	c.startNodes(slices.Concat(c.masters, absent)...)
}

// rollBackAllJournals leaves a tombstone in no journal. Every member detects its rollback, so none may serve the photo.
func (c *cluster) rollBackAllJournals(_, sealed roles) {
	backups := c.backUpServers()
	deleted := c.deleteAndGetPhoto(sealed.volume)
	time.Sleep(time.Minute + time.Second)
	c.applyDamage(damage{Kind: rollBack, File: journalKind.name}, sealed.volume, sealed.members, backups)
	time.Sleep(5 * time.Second)
	c.requireBlockedUntilAccepted(sealed, deleted)
}

// rollBackAllHolders returns the 10 members that have a delete to disks from before a restart. Only the other 4 know of
// that boot, and their refusals arrive after the replies of the rolled-back members.
func (c *cluster) rollBackAllHolders(_, sealed roles) {
	old, absent := sealed.members[:clustermap.QuorumSize], sealed.members[clustermap.QuorumSize:]
	backups := c.backUpServers()
	c.markFaults(unavailable, c.servers...)
	c.restartNodes(kill, old...)
	time.Sleep(5 * time.Second)
	c.stopNodes(kill, slices.Concat(c.masters, sealed.outsiders, absent)...)
	deleted := c.deleteAndGetPhoto(sealed.volume)
	c.stopNodes(kill, old...)
	c.startNodes(absent...)
	c.applyDamage(damage{Kind: rollBack}, sealed.volume, old, backups)
	time.Sleep(5 * time.Second)
	c.startNodes(slices.Concat(c.masters, sealed.outsiders)...)
	c.requireBlockedUntilAccepted(sealed, deleted)
}

// requireBlockedUntilAccepted requires errors, also after a restart, and a status that names the command which ends them.
func (c *cluster) requireBlockedUntilAccepted(sealed roles, deleted *photo) {
	requireUnavailable := func() {
		_, err := c.reader.ReadHeader(c.ctx, deleted.id)
		require.ErrorIs(c.t, err, errcode.Unavailable)
	}
	for range 2 {
		c.waitForVolume(sealed.volume, func(status protocol.VolumeStatus) bool {
			return status.MayLackDeletes && status.Health == protocol.Unreadable && strings.Contains(status.WaitReason, "current disks, or run bellstore accept-rollback")
		})
		status, err := c.fetchStatus()
		require.NoError(c.t, err)
		require.Contains(c.t, tolerance.JudgeCluster(status).Summary, "may have lost deletes")
		requireUnavailable()
		c.restartNodes(kill, sealed.members...)
		time.Sleep(5 * time.Second)
	}
	require.NoError(c.t, c.runOperation(protocol.Operation{Kind: protocol.OperationAcknowledge, All: true}))
	requireUnavailable()
	require.NoError(c.t, c.runOperation(protocol.Operation{Kind: protocol.OperationAcceptRollback, All: true}))
	require.ErrorContains(c.t, c.runOnVolume(protocol.OperationAcceptRollback, sealed.volume), "is not blocked")
	_, err := c.reader.ReadHeader(c.ctx, deleted.id)
	require.NoError(c.t, err, "no journal has the tombstone")
	require.NoError(c.t, c.reader.Delete(c.ctx, deleted.id))
}

func (c *cluster) deleteAndGetPhoto(volume clustermap.VolumeID) *photo {
	var livePhotos, remaining []*photo
	c.runLocked(func() { livePhotos = c.listLivePhotos(volume) })
	require.NoError(c.t, c.deletePhoto(volume))
	c.runLocked(func() { remaining = c.listLivePhotos(volume) })
	return livePhotos[slices.IndexFunc(livePhotos, func(listed *photo) bool { return !slices.Contains(remaining, listed) })]
}

// createVolumeAfterRollbacks rolls back 12 servers, 2 at a time, and lets each pair recover. With 3 other servers
// stopped, each new volume has a stopped member, and must take uploads nevertheless.
func (c *cluster) createVolumeAfterRollbacks(_, sealed roles) {
	for pair := range slices.Chunk(c.servers[:12], 2) {
		backups := c.backUpServers()
		c.markFaults(unavailable, pair...)
		c.restartNodes(kill, pair...)
		time.Sleep(2 * time.Second)
		c.applyDamage(damage{Kind: rollBack}, sealed.volume, pair, backups)
		time.Sleep(2 * time.Second)
		c.waitForRecovery()
	}
	status, err := c.fetchStatus()
	require.NoError(c.t, err)
	stopped := c.servers[clustermap.ShardCount-1:]
	c.markFaults(unavailable, stopped...)
	c.stopNodes(kill, stopped...)
	for isNewVolume := false; !isNewVolume; {
		require.NoError(c.t, c.uploadToAnyVolume())
		var volume clustermap.VolumeID
		c.runLocked(func() { volume = c.photos[len(c.photos)-1].id.Volume })
		isNewVolume = !slices.ContainsFunc(status.Volumes, func(listed protocol.VolumeStatus) bool { return listed.Volume == volume })
		_ = c.runOnVolume(protocol.OperationSeal, volume) // The freeze suffices, and the stopped members delay the rest.
	}
}
