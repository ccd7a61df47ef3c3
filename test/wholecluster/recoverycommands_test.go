package wholecluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/discard"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func init() { backupScenarios["recovery-commands"] = (*cluster).runRecoveryCommands }

const (
	recoveryCommandCount = 5
	// lossDetectionDuration exceeds the time in which the leader finds a server down, and replans its volumes.
	lossDetectionDuration = 15 * time.Second
	// claimTimeout is the time for which a photo that a command has claimed may still be unavailable.
	claimTimeout = time.Minute
)

// areReadsPaused stops readContinuously in the process of one case. Its retries of unreadable photos would double the CPU time.
var areReadsPaused atomic.Bool

// recoveryRun has an operator who runs recovery commands after a loss beyond the tolerance. Unlike checkRead, which
// excuses most answers then, its oracle compares the answers with what the commands have claimed.
type recoveryRun struct {
	*cluster
	location *faultyLocation
	volumes  []clustermap.VolumeID
	times    acknowledgementTimes
	// flushTime precedes the last flush that has succeeded before the loss.
	flushTime time.Time
	// claimedTimes has the latest covered time that a restore has reported for each volume, whether or not it has failed. It is zero if unknown.
	claimedTimes map[clustermap.VolumeID]time.Time
	// acceptsLostDeletes has the volumes for which the operator has stated that.
	acceptsLostDeletes map[clustermap.VolumeID]bool
	// isAcknowledged and isRetired have those whose lost uploads, or all of whose photos, the operator has given up.
	isAcknowledged, isRetired map[clustermap.VolumeID]bool
}

// recoveryLosses get the disks from before a restart and the last writes.
var recoveryLosses = map[string]func(r *recoveryRun, snapshots map[*node]*memfs.FS){
	"servers": func(r *recoveryRun, _ map[*node]*memfs.FS) {
		r.applyDamage(damage{Kind: loseDirectory}, 0, r.chooseServers(clustermap.MinIntactJournalCount+1), nil)
	},
	"journals": func(r *recoveryRun, _ map[*node]*memfs.FS) {
		victims := r.chooseServers(clustermap.QuorumSize)
		r.stopNodes(kill, victims...)
		for _, volume := range r.volumes {
			r.applyDamage(damage{Kind: loseFile, File: journalKind.name, IsLive: true}, volume, victims, nil)
		}
		r.startNodes(victims...)
	},
	"servers and rollback": func(r *recoveryRun, snapshots map[*node]*memfs.FS) {
		lost := r.chooseServers(0)
		r.applyDamage(damage{Kind: rollBack}, 0, r.servers, snapshots)
		r.applyDamage(damage{Kind: loseDirectory}, 0, lost[:min(len(lost), clustermap.ParityShardCount+2)], nil)
	},
	"rollback": func(r *recoveryRun, snapshots map[*node]*memfs.FS) {
		r.applyDamage(damage{Kind: rollBack}, 0, r.servers, snapshots)
	},
	"all nodes": func(r *recoveryRun, _ map[*node]*memfs.FS) {
		r.stopNodes(kill, r.masters...)
		r.applyDamage(damage{Kind: loseDirectory}, 0, r.servers, nil)
		time.Sleep(time.Second)
		r.recoverAndConfirmMasters()
	},
}

func (r *recoveryRun) chooseServers(minCount int) (chosen []*node) {
	for _, index := range r.random.Perm(len(r.servers))[:minCount+r.random.IntN(len(r.servers)-minCount+1)] {
		chosen = append(chosen, r.servers[index])
	}
	return chosen
}

func (c *cluster) recoverAndConfirmMasters() {
	c.loseMasters()
	time.Sleep(lossDetectionDuration)
	c.waitUntil("the servers are confirmed", func() error { return c.runOperation(protocol.Operation{Kind: protocol.OperationConfirmServers}) })
}

// sendRecordedWrites returns once the times have every acknowledgement.
func (r *recoveryRun) sendRecordedWrites() {
	r.waitUntil("a photo is uploaded", r.uploadToAnyVolume)
	require.NoError(r.t, r.deletePhotos())
	r.runLocked(func() { r.times.recordPhotos(r.photos) })
	time.Sleep(time.Second)
}

