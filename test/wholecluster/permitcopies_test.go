package wholecluster

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func init() {
	scenarios["permits-of-a-superseded-replica"] = func(c *cluster, writable, _ roles) { c.retireBesideCopyOfReplica(writable, false) }
	scenarios["permits-of-a-superseded-replica-after-restarts"] = func(c *cluster, writable, _ roles) { c.retireBesideCopyOfReplica(writable, true) }
}

// retireBesideCopyOfReplica starts a copy of a replica beside the leader, while the original runs with its permit
// in a partition that has a quorum. restartsNodes restarts the copy and the masters before the retirement.
func (c *cluster) retireBesideCopyOfReplica(writable roles, restartsNodes bool) {
	c.waitForUpload(writable.volume)
	quorum, others := c.splitAtQuorum(writable)
	original := quorum[1]
	cloned := &node{name: "copy", address: "copy:1", rack: original.rack, fs: original.fs.Crash(), original: original}
	c.markFaults(unavailable, c.servers...)
	c.runLocked(func() { c.clones = append(c.clones, cloned) })
	c.blockLinks(quorum, append(others, cloned))
	c.startNodes(cloned)
	c.waitForServer(cloned)
	if restartsNodes {
		c.restartNodes(kill, append(slices.Clone(c.masters), cloned)...)
		c.waitForServer(cloned)
	}
	c.waitForMemberCount(writable.volume, clustermap.ParityShardCount+1)
	require.NoError(c.t, c.uploadToVolume(writable.volume), "the original has its permit")
	require.NoError(c.t, c.discardVolume(writable.volume))
	c.requireRefusedUploads(writable.volume)
	c.replaceOriginalDisks([]*node{cloned})
	c.blockLinks(nil, nil)
}
