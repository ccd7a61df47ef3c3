package wholecluster

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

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

func (c *cluster) retireWithFailedDirectories(_, sealed roles) {
	holders := victimSelectors["five"](sealed)
	c.failShardDirectories(sealed.volume, holders...)
	require.ErrorContains(c.t, c.runOperation(protocol.Operation{Kind: protocol.OperationRetire, Volumes: []clustermap.VolumeID{sealed.volume}, IsForced: true}), "is out of service")
	c.repairDirectories(holders...)
	c.waitForVolume(sealed.volume, func(status protocol.VolumeStatus) bool { return status.Health == protocol.Healthy })
}

func (c *cluster) stopFiveMembers(volume roles) (lost []*node) {
	lost = victimSelectors["five"](volume)
	c.runLocked(func() { c.salvagedVolume = volume.volume })
	c.stopNodes(kill, lost...)
	c.waitForMemberCount(volume.volume, clustermap.QuorumSize-1)
	return lost
}