func (c *cluster) runRecoveryCommands(_, sealed roles) {
	r := &recoveryRun{
		cluster: c, location: c.startBackup(), times: newAcknowledgementTimes(),
		claimedTimes: map[clustermap.VolumeID]time.Time{}, acceptsLostDeletes: map[clustermap.VolumeID]bool{},
		isAcknowledged: map[clustermap.VolumeID]bool{}, isRetired: map[clustermap.VolumeID]bool{},
	}
	areReadsPaused.Store(true)
	c.waitForRecovery()
	snapshots := c.backUpServers()
	c.markFaults(allFaults, c.servers...)
	c.restartNodes(kill, c.servers...)
	time.Sleep(5 * time.Second)
	r.sendRecordedWrites()
	if c.random.IntN(2) == 0 {
		require.NoError(c.t, c.runOnVolume(protocol.OperationCompact, sealed.volume))
	}
	r.flushTime = time.Now()
	c.flushBackup()
	r.location.faultPercent.Store(100)
	r.sendRecordedWrites()
	c.runLocked(func() {
		for _, released := range c.photos {
			if released.isReleased = true; !slices.Contains(r.volumes, released.id.Volume) {
				r.volumes = append(r.volumes, released.id.Volume)
			}
		}
	})

	name := chooseElement(c, slices.Sorted(maps.Keys(recoveryLosses)))
	c.logger.Info("simulation: loss", "kind", name)
	recoveryLosses[name](r, snapshots)
	r.location.faultPercent.Store(0)
	time.Sleep(lossDetectionDuration)
	for range recoveryCommandCount {
		r.runRandomCommand()
		r.checkAnswers()
	}
	r.restoreEverything()
}

func (r *recoveryRun) runRandomCommand() {
	request := newRestoreRequest(chooseElement(r.cluster, r.volumes))
	switch r.random.IntN(12) {
	case 0:
		request.Volumes, request.All = nil, true
	case 1:
		request.Kind = protocol.OperationSalvage
	case 2:
		request.Kind = chooseElement(r.cluster, []protocol.OperationKind{protocol.OperationSalvage, protocol.OperationAcceptRollback})
		request.AcceptsLostDeletes, r.acceptsLostDeletes[request.Volumes[0]] = true, true
	case 3:
		r.recoverAndConfirmMasters()
		return
	case 4:
		request.Kind, request.IsForced, r.isAcknowledged[request.Volumes[0]] = protocol.OperationAcknowledge, r.random.IntN(2) == 0, true
	case 5:
		r.retireVolume(request.Volumes[0])
		return
	}
	r.runCommand(request, chooseElement(r.cluster, []func(){
		func() {},
		func() { r.location.faultPercent.Store(100) },
		func() { r.restartNodes(cutPower, r.masters...) },
		func() { r.restartNodes(cutPower, chooseElement(r.cluster, r.servers)) },
	}))
}

// retireVolume is refused for a volume that is readable, and may fail after its fence.
func (r *recoveryRun) retireVolume(volume clustermap.VolumeID) {
	ctx, cancel := context.WithTimeout(r.ctx, claimTimeout)
	defer cancel()
	discarder := discard.Discarder{Leader: r.leader, Timeout: requestTimeout, OnPermitWait: func(error) { cancel() }}
	_, err := discarder.DiscardVolumes(ctx, &protocol.Operation{Kind: protocol.OperationRetire, Volumes: []clustermap.VolumeID{volume}, IsForced: true})
	r.logger.Info("simulation: command ends", "kind", protocol.OperationRetire, "volume", volume, "error", err)
	if route, err := r.fetchPlacement(volume); err == nil && route.Placement.IsFenced() {
		r.isRetired[volume] = true
	}
}

