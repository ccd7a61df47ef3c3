package wholecluster

import (
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// deleteBesideLateReplica deletes a photo that only the log of a stopped replica has, while the placement lists that replica.
// No index can verify an ID meanwhile, so the delete with a wrong checksum that deletePhoto sends is stored too.
func (c *cluster) deleteBesideLateReplica(writable, _ roles) {
	replicas := victimSelectors["three"](writable)
	c.stopNodes(kill, replicas...)
	c.markFaults(damaged, replicas[1:]...)
	c.runLocked(func() {
		for _, replica := range replicas[1:] {
			c.damageDisks(damage{Kind: loseFile, File: logKind.name}, writable.volume, replica, nil)
		}
	})
	c.startNodes(replicas[1:]...)
	c.waitForVolume(writable.volume, func(status protocol.VolumeStatus) bool { return status.State == clustermap.Sealed })
	require.NoError(c.t, c.deletePhoto(writable.volume))
	c.startNodes(replicas[0])
}
