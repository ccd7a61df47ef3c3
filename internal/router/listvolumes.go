package router

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// maxVolumeListCount bounds the replies in flight, each of which names every volume.
const maxVolumeListCount = 64

// volumeSearch merges the volumes that nodes know.
type volumeSearch struct {
	transport *transport.Client
	resolver  *resolver.Resolver

	mutex   sync.Mutex
	volumes map[clustermap.VolumeID]bool
	masters []string
	servers map[clustermap.ServerID]clustermap.Server
	// hasAnswered has an entry for each peer that was asked. Only an answer to a peer with an ID counts for a server.
	hasAnswered map[transport.Peer]bool
	isComplete  bool
	failure     error
	// incompleteReason is that of a leader.
	incompleteReason string
}

// ListVolumes returns, in order, a set of volumes that holds every upload acknowledged before the call.
func (r *Reader) ListVolumes(ctx context.Context) ([]clustermap.VolumeID, error) {
	var search *volumeSearch
	err := wait.Retry(ctx, listRetryWindow, maxRetryInterval, func() (bool, error) {
		if err := r.resolver.SelectCluster(ctx); err != nil {
			return !isFinal(err), err
		}
		search = &volumeSearch{
			transport: r.config.Transport, resolver: r.resolver, masters: slices.Clone(r.config.Bootstrap()),
			volumes: map[clustermap.VolumeID]bool{}, servers: map[clustermap.ServerID]clustermap.Server{}, hasAnswered: map[transport.Peer]bool{},
		}
		for _, server := range r.Routes().ListServers() {
			search.servers[server.ID] = server
		}
		for peers := search.selectPeers(); len(peers) > 0 && !search.isComplete; peers = search.selectPeers() {
			search.askPeers(ctx, peers)
		}
		err := search.checkCompleteness()
		return err != nil && !isFinal(err), err
	})
	if err != nil {
		return nil, describeFailure(ctx, "list volumes", err)
	}
	return slices.Sorted(maps.Keys(search.volumes)), nil
}

// selectPeers returns the masters and bootstrap addresses that were not asked, or else such servers.
func (s *volumeSearch) selectPeers() (peers []transport.Peer) {
	addPeer := func(peer transport.Peer) {
		if _, wasAsked := s.hasAnswered[peer]; !wasAsked && peer.Address != "" {
			s.hasAnswered[peer], peers = false, append(peers, peer)
		}
	}
	for _, address := range s.masters {
		addPeer(transport.Peer{Address: address})
	}
	if len(peers) == 0 {
		for _, server := range s.servers {
			addPeer(transport.NewPeer(server))
		}
	}
	return peers
}

func (s *volumeSearch) askPeers(ctx context.Context, peers []transport.Peer) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(maxVolumeListCount)
	for _, peer := range peers {
		calls.Go(func() error {
			response, err := callForListing(ctx, s.transport, protocol.ListVolumes, peer, &protocol.Empty{})
			if s.recordResult(peer, response, err) {
				cancel()
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
}

func (s *volumeSearch) recordResult(peer transport.Peer, response *protocol.ListVolumesResponse, err error) (isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		err = s.resolver.AcceptCluster(response.Cluster, len(response.Volumes) > 0)
	}
	if err != nil {
		if s.failure == nil || errors.Is(err, errcode.Unauthorized) {
			s.failure = err
		}
		return s.isComplete
	}
	// A leader without volumes may be a new cluster's, or may have lost its disk while the servers are down.
	s.hasAnswered[peer], s.isComplete = true, s.isComplete || response.IsComplete && len(response.Volumes) > 0
	s.incompleteReason = cmp.Or(response.IncompleteReason, s.incompleteReason)
	for _, volume := range response.Volumes {
		s.volumes[volume] = true
	}
	for _, server := range response.Servers {
		if known, found := s.servers[server.ID]; !found || known.Address == "" || server.Version > known.Version {
			s.servers[server.ID] = server
		}
	}
	for _, address := range response.Masters {
		if !slices.Contains(s.masters, address) {
			s.masters = append(s.masters, address)
		}
	}
	return s.isComplete
}

// checkCompleteness relies on the lease that an upload needs: a quorum of members has persisted its volume.
func (s *volumeSearch) checkCompleteness() error {
	answerCount := 0
	for _, server := range s.servers {
		if s.hasAnswered[transport.NewPeer(server)] {
			answerCount++
		}
	}
	switch {
	case s.isComplete, len(s.volumes) > 0 && answerCount >= clustermap.QuorumSize && len(s.servers)-answerCount < clustermap.QuorumSize:
		return nil
	case s.failure != nil && !slices.Contains(slices.Collect(maps.Values(s.hasAnswered)), true):
		return s.failure
	case s.incompleteReason != "":
		return errcode.Unavailable.Errorf("%s", s.incompleteReason)
	}
	return errcode.Unavailable.Errorf("no leading master has confirmed the volumes, and only %d of %d known servers have answered: %v",
		answerCount, len(s.servers), cmp.Or(s.failure, errors.New("the cluster may have no volume yet")))
}
