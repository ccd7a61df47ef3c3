package router

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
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
	// hasAnswered has an entry for each peer that was asked.
	hasAnswered map[transport.Peer]bool
	isComplete  bool
	failure     error
	// incompleteReason is that of a leader.
	incompleteReason string
}

// ListVolumes returns, in order, a set of volumes that holds every upload acknowledged before the call. Only a leader
// can prove that, because servers may not have heard of other servers. Without that proof, it returns an error and
// the volumes that the answering servers know.
func (r *Router) ListVolumes(ctx context.Context) ([]clustermap.VolumeID, error) {
	search := &volumeSearch{
		transport: r.config.Transport, resolver: r.resolver, masters: slices.Clone(r.config.Bootstrap()),
		volumes: map[clustermap.VolumeID]bool{}, servers: map[clustermap.ServerID]clustermap.Server{}, hasAnswered: map[transport.Peer]bool{},
	}
	startTime := time.Now()
	err := wait.Retry(ctx, listRetryWindow, planner.MaxBackoff, func() (bool, error) {
		if err := r.resolver.SelectCluster(ctx); err != nil {
			return !isFinal(err), err
		}
		search.startAttempt(r.Routes().ListServers())
		for peers := search.selectPeers(); len(peers) > 0 && !search.isComplete; peers = search.selectPeers() {
			search.askPeers(ctx, peers)
		}
		if !search.isComplete && time.Since(startTime) >= listRetryWindow {
			// Unresponsive servers have delayed this last attempt, so the masters' answers are several seconds old.
			search.startAttempt(nil)
			search.askPeers(ctx, search.selectPeers())
		}
		err := search.checkCompleteness()
		return err != nil && !isFinal(err), err
	})
	volumes := slices.Sorted(maps.Keys(search.volumes))
	if err != nil {
		return volumes, describeFailure(ctx, "list volumes", err)
	}
	return volumes, nil
}

// startAttempt keeps the servers' answers, each of which names every volume, so that a retry repeats none of them.
func (s *volumeSearch) startAttempt(servers []clustermap.Server) {
	maps.DeleteFunc(s.hasAnswered, func(peer transport.Peer, hasAnswered bool) bool { return peer.ID == 0 || !hasAnswered })
	s.failure, s.incompleteReason = nil, ""
	s.mergeServers(servers)
}

func (s *volumeSearch) mergeServers(servers []clustermap.Server) {
	for _, server := range servers {
		if known, found := s.servers[server.ID]; !found || server.Version > known.Version {
			s.servers[server.ID] = server
		}
	}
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
	s.hasAnswered[peer], s.isComplete = true, s.isComplete || response.IsComplete
	s.incompleteReason = cmp.Or(response.IncompleteReason, s.incompleteReason)
	// A listing needs running servers, so the unconfirmed volumes of a master alone would only add timeouts.
	if peer.ID != 0 || response.IsComplete {
		for _, volume := range response.Volumes {
			s.volumes[volume] = true
		}
	}
	s.mergeServers(response.Servers)
	for _, address := range response.Masters {
		if !slices.Contains(s.masters, address) {
			s.masters = append(s.masters, address)
		}
	}
	return s.isComplete
}

func (s *volumeSearch) checkCompleteness() error {
	switch {
	case s.isComplete:
		return nil
	case s.failure != nil && !slices.Contains(slices.Collect(maps.Values(s.hasAnswered)), true):
		return s.failure
	}
	return errcode.Unavailable.Errorf("%s", cmp.Or(s.incompleteReason, "no leading master has answered, and only a leader can confirm that no volume is missing"))
}
