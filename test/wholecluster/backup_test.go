package wholecluster

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// backupScenarios get a seed each. TestBackups runs them.
var backupScenarios = map[string]func(c *cluster, writable, sealed roles){
	"destroyed-cluster": (*cluster).restoreDestroyedCluster,
	"lost-volumes":      (*cluster).restoreLostVolumes,
	"idle":              (*cluster).keepBackupIdle,
}

// idleDuration is the time without changes in which the backup must touch no volume.
const idleDuration = 30 * time.Second

var backupSeedCount = flag.Uint64("backup-seed-count", 4, "runs of each scenario of TestBackups")

func TestBackups(t *testing.T) {
	t.Parallel()
	runner := newRunner(t)
	for name := range backupScenarios {
		for index := range *backupSeedCount {
			if name == "idle" && index > 0 {
				break
			}
			t.Run(fmt.Sprint(name, "/", *firstSeed+index), func(t *testing.T) {
				t.Parallel()
				runner.runCase(t, testCase{Scenario: name, Seed: *firstSeed + index})
			})
		}
	}
}

// backupFaults lose no acknowledged write.
var backupFaults = []func(*randomRun){
	(*randomRun).failCalls, (*randomRun).stopVictims, (*randomRun).restartVictims, (*randomRun).partitionNetwork, (*randomRun).restartCluster,
	func(r *randomRun) { r.restartNodes(cutPower, chooseSubset(r.cluster, r.masters)...) },
}

func (c *cluster) startBackup() *faultyLocation {
	location := c.configureBackup()
	c.initializeBackup()
	c.flushBackup()
	return location
}

// configureBackup also shortens the maximum age of garbage, so that segments are rewritten during the faults.
func (c *cluster) configureBackup() *faultyLocation {
	location := &faultyLocation{Directory: objectstore.Directory(c.t.TempDir()), random: newRandom(c.random.Uint64(), 2)}
	c.backup, c.maxGarbageAge = location, chooseElement(c, []time.Duration{4 * time.Second, 24 * time.Hour})
	c.restartNodes(shutDown, c.listNodes()...)
	return location
}

func (c *cluster) initializeBackup() {
	c.waitUntil("the backup is initialized", func() error {
		_, err := callLeader(c, protocol.InitializeBackup, &protocol.InitializeBackupRequest{})
		return err
	})
}

func (c *cluster) flushBackup() {
	var point protocol.FlushPoint
	c.waitUntil("the backup is current", func() error {
		response, err := callLeader(c, protocol.FlushBackup, &point)
		if err == nil && !response.IsCovered {
			point, err = response.Point, fmt.Errorf("status is %+v", response.Status)
		}
		return err
	})
}

// injectBackupFaults runs work beside each fault.
func (r *randomRun) injectBackupFaults(location *faultyLocation, work func()) {
	var running sync.WaitGroup
	for range minStepCount + r.random.IntN(maxStepCount-minStepCount) {
		location.faultPercent.Store(chooseElement(r.cluster, []int32{0, 0, 2, 10}))
		running.Go(work)
		time.Sleep(r.chooseDelay())
		chooseElement(r.cluster, backupFaults)(r)
		time.Sleep(4 * r.chooseDelay())
	}
	running.Wait()
}

// acknowledgementTimes holds, for each photo, a time at which its upload or its delete had been acknowledged.
type acknowledgementTimes struct{ uploads, deletes map[*photo]time.Time }

func newAcknowledgementTimes() acknowledgementTimes {
	return acknowledgementTimes{map[*photo]time.Time{}, map[*photo]time.Time{}}
}

// recordPhotos needs the mutex of their cluster.
func (t acknowledgementTimes) recordPhotos(photos []*photo) {
	for _, recorded := range photos {
		if t.uploads[recorded].IsZero() {
			t.uploads[recorded] = time.Now()
		}
		if recorded.isDeleted && t.deletes[recorded].IsZero() {
			t.deletes[recorded] = time.Now()
		}
	}
}

// recordAcknowledgements also asks for a flush all the time, which commits a checkpoint as soon as the leader dares.
func (c *cluster) recordAcknowledgements(ctx context.Context) acknowledgementTimes {
	times := newAcknowledgementTimes()
	c.tasks.Go(func() {
		for wait.Sleep(ctx, pollInterval) {
			_, _ = callLeader(c, protocol.FlushBackup, &protocol.FlushPoint{}) // It may fail during any fault.
		}
	})
	c.tasks.Go(func() {
		for wait.Sleep(ctx, 10*time.Millisecond) {
			c.runLocked(func() { times.recordPhotos(c.photos) })
		}
	})
	return times
}

