package masterstate

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// GetFinalCluster returns the cluster ID once no command can replace it, and zero before.
func (s *State) GetFinalCluster() clustermap.ClusterID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if len(s.volumes) == 0 {
		return 0
	}
	return s.cluster
}
