package leaderclient

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// GetMasterSet returns the newest set of MergeMasterSet.
func (c *Client) GetMasterSet() protocol.MasterSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.masterSet
}

// MergeMasterSet keeps set, which must be of the node's current cluster, unless c has a newer one of that cluster.
func (c *Client) MergeMasterSet(set protocol.MasterSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if set.Cluster != c.masterSet.Cluster || set.Version > c.masterSet.Version {
		c.masterSet = set
	}
}

func (c *Client) recordLeaderSet(set protocol.MasterSet) {
	c.MergeMasterSet(set)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if set.Version == c.masterSet.Version {
		c.masterSetTime = time.Now()
	}
}

// BuildMasterSetReport returns the response to protocol.GetMasterSet.
func (c *Client) BuildMasterSetReport() *protocol.MasterSetReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &protocol.MasterSetReport{MasterSet: c.masterSet, HasLeader: time.Since(c.masterSetTime) < 2*protocol.HeartbeatInterval}
}
