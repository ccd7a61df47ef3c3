package gossip

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

type storedPeers struct {
	Servers   []clustermap.Server `cbor:"1,keyasint"`
	Masters   []string            `cbor:"2,keyasint"`
	MasterSet protocol.MasterSet  `cbor:"3,keyasint,omitzero"`
	// SupersededVersion is the version of the boot that wrote the file, if that boot was superseded.
	SupersededVersion uint64 `cbor:"4,keyasint,omitempty"`
	// HasPredecessor is the result of Predecessor.MayHavePermits.
	HasPredecessor bool `cbor:"5,keyasint,omitempty"`
	// EarlierVersions is the result of readbarrier.Boot.ListEarlierVersions.
	EarlierVersions []uint64 `cbor:"6,keyasint,omitempty"`
	// HasRolledBackJournals is the result of readbarrier.Boot.HasRolledBackJournals.
	HasRolledBackJournals bool `cbor:"7,keyasint,omitempty"`
	// RemovedServers lets masters that have lost their log learn of the removals again.
	RemovedServers []clustermap.ServerID `cbor:"10,keyasint,omitempty"`
}

// loadPeers merges the copies of all directories. If they differ, the first persistPeers replaces them.
// It returns the fields that describe the last boot.
func (s *Service) loadPeers() (last storedPeers) {
	copies := datadir.DecodeInitialCopies[storedPeers](s.node.Directories, datadir.PeersFile)
	for _, stored := range copies {
		s.node.Map.MergeServers(stored.Servers...)
		s.RemovedServers.MergeIDs(stored.RemovedServers...)
		s.masters.AddAddresses(stored.Masters)
		s.masters.MergeMasterSet(stored.MasterSet)
		if stored.HasPredecessor {
			s.Predecessor.assumePermits()
		}
	}
	s.stored.Store(new(storedPeers))
	if len(copies) == 1 {
		s.stored.Store(copies[0])
	}
	latest, _ := s.node.Map.GetServer(s.node.ID)
	for _, stored := range copies {
		// A copy with an earlier entry is from a directory that has missed a later boot.
		if slices.Contains(stored.Servers, latest) {
			last.SupersededVersion, last.EarlierVersions = max(last.SupersededVersion, stored.SupersededVersion), stored.EarlierVersions
			last.HasRolledBackJournals = last.HasRolledBackJournals || stored.HasRolledBackJournals
		}
	}
	return last
}

// persistBoot precedes the messages whose effect the next start must know, such as the first one of the boot.
// It does not wait for a stalled directory, and Run repeats a failed write.
func (s *Service) persistBoot(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = s.persistPeers(ctx)
	}()
	select {
	case <-done:
	case <-time.After(datadir.StallTimeout):
	}
}

// persistPeers returns nil once the entries that the address book had at the call are durable.
func (s *Service) persistPeers(ctx context.Context) error {
	if err := s.writeSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.writeSlot.Release(1)
	return s.writeChangedPeers()
}

// writeChangedPeers replaces the peers file unless it is current. The caller holds writeSlot.
func (s *Service) writeChangedPeers() error {
	earlierVersions := s.node.Boot.ListEarlierVersions()
	self := s.node.Self()
	_, isSuperseded := s.node.Boot.GetVersion() // This precedes the listing, which then has the successor.
	stored, current := s.stored.Load(), &storedPeers{Servers: s.node.Map.ListServers(), Masters: slices.Sorted(slices.Values(s.masters.Addresses()))}
	current.MasterSet, current.RemovedServers, current.HasPredecessor = s.masters.GetMasterSet(), s.RemovedServers.ListIDs(), s.Predecessor.MayHavePermits()
	if isSuperseded {
		current.SupersededVersion = self.Version
	} else {
		// The next start takes the own entry for a boot that has run on these disks.
		current.Servers = append(slices.DeleteFunc(current.Servers, func(server clustermap.Server) bool { return server.ID == self.ID }), self)
		current.EarlierVersions, current.HasRolledBackJournals = earlierVersions, s.node.Boot.HasRolledBackJournals()
	}
	if clustermap.ComputeAddressDigest(current.Servers...) == clustermap.ComputeAddressDigest(stored.Servers...) && slices.Equal(current.Masters, stored.Masters) &&
		len(current.RemovedServers) == len(stored.RemovedServers) && current.HasPredecessor == stored.HasPredecessor &&
		!current.MasterSet.IsNewerThan(stored.MasterSet) && current.SupersededVersion == stored.SupersededVersion &&
		current.HasRolledBackJournals == stored.HasRolledBackJournals {
		return nil
	}
	if err := s.node.Directories.WriteState(datadir.PeersFile, current); err != nil {
		return err
	}
	s.stored.Store(current)
	return nil
}

// storeBoot persists claim, so that the server refuses the earlier boots after its own restart too.
func (s *Service) storeBoot(ctx context.Context, claim clustermap.Server) error {
	if s.hasStoredBoot(claim) {
		return nil
	}
	s.node.Map.MergeServers(claim)
	_, err := wait.CallBlocking(ctx, 0, func() (struct{}, error) { return struct{}{}, s.persistClaim(ctx, claim) })
	return err
}

func (s *Service) hasStoredBoot(claim clustermap.Server) bool {
	return slices.ContainsFunc(s.stored.Load().Servers, func(stored clustermap.Server) bool { return stored.ID == claim.ID && stored.Version >= claim.Version })
}

// persistClaim lets the claims that have waited for one write share the next, even if further entries have changed since.
func (s *Service) persistClaim(ctx context.Context, claim clustermap.Server) error {
	if err := s.writeSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.writeSlot.Release(1)
	if s.hasStoredBoot(claim) {
		return nil
	}
	return s.writeChangedPeers()
}

func (s *Service) handleConfirmBoots(ctx context.Context, _ *transport.Call, request *protocol.BootRequest) (*protocol.BootResponse, error) {
	if request.Claim != nil {
		if err := s.storeBoot(ctx, *request.Claim); err != nil {
			return nil, err
		}
	}
	return s.node.Boot.AnswerQuery(request), nil
}