// runCommand calls injectFault soon after the start. A restore that succeeds must serve every photo from before its covered time.
func (r *recoveryRun) runCommand(request protocol.Operation, injectFault func()) {
	ctx, cancel := context.WithTimeout(r.ctx, 3*time.Minute)
	defer cancel()
	status, err := leaderclient.StartOperation(ctx, r.leader, &request)
	if err == nil {
		time.Sleep(time.Duration(r.random.Int64N(int64(time.Second))) >> r.random.IntN(12))
		injectFault()
		_, err = leaderclient.WaitForOperation(ctx, r.leader, &request, nil)
	}
	r.logger.Info("simulation: command ends", "request", fmt.Sprintf("%+v", request), "status", fmt.Sprintf("%+v", status), "error", err)
	r.location.faultPercent.Store(0)
	if status == nil || request.Kind != protocol.OperationRestore {
		return
	}
	volumes := request.Volumes
	if request.All {
		volumes = r.volumes
	}
	for _, volume := range volumes {
		if !status.CoveredTime.Before(r.claimedTimes[volume]) {
			r.claimedTimes[volume] = status.CoveredTime
		}
		if err == nil {
			r.requireUploads(volume, status.CoveredTime)
		}
	}
}

func (r *recoveryRun) readPhoto(read *photo) error {
	ctx, cancel := context.WithTimeout(r.ctx, requestTimeout)
	defer cancel()
	_, err := r.reader.ReadHeader(ctx, read.id)
	return err
}

func (r *recoveryRun) requireUploads(volume clustermap.VolumeID, coveredTime time.Time) {
	if r.isRetired[volume] {
		return
	}
	if r.isAcknowledged[volume] && coveredTime.After(r.flushTime) {
		coveredTime = r.flushTime
	}
	deadline := time.Now().Add(claimTimeout)
	for _, required := range r.collectUndeletedPhotos(volume) {
		for r.times.uploads[required].Before(coveredTime) {
			err := r.readPhoto(required)
			if err == nil {
				break
			}
			require.True(r.t, time.Now().Before(deadline), "photo %s precedes the covered time %s: %v", required.id.Redacted(), coveredTime, err)
			time.Sleep(time.Second)
		}
	}
}

// checkAnswers allows the return of a deleted photo only after a command that has stated or reported that.
func (r *recoveryRun) checkAnswers() {
	var photos []*photo
	r.runLocked(func() { photos = slices.Clone(r.photos) })
	for index, err := range parallel.Map(photos, r.readPhoto) {
		checked := photos[index]
		deleteTime := r.times.deletes[checked]
		claimedTime, isRestored := r.claimedTimes[checked.id.Volume]
		mayReturn := r.acceptsLostDeletes[checked.id.Volume] || isRestored && deleteTime.After(claimedTime) && deleteTime.After(r.flushTime)
		require.False(r.t, err == nil && checked.isDeleted && !mayReturn, "photo %s, deleted by %s, has returned under the covered time %s", checked.id.Redacted(), deleteTime, claimedTime)
		require.False(r.t, errors.Is(err, errcode.NotFound) && !checked.isDeleteInvoked, "photo %s is not found", checked.id.Redacted())
	}
}

// restoreEverything requires that, whatever has been tried, restores without a fault serve every photo that the backup has.
func (r *recoveryRun) restoreEverything() {
	time.Sleep(lossDetectionDuration)
	for _, volume := range r.volumes {
		r.runCommand(newRestoreRequest(volume), func() {})
	}
	for _, volume := range r.volumes {
		if _, err := r.fetchPlacement(volume); err != nil {
			r.drainAbsentServers()
			r.runCommand(newRestoreRequest(volume), func() {})
		}
		r.requireUploads(volume, r.flushTime)
	}
	r.checkAnswers()
	r.readAllPhotos()
}

// drainAbsentServers follows the advice of masters that cannot tell whether those servers have a volume.
func (r *recoveryRun) drainAbsentServers() {
	status, err := r.fetchStatus()
	require.NoError(r.t, err)
	for _, volume := range status.Volumes {
		// Volumes without photos that were created during the loss keep their slots on those servers.
		if volume.Health == protocol.Unreadable && !slices.Contains(r.volumes, volume.Volume) {
			request := newSalvageRequest(volume.Volume)
			request.AreOldMembersDestroyed, request.AcceptsLostDeletes = true, true
			r.runCommand(request, func() {})
		}
	}
	for _, server := range status.Servers {
		if !server.IsLive && !server.IsDrained {
			_ = r.runOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: server.ID.String()}) // Up to 9 may remain.
		}
	}
}
