package resolver

import (
	"cmp"
	"context"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// identification is the result of transport.Client.IdentifyCluster. It binds a client only once a node has
// listed a volume, because a cluster without volumes may still change its ID.
type identification struct {
	cluster clustermap.ClusterID
	err     error
}

// identifyCluster does not wait for silent endpoints in the search for a volume, whose random ID tells the clusters apart.
func (s *sharedState) identifyCluster(endpoints []string, volume clustermap.VolumeID) {
	if s.config.Map != nil {
		return
	}
	timeout := 2 * bootstrapTimeout
	if volume != 0 {
		timeout = s.config.Planner.Peers.GetSilenceTimeout("")
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	cluster, err := s.config.Transport.IdentifyCluster(ctx, endpoints)
	s.identified.Store(&identification{cluster, err})
}

// getExpectedCluster returns zero while the cluster is unknown.
func (s *sharedState) getExpectedCluster() clustermap.ClusterID {
	return cmp.Or(s.config.Transport.GetCluster(), s.identified.Load().cluster)
}

// requireCluster precedes a search whose answers could come from any cluster.
func (s *sharedState) requireCluster() error {
	if s.config.Transport.GetCluster() != 0 {
		return nil
	}
	// The search itself reports a failure to get the server list.
	_ = s.startBootstrap(0).Wait(context.Background())
	if err := s.identified.Load().err; err != nil {
		return (&search{err: err}).describeFailure("cannot identify the cluster")
	}
	return nil
}

// acceptAnswer fails for an answer of another cluster, and otherwise may bind the client to its cluster.
func (s *sharedState) acceptAnswer(address string, response *protocol.LookupResponse) error {
	if expected := s.getExpectedCluster(); len(response.Placements) > 0 && transport.CheckCluster(expected, response.Cluster) == nil {
		s.config.Transport.PinCluster(cmp.Or(expected, response.Cluster))
	}
	if err := transport.CheckCluster(s.getExpectedCluster(), response.Cluster); err != nil {
		return errcode.Unavailable.Errorf("lookup on %s: %v", address, err)
	}
	return nil
}
