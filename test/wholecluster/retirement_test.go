package wholecluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/discard"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func init() {
	scenarios["master-backup-before-a-retirement"] = func(c *cluster, _, sealed roles) { c.restoreMastersAfterRetirement(sealed, c.restoreMasters) }
	scenarios["undeclared-master-backup-before-a-retirement"] = func(c *cluster, _, sealed roles) {
		c.restoreMastersAfterRetirement(sealed, func(backups []map[string][]byte) {
			c.stopNodes(shutDown, c.masters...)
			for index, files := range backups {
				c.writeMasterFiles(c.masters[index], files)
			}
			c.startMasters()
		})
	}
}

// splitAtQuorum returns a quorum with the replicas, and all other nodes.
func (c *cluster) splitAtQuorum(writable roles) (quorum, others []*node) {
	return writable.members[:clustermap.QuorumSize], slices.Concat(writable.members[clustermap.QuorumSize:], writable.outsiders, c.masters)
}

func (c *cluster) waitForMemberCount(volume clustermap.VolumeID, expected int) {
	c.waitForVolume(volume, func(status protocol.VolumeStatus) bool { return status.MemberCount == expected })
}

// discardVolume stands for retire --discard-unsalvaged --wait.
func (c *cluster) discardVolume(volume clustermap.VolumeID) error {
	request := &protocol.Operation{Kind: protocol.OperationRetire, Volumes: []clustermap.VolumeID{volume}, IsForced: true}
	discarder := discard.Discarder{Leader: c.leader, Timeout: requestTimeout}
	if _, err := discarder.DiscardVolumes(c.ctx, request); err != nil {
		return err
	}
	c.runLocked(func() {
		c.salvagedVolume = volume
		for _, discarded := range c.listLivePhotos(volume) {
			discarded.isReleased = true
		}
	})
	ctx, cancel := context.WithTimeout(c.ctx, operationTimeout)
	defer cancel()
	_, err := leaderclient.WaitForOperation(ctx, c.leader, request, nil)
	return err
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

// restoreMastersAfterRetirement leaves the retirement only in the dropped journals of the last members.
func (c *cluster) restoreMastersAfterRetirement(sealed roles, restoreMasters func(backups []map[string][]byte)) {
	backups := c.backUpMasters()
	lost := c.stopFiveMembers(sealed)
	require.NoError(c.t, c.discardVolume(sealed.volume))
	c.startNodes(lost...)
	time.Sleep(observationDuration)
	restoreMasters(backups)
	c.waitUntil("the masters have adopted the retirement", func() error {
		route, err := c.fetchPlacement(sealed.volume)
		if err == nil && route.Placement.State != clustermap.Retired {
			return fmt.Errorf("status is %+v", c.fetchVolumeStatus(sealed.volume))
		}
		return err
	})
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
