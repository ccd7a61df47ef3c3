// Package gossip spreads the address book between servers, so that one that restarts on a new address
// is found without a master.
package gossip

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// A server exchanges often and with many after its start, and after an exchange has corrected its
	// entries of other servers: its address book, or those of its peers, may then be old.
	fastRoundCount = 20
	fastInterval   = 100 * time.Millisecond
	fastFanOut     = 3
	steadyInterval = 500 * time.Millisecond

	exchangeTimeout = time.Second
	// maxConcurrentExchanges keeps announcements to unresponsive addresses from delaying the next round.
	maxConcurrentExchanges = 2048
)

// Service keeps a server's address book current and persisted.
type Service struct {
	// RemovedServers and Predecessor are stored with the address book.
	RemovedServers clustermap.RemovedServers
	Predecessor    Predecessor

	node    *node.Node
	masters *leaderclient.Client
	stored  atomic.Pointer[storedPeers]
	// writeSlot serializes the writes of the peers file.
	writeSlot *semaphore.Weighted
	pacer     *exchangePacer
	// previousAddress is set if the server was last known on another address.
	previousAddress string
	// wasCorrected is set when an exchange changes the address of a third server.
	wasCorrected atomic.Bool
	wakeUp       wait.Signal
}

// Open loads the persisted peers, and starts the boot of n with address and rack unless the server is already running.
// A server that was superseded before this start stays so, unless reclaimsID is set.
func Open(ctx context.Context, n *node.Node, masters *leaderclient.Client, address, rack string, reclaimsID bool) (*Service, error) {
	service := &Service{node: n, masters: masters, writeSlot: semaphore.NewWeighted(1), pacer: newExchangePacer(), wakeUp: wait.NewSignal()}
	last := service.loadPeers()
	previous, _ := n.Map.GetServer(n.ID)
	if previous.Address != address {
		service.previousAddress = previous.Address
	}
	if service.previousAddress != "" || previous.Location != 0 && previous.Location != n.Directories.GetLocation() {
		service.Predecessor.assumePermits()
	}
	if err := service.checkDuplicate(ctx); err != nil {
		return nil, err
	}
	if last.SupersededVersion != 0 && reclaimsID {
		n.Logger.Warn("reclaiming the server ID: logs and journals count as damaged until they have caught up")
		if err := n.Directories.MarkFilesOutdated(); err != nil {
			return nil, err
		}
	}
	if last.SupersededVersion == 0 || reclaimsID {
		n.StartBoot(address, rack, last.EarlierVersions...)
	} else {
		n.Boot = readbarrier.NewSupersededBoot(n.Map, clustermap.Server{ID: n.ID, Address: address, Rack: rack, Version: last.SupersededVersion})
	}
	if last.HasRolledBackJournals {
		n.Boot.MarkRolledBack()
	}
	if paths := n.Directories.ListRolledBackPaths(); len(paths) > 0 {
		n.Logger.Warn("some data directories are older than the others: the logs and journals count as rolled back until they have caught up", "paths", paths)
		if err := service.markRolledBack(ctx); err != nil {
			return nil, err
		}
	}
	service.persistBoot(ctx)
	n.StoreBoot = service.storeBoot
	protocol.ConfirmBoots.Handle(n.Server, service.handleConfirmBoots)
	protocol.ExchangeAddresses.Handle(n.Server, service.handleExchange)
	return service, nil
}

// Run exchanges addresses with other servers until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var exchanges errgroup.Group
	exchanges.SetLimit(maxConcurrentExchanges)
	announced := map[clustermap.Server]bool{}
	for round := 0; ctx.Err() == nil; round++ {
		if s.wasCorrected.Swap(false) {
			round = 0
		}
		if s.resolveMissedBoot(ctx) {
			round = 0
			clear(announced) // The peers have ignored the earlier announcements.
		}
		isFast := round < fastRoundCount
		servers := s.node.Map.ListServers()
		digest := clustermap.ComputeAddressDigest(servers...)
		s.pacer.recordRound(digest, s.node.Map.Cursor(), time.Now())
		for _, address := range s.chooseAddresses(servers, isFast, announced) {
			exchanges.Go(func() error { return s.exchangeWith(ctx, address, digest) })
		}
		if err := s.persistPeers(ctx); err != nil {
			s.node.Logger.Debug("cannot persist peers", "error", err)
		}
		if wait.Sleep(ctx, fastInterval) && !isFast {
			s.wakeUp.Wait(ctx, steadyInterval-fastInterval)
		}
	}
	_ = exchanges.Wait() // A later round repeats a failed exchange.
	// The next start must know of a supersession that followed the last round.
	if s.node.Boot.CheckCurrent() != nil {
		_ = s.persistPeers(context.WithoutCancel(ctx)) // WriteState reports a failure to its directory.
	}
}

