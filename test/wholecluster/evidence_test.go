package wholecluster

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// failShardDirectories returns once the leader knows that the directories with the shards of holders are out of service.
func (c *cluster) failShardDirectories(volume clustermap.VolumeID, holders ...*node) {
	directories := map[*node]string{}
	for _, holder := range holders {
		c.runLocked(func() { directories[holder] = filepath.Dir(filepath.Dir(shardKind.findFiles(holder, volume)[0])) })
	}
	c.markFaults(unreadable, holders...)
	c.setDiskHook(func(server *node, _ memfs.Operation, path string) error {
		if directory, found := directories[server]; found && strings.HasPrefix(path, directory) {
			return syscall.EIO
		}
		return nil
	})
	for _, holder := range holders {
		c.waitUntil("the directory is out of service", func() error {
			if !slices.ContainsFunc(c.waitForServer(holder).Directories, func(directory clustermap.DirectoryReport) bool { return directory.Failure != "" }) {
				return errors.New("every directory is in service")
			}
			return nil
		})
	}
}

func (c *cluster) repairDirectories(holders ...*node) {
	c.diskHook.Store(nil)
	c.restartNodes(kill, holders...)
}

func (c *cluster) salvageWithFailedDirectories(_, sealed roles) {
	holders := victimSelectors["five"](sealed)
	c.failShardDirectories(sealed.volume, holders...)
	require.ErrorContains(c.t, c.savePhotos(sealed.volume), "is out of service")
	require.ErrorContains(c.t, c.runOperation(protocol.Operation{Kind: protocol.OperationRetire, Volumes: []clustermap.VolumeID{sealed.volume}, IsForced: true}), "is out of service")
	c.repairDirectories(holders...)
	c.waitForVolume(sealed.volume, func(status protocol.VolumeStatus) bool { return status.Health == protocol.Healthy })
}

// salvageWithoutFiveMembers loses the photos of the members that it stops and returns.
func (c *cluster) salvageWithoutFiveMembers(volume roles) (lost []*node) {
	lost = victimSelectors["five"](volume)
	c.runLocked(func() { c.salvagedVolume = volume.volume })
	c.stopNodes(kill, lost...)
	c.waitForMemberCount(volume.volume, clustermap.QuorumSize-1)
	require.NoError(c.t, c.savePhotos(volume.volume))
	return lost
}

// retireWithFailedDirectory has the tenth shard in a directory that fails after the first salvage.
func (c *cluster) retireWithFailedDirectory(_, sealed roles) {
	lost := c.salvageWithoutFiveMembers(sealed)
	c.startNodes(lost[0])
	c.waitForServer(lost[0])
	c.failShardDirectories(sealed.volume, lost[0])
	require.ErrorContains(c.t, c.runOnVolume(protocol.OperationRetire, sealed.volume), "is out of service")
	require.Contains(c.t, c.checkStop(sealed.members[len(lost)]), sealed.volume)
	require.Equal(c.t, clustermap.Salvaged, c.fetchVolumeStatus(sealed.volume).State)
	c.repairDirectories(lost[0])
	c.waitForServer(lost[0])
	require.NoError(c.t, c.savePhotos(sealed.volume))
	require.NoError(c.t, c.runOnVolume(protocol.OperationRetire, sealed.volume))
	c.startNodes(lost[1:]...)
}

// retireAfterIOErrorInLog fails the reads of the only live log during the first salvage.
func (c *cluster) retireAfterIOErrorInLog(writable, _ roles) {
	holder, lost := writable.members[0], writable.members[1:][:clustermap.ParityShardCount+1]
	var path string
	c.runLocked(func() { c.salvagedVolume, path = writable.volume, logKind.findFiles(holder, writable.volume)[0] })
	c.stopNodes(kill, lost...)
	c.waitForMemberCount(writable.volume, clustermap.QuorumSize-1)
	c.failCalls(holder, memfs.Read, path, syscall.EIO)
	require.ErrorContains(c.t, c.savePhotos(writable.volume), "saved no photo")
	require.ErrorContains(c.t, c.runOnVolume(protocol.OperationRetire, writable.volume), "no salvage has read")
	require.Contains(c.t, c.checkStop(holder), writable.volume)
	c.diskHook.Store(nil)
	require.NoError(c.t, c.savePhotos(writable.volume))
	c.waitUntil("a heartbeat has carried the new record", func() error { return c.runOnVolume(protocol.OperationRetire, writable.volume) })
	require.False(c.t, c.hasFile(holder, logKind, writable.volume))
	c.startNodes(lost...)
}

// salvageAfterRetirement requires that the files which a repeated salvage has read stay until the next retirement.
func (c *cluster) salvageAfterRetirement(_, sealed roles) {
	lost := c.salvageWithoutFiveMembers(sealed)
	require.NoError(c.t, c.runOnVolume(protocol.OperationRetire, sealed.volume))
	c.startNodes(lost...)
	for _, server := range lost {
		c.waitForServer(server)
	}
	require.NoError(c.t, c.savePhotos(sealed.volume))
	time.Sleep(2 * time.Minute) // The leader repeats the orders for kept files every minute.
	for _, server := range lost {
		require.True(c.t, c.hasFile(server, shardKind, sealed.volume))
	}
	require.Contains(c.t, c.fetchVolumeStatus(sealed.volume).WaitReason, "retire has not been run")
	require.NoError(c.t, c.runOnVolume(protocol.OperationRetire, sealed.volume))
	for _, server := range lost {
		require.False(c.t, c.hasFile(server, shardKind, sealed.volume))
	}
}
