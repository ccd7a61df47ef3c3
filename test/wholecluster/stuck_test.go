package wholecluster

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// runUntilEnd is runOperation with enough time for the leader to fail the operation.
func (c *cluster) runUntilEnd(request protocol.Operation) error {
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Minute)
	defer cancel()
	_, err := leaderclient.RunOperation(ctx, c.leader, &request, nil)
	return err
}

func (c *cluster) waitForVolume(volume clustermap.VolumeID, matches func(protocol.VolumeStatus) bool) {
	c.waitUntil("the volume has the expected status", func() error {
		if status := c.fetchVolumeStatus(volume); !matches(status) {
			return fmt.Errorf("status is %+v", status)
		}
		return nil
	})
}

// retainGeneration makes one block undecodable, and returns once the other photos are in a new generation.
func (c *cluster) retainGeneration(sealed roles) {
	c.applyDamage(damage{flipBit, shardKind.name, "record-content", true}, sealed.volume, victimSelectors["five"](sealed), nil)
	c.readAllPhotos()
	c.waitForVolume(sealed.volume, func(status protocol.VolumeStatus) bool { return status.Health == protocol.Incomplete })
}

func (c *cluster) acknowledgeWithIOError(_, sealed roles) {
	holder := sealed.members[clustermap.DataShardCount-1]
	var path string
	c.runLocked(func() { path = shardKind.findFiles(holder, sealed.volume)[0] })
	c.failCalls(holder, memfs.Read, path, syscall.EIO)
	c.retainGeneration(sealed)
	c.runLocked(func() { c.acknowledgedVolume = sealed.volume })
	request := protocol.Operation{Kind: protocol.OperationAcknowledge, Volumes: []clustermap.VolumeID{sealed.volume}, IsForced: true}
	err := c.runUntilEnd(request)
	c.checkCopies()
	require.ErrorContains(c.t, err, "I/O error")
	c.requireUnacknowledgedLoss(sealed.volume, holder)
	c.diskHook.Store(nil)
	require.NoError(c.t, c.runUntilEnd(request))
	require.False(c.t, c.fetchVolumeStatus(sealed.volume).MayLackPhotos)
}

// requireUnacknowledgedLoss checks status, list and check-stop for a volume whose omitted photos need the files of holder.
func (c *cluster) requireUnacknowledgedLoss(volume clustermap.VolumeID, holder *node) {
	assert.Contains(c.t, c.checkStop(holder), volume)
	assert.True(c.t, c.fetchVolumeStatus(volume).MayLackPhotos)
	var listErr error
	for _, err := range c.reader.ListPhotos(c.ctx, volume) {
		listErr = err
	}
	require.Error(c.t, listErr)
}

// acknowledgeWithFailedDirectory has 4 corrupt shards, and a fifth in a directory that is out of service.
func (c *cluster) acknowledgeWithFailedDirectory(sealed roles, losesSlot bool) {
	victims := victimSelectors["five"](sealed)
	holder := victims[0]
	var directory string
	c.runLocked(func() { directory = filepath.Dir(filepath.Dir(shardKind.findFiles(holder, sealed.volume)[0])) })
	c.markFaults(unreadable, holder)
	c.applyDamage(damage{flipBit, shardKind.name, "record-content", true}, sealed.volume, victims[1:], nil)
	c.setDiskHook(func(server *node, _ memfs.Operation, path string) error {
		if server == holder && (losesSlot || strings.HasPrefix(path, directory)) {
			return syscall.EIO
		}
		return nil
	})
	c.readAllPhotos()
	c.waitForVolume(sealed.volume, func(status protocol.VolumeStatus) bool { return status.Health == protocol.Incomplete })
	err := c.runUntilEnd(protocol.Operation{Kind: protocol.OperationAcknowledge, Volumes: []clustermap.VolumeID{sealed.volume}, IsForced: true})
	require.ErrorContains(c.t, err, "is out of service")
	c.requireUnacknowledgedLoss(sealed.volume, sealed.members[len(victims)])
	c.diskHook.Store(nil)
	c.restartNodes(kill, holder)
	c.waitForVolume(sealed.volume, func(status protocol.VolumeStatus) bool { return !status.IsIncomplete })
}

