package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// The only master of another cluster moves to the address of a stopped master that is still a Raft voter.
func TestSafetyMasterOfAnotherClusterKeepsItsState(t *testing.T) {
	t.Parallel()
	c, other := startDefaultCluster(t, localcluster.Config{}), startDefaultCluster(t, localcluster.Config{MasterCount: 1})
	getCluster := func(master *localcluster.Node) clustermap.ClusterID {
		response, err := protocol.Lookup.Call(t.Context(), c.connections, newPeer(master), &protocol.LookupRequest{})
		if err != nil {
			return 0
		}
		return response.Cluster
	}
	ownID, otherID := getCluster(c.Masters()[0]), getCluster(other.Masters()[0])
	c.Apply(c.Kill, c.Masters()[2])
	other.Masters()[0].Address = c.Masters()[2].Address
	other.RecoverMasters()
	other.RestartNodes(other.Servers()...)
	time.Sleep(20 * time.Second)
	t.Logf("cluster IDs %s and %s; the masters now report %s, %s and %s", ownID, otherID, getCluster(c.Masters()[0]), getCluster(c.Masters()[1]), getCluster(other.Masters()[0]))
	t.Logf("status: %q; of the other cluster: %q", c.getStatusLine(), other.getStatusLine())
	var acknowledged []*harness.Photo
	for range 3 {
		content := harness.GenerateContent(100)
		if id, err := other.NewClient(other.Masters()[0].Address).Put(t.Context(), content, photoType); err == nil {
			acknowledged = append(acknowledged, &harness.Photo{ID: id, Content: content})
		}
	}
	t.Logf("GET of the other cluster's %d uploads there: %v; here: %v", len(acknowledged), other.countStatuses(other.Servers()[0], acknowledged), c.countStatuses(c.Servers()[0], acknowledged))
	assert.Equal(t, ownID, getCluster(c.Masters()[0]))
	assert.Equal(t, otherID, getCluster(other.Masters()[0]))
}
