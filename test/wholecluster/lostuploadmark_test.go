package wholecluster

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func init() {
	unrecoverableScenarios["accepted-rollback-past-the-upload-mark"] = (*cluster).acceptRollbackPastUploadMark
	unrecoverableScenarios["restore-of-logs-without-the-upload-mark"] = (*cluster).restoreLogsWithoutUploadMark
}

// uploadToVolumeAfterBackups returns disks that have missed a start, and the photo of a volume that they know no upload of.
func (c *cluster) uploadToVolumeAfterBackups() (backups map[*node]*memfs.FS, uploaded *photo) {
	c.markFaults(unavailable, c.servers...)
	backups = c.backUpServers()
	c.restartNodes(kill, c.servers...)
	c.waitForRecovery()
	require.NoError(c.t, c.runOperation(protocol.Operation{Kind: protocol.OperationSeal, All: true}))
	c.waitUntil("a new volume takes an upload", c.uploadToAnyVolume)
	c.runLocked(func() { uploaded = c.photos[len(c.photos)-1] })
	return backups, uploaded
}

func (c *cluster) acceptRollbackPastUploadMark(_, _ roles) {
	backups, uploaded := c.uploadToVolumeAfterBackups()
	volume := uploaded.id.Volume
	c.applyDamage(damage{Kind: rollBack}, volume, c.servers, backups)
	c.waitForVolume(volume, func(status protocol.VolumeStatus) bool { return status.MayLackDeletes })
	time.Sleep(5 * time.Second)
	require.NoError(c.t, c.runOnVolume(protocol.OperationAcceptRollback, volume))
	time.Sleep(2 * time.Second)
	require.True(c.t, c.fetchVolumeStatus(volume).MayLackPhotos, "the status must not wait for the seal")
	// The masters' own record must not be the only evidence.
	for _, change := range []func(){func() {}, c.loseMasters, func() { c.restartNodes(kill, c.servers...) }} {
		change()
		time.Sleep(20 * time.Second)
		_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
		require.ErrorIs(c.t, err, errcode.Unavailable)
		var listErr error
		for _, listErr = range c.reader.ListPhotos(c.ctx, volume) {
		}
		require.Error(c.t, listErr)
	}
	c.waitForVolume(volume, func(status protocol.VolumeStatus) bool { return status.MayLackPhotos })
}

func (c *cluster) restoreLogsWithoutUploadMark(_, _ roles) {
	c.startBackup()
	backups, uploaded := c.uploadToVolumeAfterBackups()
	c.flushBackup()
	volume := c.fetchRoles(uploaded.id.Volume)
	survivors, lost := volume.members[:clustermap.QuorumSize-1], volume.members[clustermap.QuorumSize-1:]
	c.stopNodes(kill, slices.Concat(lost, volume.outsiders)...)
	c.applyDamage(damage{Kind: rollBack}, volume.volume, survivors, backups)
	c.addServers(len(lost))
	time.Sleep(20 * time.Second)
	_ = c.runUntilEnd(protocol.Operation{Kind: protocol.OperationRestore, Volumes: []clustermap.VolumeID{volume.volume}, AreOldMembersDestroyed: true}) // It fails if the volume stays incomplete.
	c.waitUntil("the covered photo has an answer", func() error {
		_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
		require.NotErrorIs(c.t, err, errcode.NotFound)
		return err
	})
}
