package transport

import (
	"cmp"
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// ClusterFunc returns the cluster of a node or a client, or zero while it has none. Every frame carries the
// current result, so a connection that is older than the ID is checked like any other.
type ClusterFunc func() clustermap.ClusterID

func (f ClusterFunc) getCluster() clustermap.ClusterID {
	if f == nil {
		return 0
	}
	return f()
}

// CheckCluster fails if local and remote name two clusters. A side without a cluster ID may learn the other's.
func CheckCluster(local, remote clustermap.ClusterID) error {
	if local != 0 && remote != 0 && local != remote {
		return fmt.Errorf("the peer belongs to cluster %s, expected %s", remote, local)
	}
	return nil
}

// GetCluster returns the cluster whose nodes c calls, or zero while it may call any.
func (c *Client) GetCluster() clustermap.ClusterID {
	return cmp.Or(c.config.GetCluster.getCluster(), clustermap.ClusterID(c.pinnedCluster.Load()))
}

// PinCluster makes the nodes of every other cluster unreachable. Only the first nonzero cluster takes effect.
func (c *Client) PinCluster(cluster clustermap.ClusterID) {
	if c.config.GetCluster == nil {
		c.pinnedCluster.CompareAndSwap(0, uint64(cluster))
	}
}
