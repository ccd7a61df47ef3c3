package master

import (
	"fmt"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
)

// identity decides which cluster the master belongs to. The ID is provisional until a volume exists,
// because until then a leader replaces it with that of a server that has volumes.
type identity struct {
	state *masterstate.State
	// finalCluster is zero until a state with a volume has been seen. It outlasts a recovery from an empty state.
	finalCluster atomic.Uint64
}

// learnFinalCluster returns zero while the ID is provisional.
func (i *identity) learnFinalCluster(state *masterstate.State) clustermap.ClusterID {
	if i.finalCluster.Load() == 0 {
		i.finalCluster.CompareAndSwap(0, uint64(state.GetFinalCluster()))
	}
	return clustermap.ClusterID(i.finalCluster.Load())
}

func (i *identity) getCluster() clustermap.ClusterID {
	if cluster := i.learnFinalCluster(i.state); cluster != 0 {
		return cluster
	}
	return i.state.Cluster()
}

// mayChangeCluster reports whether the master has seen no volume while servers of another cluster call it, as in a recovery.
func (m *master) mayChangeCluster() bool {
	return m.identity.learnFinalCluster(m.state) == 0 && m.rendezvous.HasOtherClusterSenders(m.state.Cluster())
}

// checkMasterCluster fails unless a master of cluster remote may lead this one or ask for its vote. Only a follower
// without volumes may learn another ID. A master without an ID is refused too: it would replace the state by an empty one.
func (m *master) checkMasterCluster(remote clustermap.ClusterID) error {
	mayLearn := m.identity.learnFinalCluster(m.state) == 0 && m.scheduler.Load() == nil
	if local := m.identity.getCluster(); remote != local && !mayLearn {
		return fmt.Errorf("the other master belongs to cluster %s, expected %s", remote, local)
	}
	return nil
}
