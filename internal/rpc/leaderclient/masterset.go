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

// MergeMasterSet keeps set and calls its masters, unless it is of another cluster or c has a newer one.
func (c *Client) MergeMasterSet(set protocol.MasterSet) {
	c.mutex.Lock()
	isNewer := set.Cluster == c.transport.GetCluster() && set.IsNewerThan(c.masterSet)
	if isNewer {
		c.masterSet = set
	}
	c.mutex.Unlock()
	if isNewer {
		c.applyHints(set.Addresses)
	}
}

func (c *Client) recordLeaderSet(set protocol.MasterSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.masterSet.IsNewerThan(set) {
		c.masterSet, c.masterSetTime = set, time.Now()
	}
}

// BuildMasterSetReport returns the response to protocol.ExchangeMasterSet.
func (c *Client) BuildMasterSetReport() *protocol.MasterSetReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &protocol.MasterSetReport{MasterSet: c.masterSet, HasLeader: time.Since(c.masterSetTime) < protocol.LeaderReportDuration}
}
