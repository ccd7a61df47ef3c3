package wholecluster

import (
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func init() {
	unrecoverableScenarios["restore-of-all-beside-surviving-masters"] = (*cluster).restoreAllBesideSurvivingMasters
	unrecoverableScenarios["restore-of-all-after-one-absent-volume"] = (*cluster).restoreAllAfterOneAbsentVolume
	unrecoverableScenarios["restore-after-a-missing-segment"] = (*cluster).restoreAfterMissingSegment
	unrecoverableScenarios["restore-before-the-first-copy"] = (*cluster).restoreBeforeFirstCopy
	unrecoverableScenarios["salvage-without-journals"] = (*cluster).salvageWithoutJournals
	unrecoverableScenarios["backup-beside-an-incomplete-volume"] = (*cluster).keepCoveredTimeOfIncompleteVolume
	scenarios["rollback-past-a-compaction"] = (*cluster).acceptRollbackPastCompaction
	scenarios["leader-without-a-backup-url"] = (*cluster).leadWithoutBackupURL
	scenarios["backup-behind-a-slow-link"] = (*cluster).backUpBehindSlowLink
}

func newRestoreRequest(volume clustermap.VolumeID) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationRestore, Volumes: []clustermap.VolumeID{volume}, AreOldMembersDestroyed: true}
}

func (c *cluster) loseServers(lost []*node) {
	c.applyDamage(damage{Kind: loseDirectory}, 0, lost, nil)
	time.Sleep(lossDetectionDuration)
}

func (c *cluster) restoreAllBesideSurvivingMasters(_, sealed roles) {
	c.startBackup()
	c.loseServers(sealed.members)
	require.ErrorContains(c.t, c.runUntilEnd(protocol.Operation{Kind: protocol.OperationRestore, All: true}), "name the volumes")
	require.NoError(c.t, c.runUntilEnd(newRestoreRequest(sealed.volume)))
	c.requireAllPhotos(sealed.volume, c.collectUndeletedPhotos(sealed.volume))
}

func (c *cluster) restoreBeforeFirstCopy(_, sealed roles) {
	location := c.configureBackup()
	location.writeInterval.Store(int64(time.Hour))
	c.initializeBackup()
	time.Sleep(lossDetectionDuration)
	c.loseServers(c.servers)
	request := newRestoreRequest(sealed.volume)
	require.ErrorContains(c.t, c.runUntilEnd(request), "--accept-lost-deletes")
	request.AcceptsLostDeletes = true
	require.ErrorContains(c.t, c.runUntilEnd(request), "photos of any age may give 503")
}

func (c *cluster) salvageWithoutJournals(_, sealed roles) {
	// The statement allows deleted photos to return.
	c.markFaults(rolledBack, sealed.members...)
	c.applyDamage(damage{Kind: loseFile, File: journalKind.name}, sealed.volume, sealed.members[:clustermap.QuorumSize], nil)
	time.Sleep(lossDetectionDuration)
	request := newSalvageRequest(sealed.volume)
	request.AreOldMembersDestroyed = true
	require.ErrorContains(c.t, c.runUntilEnd(request), "--accept-lost-deletes")
	request.AcceptsLostDeletes = true
	require.NoError(c.t, c.runUntilEnd(request))
	c.requireAllPhotos(sealed.volume, c.collectUndeletedPhotos(sealed.volume))
}

func (c *cluster) keepCoveredTimeOfIncompleteVolume(_, sealed roles) {
	c.startBackup()
	lossTime := time.Now()
	c.retainGeneration(sealed)
	time.Sleep(time.Minute)
	status, err := c.fetchStatus()
	require.NoError(c.t, err)
	require.WithinDuration(c.t, lossTime, status.Backup.CoveredTime, lossDetectionDuration)
	require.WithinDuration(c.t, time.Now(), status.Backup.CommonCoveredTime, lossDetectionDuration)
	require.Contains(c.t, status.Backup.Failure, sealed.volume.String())
	require.NoError(c.t, c.runUntilEnd(newRestoreRequest(sealed.volume)))
	c.flushBackup()
}

