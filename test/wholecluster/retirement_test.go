package wholecluster

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/salvage"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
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

// leaveFiveMembers stops all members of quorum but one, which it returns.
func (c *cluster) leaveFiveMembers(volume clustermap.VolumeID, quorum []*node) (fifth *node) {
	c.stopNodes(kill, quorum[:len(quorum)-1]...)
	c.waitForMemberCount(volume, clustermap.ParityShardCount+1)
	return quorum[len(quorum)-1]
}

// requireRefusedUploads requires that the running members acknowledge no upload to volume, although they have a quorum.
func (c *cluster) requireRefusedUploads(volume clustermap.VolumeID) {
	for range 10 {
		require.Error(c.t, c.uploadToVolume(volume))
		time.Sleep(time.Second)
	}
	require.ErrorContains(c.t, c.uploadToVolume(volume), "has a seal mark")
}

// uploadAfterRefusedRetirement stops the fifth member between salvage.Salvager.CheckLiveServers and the request.
func (c *cluster) uploadAfterRefusedRetirement(writable, _ roles) {
	quorum, others := c.splitAtQuorum(writable)
	c.stopNodes(kill, c.leaveFiveMembers(writable.volume, quorum))
	err := c.runOperation(protocol.Operation{Kind: protocol.OperationRetire, Volumes: []clustermap.VolumeID{writable.volume}, IsForced: true})
	c.requireReadableAndListed(c.uploadWithQuorumOnly(writable.volume, quorum, others))
	require.ErrorContains(c.t, err, "may still accept uploads")
}

// discardWithUndeliveredFence commits a fence that the fifth member fails to write, and stops that member.
func (c *cluster) discardWithUndeliveredFence(volume clustermap.VolumeID, fifth *node) {
	c.runLocked(func() { c.salvagedVolume = volume })
	const writesPerAppend = 2
	c.observeCalls(func(server *node, observed call, _ string) error {
		// The first append is the seal mark.
		isAfterFirstAppend := observed.Operation == memfs.Write && (observed.File != "writable.journal" || observed.Ordinal > writesPerAppend)
		if server == fifth && strings.HasPrefix(observed.File, "writable.journal") && isAfterFirstAppend {
			return syscall.ENOMEM
		}
		return nil
	})
	require.ErrorContains(c.t, c.discardVolume(volume), "repeat the command")
	c.stopNodes(kill, fifth)
	c.diskHook.Store(nil)
}

func (c *cluster) uploadAfterUndeliveredRetirement(writable, _ roles) {
	quorum, others := c.splitAtQuorum(writable)
	c.discardWithUndeliveredFence(writable.volume, c.leaveFiveMembers(writable.volume, quorum))
	c.stopNodes(kill, others...)
	c.startNodes(quorum...)
	c.requireRefusedUploads(writable.volume)
	c.startNodes(others...)
}

// uploadBesideSurvivorsOfDeferredRetirement needs a survivor for the quorum, while no master leads.
func (c *cluster) uploadBesideSurvivorsOfDeferredRetirement(writable, _ roles) {
	quorum, _ := c.splitAtQuorum(writable)
	c.stopNodes(kill, quorum...)
	c.waitForMemberCount(writable.volume, clustermap.ParityShardCount)
	require.NoError(c.t, c.discardVolume(writable.volume))
	c.stopNodes(kill, c.masters...)
	c.startNodes(quorum[:len(quorum)-1]...)
	c.requireRefusedUploads(writable.volume)
	c.startNodes(c.masters...)
	c.waitForServer(quorum[0])
	c.waitForVolume(writable.volume, func(status protocol.VolumeStatus) bool { return status.State == clustermap.Sealed })
}

// uploadAfterDrainWithoutQuorum returns the quorum of a volume with a draining member while no master leads.
func (c *cluster) uploadAfterDrainWithoutQuorum(writable, _ roles) {
	absent := writable.members[clustermap.QuorumSize-1:]
	c.addServers(len(absent))
	c.stopNodes(kill, absent...)
	c.waitForMemberCount(writable.volume, clustermap.QuorumSize-1)
	_, err := leaderclient.StartOperation(c.ctx, c.leader, &protocol.Operation{Kind: protocol.OperationDrain, Server: writable.members[0].address})
	require.NoError(c.t, err)
	time.Sleep(3 * time.Second)
	c.stopNodes(kill, c.masters...)
	c.startNodes(absent...)
	c.requireRefusedUploads(writable.volume)
	c.startNodes(c.masters...)
}

