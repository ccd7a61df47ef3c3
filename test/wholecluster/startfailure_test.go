package wholecluster

import (
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func init() {
	scenarios["retire-beside-a-read-only-server"] = func(c *cluster, _, sealed roles) {
		c.retireBesideFailingStart(sealed, "", func() error { return syscall.EROFS })
	}
	scenarios["retire-beside-a-hung-start"] = func(c *cluster, _, sealed roles) {
		c.retireBesideFailingStart(sealed, "", func() error { time.Sleep(3 * observationDuration); return nil })
	}
	scenarios["retire-beside-a-failed-start-on-a-new-address"] = func(c *cluster, _, sealed roles) {
		c.retireBesideFailingStart(sealed, "new-address:1", func() error { return syscall.EROFS })
	}
}

// retireBesideFailingStart starts the holder of a tenth shard, on newAddress unless that is empty. failOpen precedes
// each open, which vfs.FS makes for writing.
func (c *cluster) retireBesideFailingStart(sealed roles, newAddress string, failOpen func() error) {
	lost := c.stopFiveMembers(sealed)
	c.setDiskHook(func(server *node, operation memfs.Operation, _ string) error {
		if server == lost[0] && (operation == memfs.Create || operation == memfs.Open) {
			return failOpen()
		}
		return nil
	})
	if newAddress != "" {
		c.runLocked(func() { lost[0].address = newAddress })
	}
	c.startNodes(lost[0])
	time.Sleep(observationDuration)
	require.ErrorContains(c.t, c.discardVolume(sealed.volume), "is out of service")
	require.True(c.t, c.hasFile(sealed.members[len(lost)], shardKind, sealed.volume))
	c.diskHook.Store(nil)
	c.waitForServer(lost[0])
	c.restartNodes(kill, lost...)
}