func (c *cluster) drainWithRetainedFiles(_, sealed roles) {
	c.retainGeneration(sealed)
	err := c.runUntilEnd(protocol.Operation{Kind: protocol.OperationDrain, Server: sealed.members[0].address})
	require.ErrorContains(c.t, err, "keeps files for photos that the index omits")
}

func (c *cluster) drainAfterRetirement(_, sealed roles) {
	lost := c.stopFiveMembers(sealed)
	require.NoError(c.t, c.discardVolume(sealed.volume))
	c.startNodes(lost...)
	time.Sleep(3 * time.Second)
	require.NoError(c.t, c.runUntilEnd(protocol.Operation{Kind: protocol.OperationDrain, Server: sealed.members[len(lost)].address}))
}

func (c *cluster) drainReusedAddress(_, sealed roles) {
	replaced := sealed.members[0]
	oldIDs, _ := readServerIDs(replaced.fs)
	c.applyDamage(damage{Kind: loseDirectory}, 0, []*node{replaced}, nil)
	time.Sleep(3 * time.Second)
	require.ErrorContains(c.t, c.runUntilEnd(protocol.Operation{Kind: protocol.OperationDrain, Server: replaced.address}), oldIDs[0].String()+" (not live)")
	require.NoError(c.t, c.runUntilEnd(protocol.Operation{Kind: protocol.OperationDrain, Server: oldIDs[0].String()}))
}

func (c *cluster) loseReplicasOfEmptyVolume(_, _ roles) {
	placements := c.waitForRecovery()
	empty := c.fetchRoles(placements[slices.IndexFunc(placements, func(placement *clustermap.Placement) bool {
		return placement.State == clustermap.Writable && placement.Volume != c.writableVolume
	})].Volume)
	c.stopNodes(kill, empty.members[:clustermap.ReplicaCount]...)
	time.Sleep(15 * time.Second)
	status := c.fetchVolumeStatus(empty.volume)
	require.Equal(c.t, protocol.Degraded, status.Health, "13 servers are left")
	require.False(c.t, status.MayLackPhotos)
}

func (c *cluster) acknowledgeWithIOErrorInLogs(writable, _ roles) {
	replicas := victimSelectors["three"](writable)
	var paths []string
	for _, replica := range replicas {
		c.runLocked(func() { paths = append(paths, logKind.findFiles(replica, writable.volume)...) })
	}
	c.markFaults(unreadable|damaged, replicas...)
	c.recordCopies()
	c.stopNodes(kill, replicas...)
	c.setDiskHook(func(_ *node, operation memfs.Operation, path string) error {
		if operation == memfs.Read && slices.Contains(paths, path) {
			return syscall.EIO
		}
		return nil
	})
	c.startNodes(replicas...)
	require.NoError(c.t, c.runUntilEnd(protocol.Operation{Kind: protocol.OperationSeal, Volumes: []clustermap.VolumeID{writable.volume}}))
	c.runLocked(func() { c.acknowledgedVolume = writable.volume })
	require.Error(c.t, c.runOperation(protocol.Operation{Kind: protocol.OperationAcknowledge, Volumes: []clustermap.VolumeID{writable.volume}, IsForced: true}))
	c.checkCopies()
}

// loseQuorumOfOneVolume leaves finishFaults to require the recovery of another volume.
func (c *cluster) loseQuorumOfOneVolume(writable, sealed roles) {
	c.stopNodes(kill, sealed.members...)
	c.runLocked(func() {
		c.volumesWithoutQuorum = []clustermap.VolumeID{sealed.volume}
		for _, member := range sealed.members {
			c.damageDisks(damage{Kind: loseFile, File: journalKind.name}, sealed.volume, member, nil)
		}
	})
	c.startNodes(sealed.members...)
	c.applyDamage(damage{flipBit, logKind.name, "first-content", true}, writable.volume, writable.members[:1], nil)
	require.True(c.t, c.canRecover())
}
