package wholecluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

const cutRackUploadCount = 10

func init() {
	scenarios["upload-with-cut-racks"] = (*cluster).uploadWithCutRacks
	scenarios["upload-after-a-safe-stop-with-cut-racks"] = (*cluster).uploadAfterSafeStopWithCutRacks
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
	require.Equal(c.t, protocol.Healthy, status.Health)
	require.Equal(c.t, clustermap.ReplicaCount-1, status.FailureTolerance, "each member reaches 3 slots more than a read quorum")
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

func (c *cluster) uploadAfterSafeStopWithCutRacks(writable, _ roles) {
	c.cutRacks(writable)
	stopped := writable.members[rackCount]
	c.waitUntil("check-stop reports no volume", func() error {
		if slices.Contains(c.checkStop(stopped), writable.volume) {
			return fmt.Errorf("volume %s would be unreadable", writable.volume)
		}
		return nil
	})
	c.stopNodes(shutDown, stopped)
	// The seals make the leader create new volumes, as sustained uploads would.
	status, err := c.fetchStatus()
	require.NoError(c.t, err)
	seal := &protocol.Operation{Kind: protocol.OperationSeal}
	for _, volume := range status.Volumes {
		if volume.State == clustermap.Writable {
			seal.Volumes = append(seal.Volumes, volume.Volume)
		}
	}
	if len(seal.Volumes) > 0 {
		_, err = leaderclient.StartOperation(c.ctx, c.leader, seal)
		require.NoError(c.t, err)
	}
	time.Sleep(20 * time.Second)
	knownbug.ExpectIntermittentFailure(c.t, "K388", func() error {
		for index := range cutRackUploadCount {
			if err := c.uploadToAnyVolume(); err != nil {
				return fmt.Errorf("upload %d of %d failed after a safe stop: %w", index+1, cutRackUploadCount, err)
			}
		}
		return nil
	})
	c.network.SetPartition(nil)
	c.startNodes(append(writable.outsiders, stopped)...)
}