// chooseAddresses returns the peers of one round, and adds the announcements among them to announced.
func (s *Service) chooseAddresses(servers []clustermap.Server, isFast bool, announced map[clustermap.Server]bool) (addresses []string) {
	for rank, index := range rand.Perm(len(servers)) {
		server := servers[index]
		// A server that has moved tells everyone, at each address under which it learns of them.
		needsAnnouncement := s.previousAddress != "" && isFast && !announced[server]
		if needsAnnouncement {
			announced[server] = true
		}
		isDrawn := rank == 0 || isFast && rank < fastFanOut
		if server.ID != s.node.ID && (needsAnnouncement || isDrawn && s.pacer.allowExchange(len(servers), time.Now())) {
			addresses = append(addresses, server.Address)
		}
	}
	// Until the map stream starts, a master without a leader may be the only node on a known address.
	// A slow round asks every master, because a random one would take seconds to reach it from every server.
	if masters := s.masters.Addresses(); len(masters) > 0 && s.node.Map.Cursor() == (clustermap.Cursor{}) {
		if isFast {
			masters = []string{masters[rand.N(len(masters))]}
		}
		addresses = append(addresses, masters...)
	}
	return addresses
}

// exchangeWith pulls the address book on address, and pushes the server's own if the other lacks an entry.
func (s *Service) exchangeWith(ctx context.Context, address string, digest uint64) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	received, err := s.sendEntries(ctx, address, digest, s.node.Self())
	if err != nil || len(received) == 0 {
		return err
	}
	servers := s.node.Map.ListServers()
	if digest = clustermap.ComputeAddressDigest(servers...); digest != clustermap.ComputeAddressDigest(received...) {
		_, err = s.sendEntries(ctx, address, digest, servers...)
	}
	return err
}

func (s *Service) sendEntries(ctx context.Context, address string, digest uint64, servers ...clustermap.Server) (received []clustermap.Server, err error) {
	request := &protocol.AddressExchange{Digest: digest, Servers: servers, MasterSet: s.masters.GetMasterSet()}
	// Any node of the cluster will do, so that servers that swapped addresses still find each other.
	response, err := protocol.ExchangeAddresses.Call(ctx, s.node.Client, transport.Peer{Address: address}, request)
	if err != nil {
		return nil, err
	}
	s.masters.MergeMasterSet(response.MasterSet)
	s.mergeReceived(response.Servers)
	return response.Servers, nil
}

func (s *Service) handleExchange(_ context.Context, _ *transport.Call, request *protocol.AddressExchange) (*protocol.AddressExchange, error) {
	s.masters.MergeMasterSet(request.MasterSet)
	s.mergeReceived(request.Servers)
	response := BuildResponse(request, s.node.Map.ListServers())
	response.MasterSet = s.masters.GetMasterSet()
	return response, nil
}

// BuildResponse answers request for a node whose address book is servers.
func BuildResponse(request *protocol.AddressExchange, servers []clustermap.Server) *protocol.AddressExchange {
	response := &protocol.AddressExchange{}
	if request.Digest != clustermap.ComputeAddressDigest(servers...) {
		response.Servers = servers
	}
	return response
}

// mergeReceived merges the entries of a message. A single one is the sender's, which announces it itself.
func (s *Service) mergeReceived(servers []clustermap.Server) {
	isCorrection := len(servers) > 1 && slices.ContainsFunc(servers, func(server clustermap.Server) bool {
		known, _ := s.node.Map.GetServer(server.ID)
		return server.Version > known.Version && server.Address != known.Address
	})
	s.node.Map.MergeServers(servers...)
	s.node.Boot.RefreshEntry()
	if isCorrection {
		s.wasCorrected.Store(true)
		s.wakeUp.Notify()
	}
}
