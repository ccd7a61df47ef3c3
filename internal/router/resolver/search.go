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
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// knownServerTimeout is the time after which a search turns from the known servers to the bootstrap addresses.
	knownServerTimeout = 500 * time.Millisecond
	// bootstrapTimeout bounds the bootstrap, and also the fan-out that follows it.
	bootstrapTimeout = time.Second
	// minBootstrapInterval bounds the rate at which one process asks the masters.
	minBootstrapInterval = 500 * time.Millisecond
	// minEarlyBootstrapInterval replaces it before knownServerTimeout: servers that were just listed and
	// are all unresponsive are more likely distant or busy than gone.
	minEarlyBootstrapInterval = 5 * time.Second
)

// search sends one lookup to more and more servers.
type search struct {
	request protocol.LookupRequest
	// preferred are asked first, in order. Other servers are asked in random order.
	preferred []transport.Peer
	// acceptsBootstrapRoute lets the bootstrap's response count as an answer, which saves a new connection.
	acceptsBootstrapRoute bool
	// planner, if not nil, replaces that of the process.
	planner *attempt.Planner
	// handleAnswer is called for one answer at a time.
	handleAnswer func(*protocol.LookupResponse) (isDone bool)

	answerCount atomic.Int64
	isDone      bool
	// unansweredCount is the number of known servers that did not answer, unless an answer ended the search.
	unansweredCount int
	// err is the first failure, or a refusal of the credentials.
	err error
}

// runSearch asks the servers that caches know. If that does not finish query and at most half of them, or
// of the smallest cluster, have answered, the address book itself is suspected, so it asks the servers that the
// bootstrap addresses list. It returns an error if no server answered.
func (s *sharedState) runSearch(ctx context.Context, query *search, caches ...*Cache) error {
	listServers := func() (servers []clustermap.Server) {
		for _, cache := range caches {
			servers = append(servers, cache.ListServers()...)
		}
		return append(servers, s.getSeeds()...)
	}
	var peers []transport.Peer
	// A few answers end most searches, and listing 300 servers costs more than those calls.
	sample := query.preferred
	if len(sample) == 0 && s.config.Map == nil {
		sample = s.sampleSeeds()
	}
	knownPeers := func(yield func(transport.Peer) bool) {
		for _, peer := range sample {
			if !yield(transport.Peer{Address: peer.Address}) {
				return
			}
		}
		if peers == nil {
			peers = listPeers(sample, listServers())
		}
		slices.Values(peers)(yield)
	}
	s.askKnownPeers(ctx, query, knownPeers)
	if query.isDone {
		return nil
	}
	var bootstrapErr error
	query.unansweredCount = len(peers) - int(query.answerCount.Load())
	if 2*int(query.answerCount.Load()) <= max(len(peers), clustermap.ShardCount) {
		bootstrapErr = s.askSeeds(ctx, query, listServers)
	}
	if query.answerCount.Load() > 0 {
		return nil
	}
	return cmp.Or(bootstrapErr, query.describeFailure("no server answered"))
}

// askKnownPeers starts the bootstrap beside its fan-out if all peers are unresponsive, and ends if that answers first.
func (s *sharedState) askKnownPeers(ctx context.Context, query *search, peers iter.Seq[transport.Peer]) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probeTimer := time.AfterFunc(s.config.Planner.Peers.GetSilenceTimeout(""), func() {
		if query.answerCount.Load() > 0 || s.hasBootstrappedWithin(minEarlyBootstrapInterval) {
			return
		}
		if s.startBootstrap(query.request.Volume).Wait(ctx) == nil && query.answerCount.Load() == 0 {
			cancel()
		}
	})
	defer probeTimer.Stop()
	s.askPeers(ctx, query, peers, knownServerTimeout, &s.counters.lookupCount)
}

// askSeeds continues query with the result of a bootstrap. It returns the error of the bootstrap. That may have preceded
// the end of an outage, so query starts over if a later one lists a new address before any server has answered.
func (s *sharedState) askSeeds(ctx context.Context, query *search, listServers func() []clustermap.Server) error {
	firstCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var askedPeers atomic.Pointer[[]transport.Peer]
	askServers := func(ctx context.Context, hasBootstrapped bool) {
		if hasBootstrapped && query.acceptsBootstrapRoute {
			if response := s.seeds.Load().response; extractRoute(query.request.Volume, response) != nil {
				query.recordAnswer(response)
			}
		}
		if !query.isDone {
			peers := listPeers(listPeers(nil, s.getSeeds()), listServers())
			askedPeers.Store(&peers)
			s.askPeers(ctx, query, slices.Values(peers), bootstrapTimeout, &s.counters.lookupCount)
		}
	}
	isNew := func(server clustermap.Server) bool {
		asked := askedPeers.Load()
		return asked == nil || !slices.Contains(*asked, transport.Peer{Address: server.Address})
	}
	go func() {
		for wait.Sleep(firstCtx, minBootstrapInterval) && query.answerCount.Load() == 0 {
			go func() {
				if s.repeatBootstrap(query.request.Volume).Wait(firstCtx) == nil && query.answerCount.Load() == 0 && slices.ContainsFunc(s.getSeeds(), isNew) {
					cancel()
				}
			}()
		}
	}()
	err := s.startBootstrap(query.request.Volume).Wait(firstCtx)
	if askServers(firstCtx, err == nil); query.isDone || firstCtx.Err() == nil || ctx.Err() != nil {
		return err
	}
	askServers(ctx, true)
	return nil
}

// sampleSeeds returns a few random servers of the bootstrap, in constant time.
func (s *sharedState) sampleSeeds() (sample []transport.Peer) {
	servers := s.getSeeds()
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
	for response, err := range attempt.FanOut(ctx, cmp.Or(query.planner, s.config.Planner), peers, 0, sendLookup) {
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
	s.answerCount.Add(1)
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
