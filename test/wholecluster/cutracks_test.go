package wholecluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const cutRackUploadCount = 10

func init() {
	scenarios["upload-with-cut-racks"] = (*cluster).uploadWithCutRacks
	scenarios["check-stop-with-cut-racks"] = (*cluster).checkStopWithCutRacks
}

// cutRacks splits the 14 members of writable into racks of 4, 4, 3 and 3, and cuts the links 0-1 and 2-3. It stops the other servers.
func (c *cluster) cutRacks(writable roles) {
	c.markFaults(unavailable, c.servers...)
	c.stopNodes(kill, writable.outsiders...)
	time.Sleep(20 * time.Second)
	addresses := listAddresses(writable.members)
	c.network.SetPartition(func(sender, receiver string) bool {
		senderIndex, receiverIndex := slices.Index(addresses, sender), slices.Index(addresses, receiver)
		return senderIndex >= 0 && receiverIndex >= 0 && senderIndex%rackCount == (receiverIndex%rackCount)^1
	})
	time.Sleep(15 * time.Second)
}

func (c *cluster) uploadWithCutRacks(writable, _ roles) {
	c.cutRacks(writable)
	status := c.fetchVolumeStatus(writable.volume)
	require.Equal(c.t, protocol.Degraded, status.Health)
	require.Zero(c.t, status.FailureTolerance, "8 members reach exactly a quorum")
	c.waitUntil("only volumes whose replicas reach each other are writable", func() error {
		status, err := c.fetchStatus()
		if err != nil {
			return err
		}
		for _, server := range status.Servers {
			for _, volume := range status.Volumes {
				isReplica := func(id clustermap.ServerID) bool { return slices.Contains(volume.Replicas, id) }
				if volume.State == clustermap.Writable && isReplica(server.ID) && slices.ContainsFunc(server.CutPeers, isReplica) {
					return fmt.Errorf("volume %s has a cut link between its replicas", volume.Volume)
				}
			}
		}
		return nil
	})
	for range cutRackUploadCount {
		require.NoError(c.t, c.uploadToAnyVolume())
	}
	c.network.SetPartition(nil)
	c.startNodes(writable.outsiders...)
}

// checkStopWithCutRacks requires the refusal of a stop after which the members of rack 0 would reach 9 slots. They could not
// catch up with a new volume, and the members of racks 2 and 3 need their grants.
func (c *cluster) checkStopWithCutRacks(writable, _ roles) {
	c.cutRacks(writable)
	stopped := writable.members[rackCount]
	require.NotContains(c.t, c.checkStop(), writable.volume)
	require.Contains(c.t, c.checkStop(stopped), writable.volume)
	c.network.SetPartition(nil)
	time.Sleep(5 * time.Second)
	require.NotContains(c.t, c.checkStop(stopped), writable.volume)
	c.startNodes(writable.outsiders...)
}