func (c *cluster) acceptRollbackPastCompaction(_, sealed roles) {
	c.markFaults(unavailable, c.servers...)
	snapshots := c.backUpServers()
	c.restartNodes(kill, c.servers...)
	c.waitForRecovery()
	require.NoError(c.t, c.deletePhoto(sealed.volume))
	require.NoError(c.t, c.runOnVolume(protocol.OperationCompact, sealed.volume))
	c.applyDamage(damage{Kind: rollBack}, sealed.volume, c.servers, snapshots)
	c.waitForVolume(sealed.volume, func(status protocol.VolumeStatus) bool { return status.MayLackDeletes })
	time.Sleep(5 * time.Second)
	require.NoError(c.t, c.runUntilEnd(protocol.Operation{Kind: protocol.OperationAcceptRollback, All: true}))
	c.requireAllPhotos(sealed.volume, c.collectUndeletedPhotos(sealed.volume))
}

func (c *cluster) leadWithoutBackupURL(_, _ roles) {
	c.startBackup()
	_, err := callLeader(c, protocol.StopBackup, &protocol.Empty{})
	require.ErrorContains(c.t, err, "has --backup-url")
	c.backup = nil
	c.restartNodes(shutDown, c.masters...)
	c.waitForRecovery()
	status, err := c.fetchStatus()
	require.NoError(c.t, err)
	require.NotNil(c.t, status.Backup)
	require.Contains(c.t, status.Backup.Failure, "has no --backup-url")

	_, err = callLeader(c, protocol.StopBackup, &protocol.Empty{})
	require.NoError(c.t, err)
	status, err = c.fetchStatus()
	require.NoError(c.t, err)
	require.Nil(c.t, status.Backup)
}

// backUpBehindSlowLink makes each segment take longer than the leader waits for a job without progress.
func (c *cluster) backUpBehindSlowLink(_, _ roles) {
	c.configureBackup().writeInterval.Store(int64(15 * time.Second))
	c.initializeBackup()
	c.flushBackup()
}

func (c *cluster) restoreAllAfterOneAbsentVolume(_, sealed roles) {
	c.startBackup()
	c.stopNodes(kill, c.masters...)
	c.loseServers(c.servers)
	c.recoverAndConfirmMasters()
	require.NoError(c.t, c.runUntilEnd(newRestoreRequest(sealed.volume)))
	status, err := leaderclient.RunOperation(c.ctx, c.leader, &protocol.Operation{Kind: protocol.OperationRestore, All: true}, nil)
	require.NoError(c.t, err)
	require.NotZero(c.t, status.CoveredTime)
}

// restoreAfterMissingSegment requires a complete volume, although the first restore has retained a generation without shards.
func (c *cluster) restoreAfterMissingSegment(_, sealed roles) {
	location := c.configureBackup()
	c.maxGarbageAge = time.Hour
	c.restartNodes(shutDown, c.masters...)
	c.initializeBackup()
	c.flushBackup()
	c.loseServers(c.servers)
	paths, err := filepath.Glob(filepath.Join(string(location.Directory), "volumes", sealed.volume.String(), "data", "*.segment"))
	require.NoError(c.t, err)
	require.NoError(c.t, os.Rename(paths[0], string(location.Directory)+"/moved"))
	require.ErrorContains(c.t, c.runUntilEnd(newRestoreRequest(sealed.volume)), "damaged or missing in the backup")
	require.NoError(c.t, os.Rename(string(location.Directory)+"/moved", paths[0]))
	require.NoError(c.t, c.runUntilEnd(newRestoreRequest(sealed.volume)))
	require.False(c.t, c.fetchVolumeStatus(sealed.volume).IsIncomplete)
}
