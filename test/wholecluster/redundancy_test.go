package wholecluster

import (
	"context"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// checkStop returns the volumes for which the stop of servers is unsafe.
func (c *cluster) checkStop(servers ...*node) []clustermap.VolumeID {
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	response, err := leaderclient.Call(ctx, c.leader, protocol.CheckStop, &protocol.CheckStopRequest{Servers: listAddresses(servers)})
	require.NoError(c.t, err)
	return response.UnreadableVolumes
}

func (c *cluster) fetchVolumeStatus(volume clustermap.VolumeID) protocol.VolumeStatus {
	status, err := c.fetchStatus()
	require.NoError(c.t, err)
	index := slices.IndexFunc(status.Volumes, func(listed protocol.VolumeStatus) bool { return listed.Volume == volume })
	require.GreaterOrEqual(c.t, index, 0, "the status omits volume %s", volume)
	return status.Volumes[index]
}

// failCalls makes operation fail on server for each path that contains pathPart.
func (c *cluster) failCalls(server *node, operation memfs.Operation, pathPart string, err error) {
	c.markFaults(unreadable, server)
	c.setDiskHook(func(caller *node, called memfs.Operation, path string) error {
		if caller == server && called == operation && strings.Contains(path, pathPart) {
			return err
		}
		return nil
	})
}

func (c *cluster) checkStopWithEmptyLog(writable, _ roles) {
	replaced, others := writable.members[0], writable.members[1:clustermap.ReplicaCount]
	require.Empty(c.t, c.checkStop(others...))
	// The catch-up fails while the other replicas cannot read their logs for a transient reason.
	c.markFaults(unreadable, others...)
	c.setDiskHook(func(server *node, operation memfs.Operation, path string) error {
		if server != replaced && operation == memfs.Read && c.classifyPath(path) == "writable.log" {
			return syscall.ENOMEM
		}
		return nil
	})
	c.applyDamage(damage{Kind: loseFile, File: logKind.name}, writable.volume, []*node{replaced}, nil)
	require.Contains(c.t, c.checkStop(others...), writable.volume)
	time.Sleep(2 * time.Second)
	require.Contains(c.t, c.checkStop(others...), writable.volume)
	require.NotContains(c.t, c.checkStop(others[0]), writable.volume)
	require.Equal(c.t, 1, c.fetchVolumeStatus(writable.volume).FailureTolerance)
}

func (c *cluster) checkStopWithTruncatedShard(_, sealed roles) {
	stopped := sealed.members[clustermap.DataShardCount:]
	require.NotContains(c.t, c.checkStop(stopped...), sealed.volume)
	c.preventNewShards()
	// No read of a photo meets this damage.
	truncation := damage{truncateFile, shardKind.name, "block-checksums", true}
	c.applyDamage(truncation, sealed.volume, stopped[:1], nil)
	require.Contains(c.t, c.checkStop(sealed.members[:clustermap.ParityShardCount]...), sealed.volume)
	c.applyDamage(truncation, sealed.volume, stopped[1:2], nil)
	time.Sleep(3 * time.Second)
	require.Equal(c.t, 2, c.fetchVolumeStatus(sealed.volume).FailureTolerance)
}

func (c *cluster) checkStopWithHungDevice(_, sealed roles) {
	hung, stopped := sealed.members[0], sealed.members[clustermap.DataShardCount:]
	hang, endHang := context.WithCancel(c.ctx)
	defer endHang()
	// Only the reads that bypass the page cache hang. Their callers hold no mutex.
	c.setDiskHook(func(server *node, operation memfs.Operation, _ string) error {
		if server == hung && operation == memfs.DropCache {
			<-hang.Done()
		}
		return nil
	})
	require.Contains(c.t, c.checkStop(stopped...), sealed.volume)
	require.Empty(c.t, c.checkStop(hung))
	time.Sleep(8 * time.Second)
	require.Equal(c.t, 3, c.fetchVolumeStatus(sealed.volume).FailureTolerance)
	endHang()
	time.Sleep(time.Second)
	require.NotContains(c.t, c.checkStop(stopped...), sealed.volume)
}

func (c *cluster) checkStatusWithoutFence(_, sealed roles) {
	member := sealed.members[clustermap.ShardCount-1]
	c.failCalls(member, memfs.Create, "identity", syscall.ENOSPC)
	// The first epoch of the restarted masters fences the other members.
	require.NoError(c.t, c.moveShard(sealed))
	c.restartNodes(kill, member)
	time.Sleep(8 * time.Second)
	status := c.fetchVolumeStatus(sealed.volume)
	require.Equal(c.t, protocol.Degraded, status.Health)
	require.Contains(c.t, status.WaitReason, "has not caught up")
	require.Contains(c.t, c.checkStop(sealed.members[1:][:clustermap.ParityShardCount]...), sealed.volume)
}

// preventNewShards fails every seal and repair.
func (c *cluster) preventNewShards() {
	c.setDiskHook(func(_ *node, operation memfs.Operation, path string) error {
		if operation == memfs.Create && strings.Contains(path, ".shard") {
			return syscall.EMFILE
		}
		return nil
	})
}

func (c *cluster) checkStopWithDamagedLogs(writable, _ roles) {
	c.preventNewShards()
	c.applyDamage(damage{Kind: loseFile, File: logKind.name, IsLive: true}, writable.volume, writable.members[:1], nil)
	c.applyDamage(damage{truncateFile, logKind.name, "last-content", true}, writable.volume, writable.members[1:2], nil)
	require.Contains(c.t, c.checkStop(writable.members[2]), writable.volume)
}

func (c *cluster) checkStatusWithCorruptLogs(writable, _ roles) {
	c.preventNewShards()
	require.NoError(c.t, c.uploadToVolume(writable.volume))
	c.applyDamage(damage{flipBit, logKind.name, "last-content", true}, writable.volume, victimSelectors["three"](writable), nil)
	c.readAllPhotos()
	time.Sleep(protocol.HeartbeatInterval)
	status := c.fetchVolumeStatus(writable.volume)
	require.Equal(c.t, protocol.Degraded, status.Health)
	require.True(c.t, status.MayLackPhotos)
}