// listAfterUnobservedUpload lets the absent members of a deferred retirement run without any contact with another node.
func (c *cluster) listAfterUnobservedUpload(writable, _ roles) {
	quorum, others := c.splitAtQuorum(writable)
	c.stopNodes(kill, quorum...)
	c.waitForMemberCount(writable.volume, clustermap.ParityShardCount)
	require.NoError(c.t, c.discardVolume(writable.volume))
	c.stopNodes(kill, others...)
	c.startNodes(quorum...)
	c.waitUntil("an upload succeeds", func() error { return c.uploadToVolume(writable.volume) })
	c.stopNodes(kill, quorum...)
	c.startNodes(others...)
	c.waitForServer(others[0])
	knownbug.ExpectFailure(c.t, "K192", func() error {
		for listed, err := range c.reader.ListPhotos(c.ctx, writable.volume) {
			if err != nil || listed.ID == c.photos[len(c.photos)-1].id {
				return nil
			}
		}
		return fmt.Errorf("the listing of volume %s succeeds without its acknowledged upload", writable.volume)
	})
	c.startNodes(quorum...)
}

// salvageUploadAfterRetirement returns the fifth member to a disk that lacks the seal mark.
func (c *cluster) salvageUploadAfterRetirement(writable, _ roles) {
	quorum, others := c.splitAtQuorum(writable)
	fifth := c.leaveFiveMembers(writable.volume, quorum)
	backup := fifth.fs.Crash()
	c.discardWithUndeliveredFence(writable.volume, fifth)
	c.runLocked(func() { fifth.fs = backup })
	uploaded := c.uploadWithQuorumOnly(writable.volume, quorum, others)
	require.Contains(c.t, c.fetchVolumeStatus(writable.volume).WaitReason, "no salvage has read")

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

func (c *cluster) retireAndStartFiveMembers(sealed roles) (returned []*node) {
	returned = c.salvageWithoutFiveMembers(sealed)
	require.NoError(c.t, c.runOnVolume(protocol.OperationRetire, sealed.volume))
	c.startNodes(returned...)
	for _, server := range returned {
		c.waitForServer(server)
	}
	return returned
}

func (c *cluster) loseMastersAfterRepeatedSalvage(_, sealed roles) {
	returned := c.retireAndStartFiveMembers(sealed)
	require.NoError(c.t, c.savePhotos(sealed.volume))
	c.stopNodes(shutDown, c.masters...)
	for _, stopped := range c.masters {
		c.writeMasterFiles(stopped, nil)
	}
	c.startNodes(c.masters...)
	time.Sleep(2 * time.Minute) // The leader repeats the orders for kept files every minute.
	for _, server := range returned {
		require.True(c.t, c.hasFile(server, shardKind, sealed.volume))
	}
	require.NoError(c.t, c.runOnVolume(protocol.OperationRetire, sealed.volume))
	for _, server := range returned {
		require.False(c.t, c.hasFile(server, shardKind, sealed.volume))
	}
}

// discardAfterCanceledDeferral delays the second step of retire --discard-unsalvaged until the volume is back in service.
func (c *cluster) discardAfterCanceledDeferral(writable, _ roles) {
	quorum, _ := c.splitAtQuorum(writable)
	volumes := []clustermap.VolumeID{writable.volume}
	// The padding of an empty shard would let 9 others decode every photo.
	for hasPhoto := (map[int]bool{}); len(hasPhoto) < clustermap.DataShardCount; {
		require.NoError(c.t, c.uploadToVolume(writable.volume))
		hasPhoto[c.photos[len(c.photos)-1].id.Key.ShardIndex()] = true
	}
	c.stopNodes(kill, quorum...)
	c.waitForMemberCount(writable.volume, clustermap.ParityShardCount)
	require.NoError(c.t, c.runOperation(protocol.Operation{Kind: protocol.OperationRetire, Volumes: volumes, IsForced: true}))
	c.startNodes(quorum...)
	time.Sleep(observationDuration)
	require.NoError(c.t, c.runOnVolume(protocol.OperationSeal, writable.volume))
	salvager := salvage.Salvager{Client: c.connections, Leader: c.leader, Timeout: requestTimeout}
	err := salvager.DiscardVolumes(c.ctx, volumes)

	// A record that covers every file would let the retirement erase the shards that no salvage has read.
	sealed := c.fetchRoles(writable.volume)
	// A leader that notices the failures one at a time would replace members.
	c.stopNodes(kill, slices.Concat(c.masters, victimSelectors["five"](sealed))...)
	c.startNodes(c.masters...)
	c.waitForServer(sealed.members[clustermap.ShardCount-1])
	returned := c.retireAndStartFiveMembers(sealed)
	time.Sleep(2 * time.Minute)
	for _, server := range returned {
		require.True(c.t, c.hasFile(server, shardKind, writable.volume))
	}
	require.ErrorContains(c.t, err, "is not retired")
}

// loseReplicasAfterUncommittedEncode loses the masters during an encode, and the replicas after it.
func (c *cluster) loseReplicasAfterUncommittedEncode(writable roles) {
	replicas, last := writable.members[:clustermap.ReplicaCount], writable.members[clustermap.ShardCount-1]
	isEncoding, isResumed := make(chan struct{}), make(chan struct{})
	signalEncode := sync.OnceFunc(func() { close(isEncoding) })
	c.setDiskHook(func(server *node, operation memfs.Operation, path string) error {
		if server == last && operation == memfs.Sync && strings.HasPrefix(c.classifyPath(path), "writable.shard") {
			signalEncode()
			<-isResumed
		}
		return nil
	})
	_, err := leaderclient.StartOperation(c.ctx, c.leader, &protocol.Operation{Kind: protocol.OperationSeal, Volumes: []clustermap.VolumeID{writable.volume}})
	require.NoError(c.t, err)
	<-isEncoding
	c.stopNodes(cutPower, c.masters...)
	close(isResumed)
	time.Sleep(time.Second)
	require.True(c.t, c.hasFile(last, shardKind, writable.volume))
	c.stopNodes(kill, replicas...)
	c.startNodes(c.masters...)
	c.waitForServer(last)
}

func (c *cluster) sealWithoutReplicas(volume clustermap.VolumeID) {
	c.waitUntil("the loss is acknowledged", func() error { return c.runOnVolume(protocol.OperationAcknowledge, volume) })
	c.waitForVolume(volume, func(status protocol.VolumeStatus) bool { return status.State == clustermap.Sealed })
}

func (c *cluster) acknowledgeAfterUncommittedEncode(writable, _ roles) {
	c.loseReplicasAfterUncommittedEncode(writable)
	c.sealWithoutReplicas(writable.volume)
	time.Sleep(observationDuration)
	var live []*photo
	c.runLocked(func() { live = c.listLivePhotos(writable.volume) })
	for _, stored := range live {
		c.requireReadableAndListed(stored)
	}
}

// retireBesideReadOnlyServer starts the holder of the tenth shard on read-only disks, so that it sends no heartbeat.
func (c *cluster) retireBesideReadOnlyServer(_, sealed roles) {
	lost := c.salvageWithoutFiveMembers(sealed)
	c.setDiskHook(func(server *node, operation memfs.Operation, _ string) error {
		if server == lost[0] && (operation == memfs.Create || operation == memfs.Open) { // vfs.FS opens every file for writing.
			return syscall.EROFS
		}
		return nil
	})
	c.startNodes(lost[0])
	time.Sleep(observationDuration)
	require.ErrorContains(c.t, c.runOnVolume(protocol.OperationRetire, sealed.volume), "is out of service")
	require.True(c.t, c.hasFile(sealed.members[len(lost)], shardKind, sealed.volume))
	c.diskHook.Store(nil)
	c.waitForServer(lost[0])
	require.NoError(c.t, c.savePhotos(sealed.volume))
	require.NoError(c.t, c.runOnVolume(protocol.OperationRetire, sealed.volume))
	c.restartNodes(kill, lost...)
}