// restoreDestroyedCluster cuts the power of a cluster in the middle of faults, and restores it into another one under faults.
func (c *cluster) restoreDestroyedCluster(writable, sealed roles) {
	location := c.startBackup()
	ctx, stopRecording := context.WithCancel(c.ctx)
	times := c.recordAcknowledgements(ctx)
	source := &randomRun{cluster: c, roles: []roles{writable, sealed}, drainedAddress: chooseElement(c, c.servers).address}
	source.victims = source.chooseVictims()
	source.injectBackupFaults(location, func() { c.sendWrites(); source.runRandomWork() })
	stopRecording()
	c.stopNodes(cutPower, c.listNodes()...)
	location.faultPercent.Store(0)
	c.requireIntactBackup(location)
	c.cancel()
	c.connections.Close()

	target := newCluster(c.t, c.random.Uint64(), c.logger.With("cluster", "restored"))
	target.backup, target.id = location, target.initializeCluster(target.masters[0])
	target.startNodes(target.listNodes()...)
	target.waitForRecovery()
	request := &protocol.Operation{Kind: protocol.OperationRestore, All: true}
	status, err := leaderclient.StartOperation(target.ctx, target.leader, request)
	require.NoError(c.t, err)
	isCovered := func(acknowledgementTime time.Time) bool {
		return !acknowledgementTime.IsZero() && acknowledgementTime.Before(status.CoveredTime)
	}
	var required []*photo
	c.runLocked(func() {
		for _, original := range c.photos {
			restored := &photo{id: original.id, content: original.content, isDeleteInvoked: original.isDeleteInvoked, isDeleted: isCovered(times.deletes[original])}
			if target.photos = append(target.photos, restored); isCovered(times.uploads[original]) {
				required = append(required, restored)
			}
		}
	})
	// No read is promised until the restore has finished, and none of a photo that it does not cover.
	target.markFaults(unavailable, target.servers...)
	target.tasks.Go(target.readContinuously)
	(&randomRun{cluster: target, victims: chooseSubset(c, target.servers)}).injectBackupFaults(location, func() {})
	location.faultPercent.Store(0)
	target.endFaults()
	target.waitUntil("the restore has finished", func() error {
		return target.runOperation(protocol.Operation{Kind: protocol.OperationRestore, All: true})
	})
	target.requirePhotos(required)
}

// requireIntactBackup also holds while the delayed calls of stopped nodes arrive.
func (c *cluster) requireIntactBackup(location *faultyLocation) {
	opened, err := backup.Open(c.ctx, location.Directory, 0)
	require.NoError(c.t, err)
	defer opened.Close()
	summary, err := opened.Summarize(c.ctx)
	require.NoError(c.t, err)
	require.Empty(c.t, summary.Verification.Damage)
	for _, record := range summary.Volumes {
		result, err := opened.VerifyVolume(c.ctx, record, metadata.Verification{}, backup.RunEveryStep)
		require.NoError(c.t, err)
		require.Empty(c.t, result.Damage)
	}
}

// requirePhotos waits for an answer for each photo, which checkRead judges.
func (c *cluster) requirePhotos(photos []*photo) {
	for _, required := range photos {
		c.waitUntil("photo "+required.id.Redacted()+" has an answer", func() error {
			ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
			defer cancel()
			if _, err := c.reader.Read(ctx, required.id); !errors.Is(err, errcode.NotFound) {
				return err
			}
			return nil
		})
	}
	c.readAllPhotos()
}

// restoreLostVolumes cuts off 5 members, which keep running, and restores both volumes under faults. The backup lacks the last deletes.
func (c *cluster) restoreLostVolumes(writable, sealed roles) {
	location := c.startBackup()
	lost := sealed.members[c.random.IntN(clustermap.QuorumSize):][:clustermap.ParityShardCount+1]
	c.addServers(len(lost))
	location.faultPercent.Store(100)
	require.NoError(c.t, c.deletePhotos())
	c.markFaults(unavailable, lost...)
	c.blockLinks(lost, slices.DeleteFunc(c.listNodes(), func(listed *node) bool { return slices.Contains(lost, listed) }))
	c.waitForMemberCount(sealed.volume, clustermap.QuorumSize-1)
	location.faultPercent.Store(0)
	restoreVolume := func() error { return c.runOnVolume(protocol.OperationRestore, sealed.volume) }
	_, err := leaderclient.StartOperation(c.ctx, c.leader, &protocol.Operation{Kind: protocol.OperationRestore, Volumes: []clustermap.VolumeID{sealed.volume}})
	require.NoError(c.t, err)
	for range maxStepCount {
		location.faultPercent.Store(chooseElement(c, []int32{0, 10}))
		time.Sleep(time.Duration(c.random.Int64N(int64(time.Second))) >> c.random.IntN(8))
		c.restartNodes(chooseElement(c, []stopMode{kill, cutPower, cutPowerTorn}), chooseElement(c, c.listNodes()))
		c.tasks.Go(func() { _ = c.deletePhoto(chooseElement(c, []roles{sealed, writable}).volume) }) // It fails until the journals are merged.
	}
	location.faultPercent.Store(0)
	c.waitUntil("the volume is restored", func() error {
		status, err := c.fetchStatus()
		if err == nil && slices.ContainsFunc(status.Volumes, func(volume protocol.VolumeStatus) bool {
			return volume.Volume == sealed.volume && volume.Health == protocol.Healthy
		}) {
			return nil
		}
		return errors.Join(errors.New("it is not healthy"), restoreVolume())
	})
	var restored []*photo
	c.runLocked(func() { restored = c.listLivePhotos(sealed.volume) })
	c.requirePhotos(restored)
	c.finishFaults()
}

func (c *cluster) keepBackupIdle(_, _ roles) {
	location := c.startBackup()
	// The deletes of the image expire first.
	time.Sleep(2 * observationDuration)
	c.waitForRecovery()
	c.flushBackup()
	location.volumeCallCount.Store(0)
	time.Sleep(idleDuration)
	status, err := c.fetchStatus()
	require.NoError(c.t, err)
	require.Less(c.t, status.Backup.AgeSeconds, 10.0)
	require.Zero(c.t, location.volumeCallCount.Load())
}
