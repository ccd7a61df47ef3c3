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
// listed a volume, so that a client whose own endpoints were unresponsive at its first request can still find them.
type identification struct {
	cluster clustermap.ClusterID
	err     error
}

// identifyCluster does not wait for unresponsive endpoints in the search for a volume, whose random ID tells the clusters apart.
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
func (s *sharedState) requireCluster(ctx context.Context) error {
	if s.config.Transport.GetCluster() != 0 {
		return nil
	}
	// The search itself reports a failure to get the server list.
	if _ = s.startBootstrap(0).Wait(ctx); ctx.Err() != nil {
		return ctx.Err()
	}
	if err := s.identified.Load().err; err != nil {
		return (&search{err: err}).describeFailure("cannot identify the cluster")
	}
	return nil
}

// CheckReachability fails unless a server of the cluster answers a lookup. It asks the bootstrap addresses only if no known server does.
func (r *Resolver) CheckReachability(ctx context.Context) error {
	return r.runSearch(ctx, &search{request: protocol.LookupRequest{OmitsAddressBook: true}, handleAnswer: func(*protocol.LookupResponse) bool { return true }}, r.Routes)
}

// SelectCluster identifies the cluster of the endpoints, for a caller that then passes its answers to AcceptCluster.
func (r *Resolver) SelectCluster(ctx context.Context) error { return r.requireCluster(ctx) }

// AcceptCluster fails for an answer of another cluster. An answer that has volumes binds the client to its cluster.
func (s *sharedState) AcceptCluster(cluster clustermap.ClusterID, hasVolumes bool) error {
	if expected := s.getExpectedCluster(); hasVolumes && transport.CheckCluster(expected, cluster) == nil {
		s.config.Transport.PinCluster(cmp.Or(expected, cluster))
	}
	return transport.CheckCluster(s.getExpectedCluster(), cluster)
}

func (s *sharedState) acceptAnswer(address string, response *protocol.LookupResponse) error {
	if err := s.AcceptCluster(response.Cluster, len(response.Placements) > 0); err != nil {
		return errcode.Unavailable.Errorf("lookup on %s: %v", address, err)
	}
	return nil
}

// FetchCluster is CheckReachability that also binds the client to the cluster that answers.
func (r *Resolver) FetchCluster(ctx context.Context) (clustermap.ClusterID, error) {
	if err := r.requireCluster(ctx); err != nil {
		return 0, err
	}
	err := r.runSearch(ctx, &search{request: protocol.LookupRequest{OmitsAddressBook: true}, handleAnswer: func(response *protocol.LookupResponse) bool {
		return response.Cluster != 0 && r.AcceptCluster(response.Cluster, true) == nil
	}}, r.Routes)
	if cluster := r.config.Transport.GetCluster(); err != nil || cluster != 0 {
		return cluster, err
	}
	return 0, errcode.Unavailable.Errorf("no server that answered belongs to a cluster")
}
