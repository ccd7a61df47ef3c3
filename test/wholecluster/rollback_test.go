package wholecluster

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func init() {
	scenarios["successors-are-rolled-back"] = (*cluster).rollBackAllReplicas
	for oldCount := 1; oldCount < clustermap.ReplicaCount; oldCount++ {
		scenarios[fmt.Sprint("rollback-of-", oldCount, "-replicas-in-a-restart")] = func(c *cluster, writable, _ roles) {
			c.rollBackSomeReplicas(writable, oldCount)
		}
	}
}

// rollBackAcrossARestart restarts the replicas, uploads a photo, and restarts them again, the first oldCount on their earlier disks.
func (c *cluster) rollBackAcrossARestart(writable roles, oldCount int) (uploaded *photo) {
	replicas, backups := writable.members[:clustermap.ReplicaCount], c.backUpServers()
	c.restartNodes(kill, replicas...)
	time.Sleep(3 * time.Second)
	require.NoError(c.t, c.uploadToVolume(writable.volume))
	c.runLocked(func() { uploaded = c.photos[len(c.photos)-1] })
	c.markFaults(unavailable, replicas[oldCount:]...)
	c.stopNodes(kill, replicas[oldCount:]...)
	c.applyDamage(damage{Kind: rollBack}, writable.volume, replicas[:oldCount], backups)
	c.startNodes(replicas[oldCount:]...)
	for _, replica := range replicas {
		c.waitForServer(replica)
	}
	return uploaded
}

// rollBackAllReplicas requires that logs which have all missed a boot prove no absence, also after a further restart.
func (c *cluster) rollBackAllReplicas(writable, _ roles) {
	uploaded := c.rollBackAcrossARestart(writable, clustermap.ReplicaCount)
	time.Sleep(3 * time.Second)
	c.restartNodes(kill, writable.members[:clustermap.ReplicaCount]...)
	time.Sleep(10 * time.Second)
	_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
	require.ErrorIs(c.t, err, errcode.Unavailable)
}

// rollBackSomeReplicas requires that the logs catch up without an operator, although none of them was running.
func (c *cluster) rollBackSomeReplicas(writable roles, oldCount int) {
	uploaded := c.rollBackAcrossARestart(writable, oldCount)
	time.Sleep(5 * time.Second)
	_, err := c.reader.ReadHeader(c.ctx, uploaded.id)
	require.NoError(c.t, err)
	require.NoError(c.t, c.uploadToVolume(writable.volume))
}
