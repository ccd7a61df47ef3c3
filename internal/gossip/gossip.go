// Package gossip spreads the address book between servers, so that one that restarts on a new address
// is found without a master.
package gossip

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/datadir"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/node"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// A server that has just started exchanges often and with many, because its address book may be old.
	startupRoundCount = 20
	startupInterval   = 100 * time.Millisecond
	startupFanOut     = 3
	steadyInterval    = 500 * time.Millisecond

	exchangeTimeout        = time.Second
	maxConcurrentExchanges = 256
)

var peersFile = datadir.StateFile{Name: "peers", Format: fileheader.Format{Magic: "BELLPEER", Version: 1}}

type storedPeers struct {
	Servers []clustermap.Server `cbor:"1,keyasint"`
	Masters []string            `cbor:"2,keyasint"`
}

// Service keeps a server's address book current and persisted.
type Service struct {
	node    *node.Node
	masters *leaderclient.Client
	// self is the server's true entry, apart from its version.
	self   clustermap.Server
	stored storedPeers
	// hasMoved is set if the server was last known on another address.
	hasMoved bool
}

// Open loads the persisted peers and enters the server into n.Map with address and rack.
func Open(n *node.Node, masters *leaderclient.Client, address, rack string) *Service {
	service := &Service{node: n, masters: masters, self: clustermap.Server{ID: n.ID, Address: address, Rack: rack}}
	if err := n.Directories.ReadState(peersFile, &service.stored); err != nil {
		n.Logger.Debug("starting without persisted peers", "error", err)
	}
	n.Map.MergeServers(service.stored.Servers...)
	masters.AddAddresses(service.stored.Masters)
	service.hasMoved = len(service.stored.Servers) > 0 && n.Self().Address != address
	service.mergeServers(nil)
	protocol.ExchangeAddresses.Handle(n.Server, service.handleExchange)
	return service
}

// Run exchanges addresses with other servers until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var exchanges errgroup.Group
	exchanges.SetLimit(maxConcurrentExchanges)
	announced := map[clustermap.Server]bool{}
	for round := 0; ctx.Err() == nil; round++ {
		s.mergeServers(nil)
		servers := s.node.Map.ListServers()
		digest := computeDigest(servers)
		interval, fanOut := steadyInterval, 1
		if round < startupRoundCount {
			interval, fanOut = startupInterval, startupFanOut
		}
		for rank, index := range rand.Perm(len(servers)) {
			server := servers[index]
			// A server that has moved tells everyone, at each address under which it learns of them.
			needsAnnouncement := s.hasMoved && round < startupRoundCount && !announced[server]
			if needsAnnouncement {
				announced[server] = true
			}
			if (rank < fanOut || needsAnnouncement) && server.ID != s.node.ID {
				exchanges.Go(func() error { return s.exchangeWith(ctx, server, digest) })
			}
		}
		s.persistPeers(servers)
		wait.Sleep(ctx, interval)
	}
	_ = exchanges.Wait() // A later round repeats a failed exchange.
}

func (s *Service) exchangeWith(ctx context.Context, server clustermap.Server, digest uint64) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	request := &protocol.AddressExchange{Cluster: s.node.Directories.Cluster(), Digest: digest, Servers: []clustermap.Server{s.node.Self()}}
	// Any server of the cluster will do, so that servers that swapped addresses still find each other.
	response, err := protocol.ExchangeAddresses.Call(ctx, s.node.Client, transport.Peer{Address: server.Address}, request)
	if err == nil {
		s.mergeServers(response.Servers)
	}
	return err
}

func (s *Service) handleExchange(_ context.Context, _ *transport.Call, request *protocol.AddressExchange) (*protocol.AddressExchange, error) {
	response := &protocol.AddressExchange{Cluster: s.node.Directories.Cluster()}
	if request.Cluster == 0 || request.Cluster != response.Cluster {
		return nil, errcode.Conflict.Errorf("server is in cluster %s, not %s", response.Cluster, request.Cluster)
	}
	s.mergeServers(request.Servers)
	if servers := s.node.Map.ListServers(); request.Digest != computeDigest(servers) {
		response.Servers = servers
	}
	return response, nil
}

// mergeServers merges entries, then raises the server's own above any that contradicts it. The wall
// clock makes it unlikely that a server with an old disk uses a version twice.
func (s *Service) mergeServers(servers []clustermap.Server) {
	s.node.Map.MergeServers(servers...)
	if known := s.node.Self(); known.Address != s.self.Address || known.Rack != s.self.Rack {
		corrected := s.self
		corrected.Version = max(known.Version+1, uint64(time.Now().UnixMicro()))
		s.node.Map.MergeServers(corrected)
	}
}

func (s *Service) persistPeers(servers []clustermap.Server) {
	current := storedPeers{Servers: servers, Masters: slices.Sorted(slices.Values(s.masters.Addresses()))}
	if computeDigest(current.Servers) == computeDigest(s.stored.Servers) && slices.Equal(current.Masters, s.stored.Masters) {
		return
	}
	if err := s.node.Directories.WriteState(peersFile, current); err != nil {
		s.node.Logger.Debug("cannot persist peers", "error", err)
		return
	}
	s.stored = current
}

// computeDigest is independent of the order of servers. Their IDs are random, so no hash is needed.
func computeDigest(servers []clustermap.Server) uint64 {
	var digest uint64
	for _, server := range servers {
		digest += (uint64(server.ID) | 1) * server.Version
	}
	return digest
}
