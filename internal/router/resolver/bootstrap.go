package resolver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// seedList is the immutable result of a bootstrap.
type seedList struct {
	// response holds the address book, and the placement of the volume whose search started the bootstrap.
	response  *protocol.LookupResponse
	fetchTime time.Time
}

func (s *sharedState) startBootstrap(volume clustermap.VolumeID) *Task {
	return s.bootstraps.startOrJoin(struct{}{}, func() error { return s.fetchSeeds(volume) })
}

// repeatBootstrap joins only a repetition of the current minBootstrapInterval, because an older task may wait for dead endpoints
// after the live ones have failed it.
func (s *sharedState) repeatBootstrap(volume clustermap.VolumeID) *Task {
	return s.repeatedBootstraps.startOrJoin(time.Now().UnixNano()/int64(minBootstrapInterval), func() error { return s.fetchSeeds(volume) })
}

// fetchSeeds asks the bootstrap addresses for the address book and for one volume, so that a cold process
// costs the masters one request whatever the number of its readers and volumes.
func (s *sharedState) fetchSeeds(volume clustermap.VolumeID) error {
	if s.hasBootstrappedWithin(minBootstrapInterval) {
		return nil
	}
	addresses, previous := s.config.Bootstrap(), s.seeds.Load()
	s.identifyCluster(addresses, volume)
	servers := make([]clustermap.Server, len(addresses))
	for index, address := range addresses {
		servers[index].Address = address
	}
	longest := new(protocol.LookupResponse)
	// The rate of bootstraps is bounded. With an empty budget, one would wait for each dead endpoint in turn.
	bootstrap := &search{request: protocol.LookupRequest{Volume: volume, AllServers: true}, planner: &attempt.Planner{Peers: s.config.Planner.Peers}}
	// Until a node has known a volume, any answer may be from another cluster on an old address.
	needsRoute := volume != 0 && s.getExpectedCluster() == 0
	bootstrap.handleAnswer = func(response *protocol.LookupResponse) bool {
		hasRoute := len(response.Placements) > 0
		if len(response.Servers) > len(longest.Servers) || needsRoute && hasRoute {
			longest = response
		}
		needsRoute = needsRoute && !hasRoute
		// A node that has started on an empty disk knows too few servers to end the search.
		return len(longest.Servers) >= clustermap.ShardCount && !needsRoute
	}
	s.askPeers(context.Background(), bootstrap, slices.Values(listPeers(nil, servers)), bootstrapTimeout, &s.counters.bootstrapCount)
	if err := s.identified.Load().err; errors.Is(err, transport.ErrMixedClusters) && s.getExpectedCluster() == 0 {
		return err
	}
	if len(longest.Servers) == 0 {
		return bootstrap.describeFailure("no endpoint returned a server list")
	}
	// A short list has waited for the timeout, in which a concurrent bootstrap may have received a later one.
	if len(longest.Servers) >= clustermap.ShardCount || s.seeds.Load() == previous {
		s.seeds.Store(&seedList{response: longest, fetchTime: time.Now()})
	}
	return nil
}

func (s *sharedState) hasBootstrappedWithin(interval time.Duration) bool {
	last := s.seeds.Load()
	return last != nil && time.Since(last.fetchTime) < interval
}

func (s *sharedState) getSeeds() []clustermap.Server {
	if last := s.seeds.Load(); last != nil {
		return last.response.Servers
	}
	return nil
}
