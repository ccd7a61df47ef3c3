package gossip

import (
	"context"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

type storedPeers struct {
	Servers   []clustermap.Server `cbor:"1,keyasint"`
	Masters   []string            `cbor:"2,keyasint"`
	MasterSet protocol.MasterSet  `cbor:"3,keyasint,omitzero"`
}

func (s *Service) loadPeers() {
	stored := new(storedPeers)
	if err := s.node.Directories.ReadState(datadir.PeersFile, stored); err != nil {
		s.node.Logger.Debug("starting without persisted peers", "error", err)
	}
	s.stored.Store(stored)
	s.node.Map.MergeServers(stored.Servers...)
	s.masters.AddAddresses(stored.Masters)
	s.masters.MergeMasterSet(stored.MasterSet)
}

// persistPeers returns nil once the entries that the address book had at the call are durable.
func (s *Service) persistPeers(ctx context.Context) error {
	if err := s.writeSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.writeSlot.Release(1)
	stored, current := s.stored.Load(), &storedPeers{Servers: s.node.Map.ListServers(), Masters: slices.Sorted(slices.Values(s.masters.Addresses()))}
	current.MasterSet = s.masters.GetMasterSet()
	if computeDigest(current.Servers) == computeDigest(stored.Servers) && slices.Equal(current.Masters, stored.Masters) && current.MasterSet.Version == stored.MasterSet.Version {
		return nil
	}
	if err := s.node.Directories.WriteState(datadir.PeersFile, current); err != nil {
		return err
	}
	s.stored.Store(current)
	return nil
}

// handleConfirmBoots persists the claim, so that the server refuses the earlier boots after its own restart too.
func (s *Service) handleConfirmBoots(ctx context.Context, _ *transport.Call, request *protocol.BootRequest) (*protocol.BootResponse, error) {
	claim := request.Claim
	coversClaim := func(stored clustermap.Server) bool { return stored.ID == claim.ID && stored.Version >= claim.Version }
	if claim != nil && !slices.ContainsFunc(s.stored.Load().Servers, coversClaim) {
		s.node.Map.MergeServers(*claim)
		if err := s.persistPeers(ctx); err != nil {
			return nil, err
		}
	}
	return s.node.Boot.AnswerQuery(request), nil
}
