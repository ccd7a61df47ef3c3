package resolver

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// knownServerTimeout is the time after which a search turns from the known servers to the bootstrap addresses.
	knownServerTimeout = 500 * time.Millisecond
	// bootstrapTimeout bounds the bootstrap, and also the fan-out that follows it.
	bootstrapTimeout = time.Second
	// minBootstrapInterval bounds the rate at which one process asks the masters.
	minBootstrapInterval = 500 * time.Millisecond
	// minEarlyBootstrapInterval replaces it before knownServerTimeout: servers that were just listed and
	// are all silent are more likely distant or busy than gone.
	minEarlyBootstrapInterval = 5 * time.Second
)

// search sends one lookup to more and more servers.
type search struct {
	request protocol.LookupRequest
	// preferred are asked first, in order. Other servers are asked in random order.
	preferred []transport.Peer
	// acceptsBootstrapRoute lets the bootstrap's response count as an answer, which saves a new connection.
	acceptsBootstrapRoute bool
	// handleAnswer is called for one answer at a time.
	handleAnswer func(*protocol.LookupResponse) (isDone bool)

	answerCount int
	// hasAnswer is answerCount > 0, for other goroutines.
	hasAnswer atomic.Bool
	isDone    bool
	// unansweredCount is the number of known servers that did not answer, unless an answer ended the search.
	unansweredCount int
	// err is the first failure, or a refusal of the credentials.
	err error
}

// runSearch asks the known servers. If that does not finish s and most of them failed, or they
// are too few to be a cluster, the address book itself is in doubt, so it asks the servers that the
// bootstrap addresses list. It returns an error if no server answered.
func (r *Resolver) runSearch(ctx context.Context, s *search) error {
	var peers []transport.Peer
	// A few answers end most searches, and listing 300 servers costs more than those calls.
	sample := s.preferred
	if len(sample) == 0 {
		sample = r.sampleServers()
	}
	knownPeers := func(yield func(transport.Peer) bool) {
		for _, peer := range sample {
			if !yield(transport.Peer{Address: peer.Address}) {
				return
			}
		}
		if peers == nil {
			peers = listPeers(sample, append(r.Routes.ListServers(), r.getSeeds()...))
		}
		slices.Values(peers)(yield)
	}
	r.askKnownPeers(ctx, s, knownPeers)
	if !s.isDone {
		s.unansweredCount = len(peers) - s.answerCount
	}
	var bootstrapErr error
	if !s.isDone && (2*s.answerCount <= len(peers) || len(peers) < clustermap.ShardCount) {
		bootstrapErr = r.askSeeds(ctx, s)
	}
	if s.answerCount > 0 {
		return nil
	}
	return cmp.Or(bootstrapErr, s.describeFailure("no server answered"))
}

// askKnownPeers starts the bootstrap beside its fan-out if all peers are silent, and ends if that answers first.
func (r *Resolver) askKnownPeers(ctx context.Context, s *search, peers iter.Seq[transport.Peer]) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silenceTimer := time.AfterFunc(r.config.Planner.Peers.GetSilenceTimeout(""), func() {
		if s.hasAnswer.Load() || r.hasBootstrappedWithin(minEarlyBootstrapInterval) {
			return
		}
		if r.startBootstrap(s.request.Volume).Wait(ctx) == nil && !s.hasAnswer.Load() {
			cancel()
		}
	})
	defer silenceTimer.Stop()
	r.askPeers(ctx, s, peers, knownServerTimeout, &r.counters.lookupCount)
}

// askSeeds continues s with the result of a bootstrap. It returns the error of the bootstrap.
func (r *Resolver) askSeeds(ctx context.Context, s *search) error {
	err := r.startBootstrap(s.request.Volume).Wait(ctx)
	if err == nil && s.acceptsBootstrapRoute {
		if response := r.seeds.Load().response; extractRoute(s.request.Volume, response) != nil {
			s.recordAnswer(response)
		}
	}
	if !s.isDone {
		peers := listPeers(listPeers(nil, r.getSeeds()), r.Routes.ListServers())
		r.askPeers(ctx, s, slices.Values(peers), bootstrapTimeout, &r.counters.lookupCount)
	}
	return err
}

// sampleServers returns a few random servers of the map or of the bootstrap, in constant time.
func (s *sharedState) sampleServers() (sample []transport.Peer) {
	servers := s.getSeeds()
	if s.config.Map != nil {
		known := s.knownAddresses.Load()
		if known == nil || time.Since(known.fetchTime) > minBootstrapInterval {
			known = &seedList{response: &protocol.LookupResponse{Servers: s.config.Map.ListServers()}, fetchTime: time.Now()}
			s.knownAddresses.Store(known)
		}
		servers = known.response.Servers
	}
	for range min(len(servers), 2*sampleSize) {
		sample = append(sample, transport.Peer{Address: servers[rand.N(len(servers))].Address})
	}
	return sample
}

func (s *sharedState) askPeers(ctx context.Context, query *search, peers iter.Seq[transport.Peer], timeout time.Duration, requestCount *atomic.Uint64) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sendLookup := func(ctx context.Context, peer transport.Peer, _ *peertable.Transfer) (*protocol.LookupResponse, error) {
		requestCount.Add(1)
		response, err := protocol.Lookup.Call(ctx, s.config.Transport, peer, &query.request)
		if err != nil {
			return nil, err
		}
		return response, s.acceptAnswer(peer.Address, response)
	}
	for response, err := range attempt.FanOut(ctx, s.config.Planner, peers, 0, sendLookup) {
		switch {
		case err == nil:
			s.counters.addMapBytes(response)
			query.recordAnswer(response)
		case errors.Is(err, errcode.Unauthorized):
			query.err = err // The search continues, because the node may have another cluster's key.
		default:
			query.err = cmp.Or(query.err, err)
		}
		if query.isDone {
			return
		}
	}
}

func (s *search) recordAnswer(response *protocol.LookupResponse) {
	s.answerCount++
	s.hasAnswer.Store(true)
	s.isDone = s.handleAnswer(response)
}

func (s *search) describeFailure(summary string) error {
	switch {
	case s.err == nil:
		return errcode.Unavailable.Errorf("%s", summary)
	case errors.Is(s.err, errcode.Unauthorized):
		return s.err
	}
	return errcode.Unavailable.Errorf("%s: %v", summary, s.err)
}

// listPeers returns the distinct addresses of preferred in order, then those of others in random
// order. The peers have no IDs, because any server on an address can answer a lookup.
func listPeers(preferred []transport.Peer, others []clustermap.Server) []transport.Peer {
	peers := make([]transport.Peer, 0, len(preferred)+len(others))
	isListed := make(map[string]bool, cap(peers))
	addAddress := func(address string) {
		if !isListed[address] {
			isListed[address] = true
			peers = append(peers, transport.Peer{Address: address})
		}
	}
	for _, peer := range preferred {
		addAddress(peer.Address)
	}
	for _, index := range rand.Perm(len(others)) {
		addAddress(others[index].Address)
	}
	return peers
}
