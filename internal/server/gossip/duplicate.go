package gossip

import (
	"context"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// duplicateTimeout is the time for the TCP handshake with the previous address, and then for its process to answer.
	// An unresponsive address delays the start by that much, which counts toward the bound of a distant reader.
	duplicateTimeout = 250 * time.Millisecond
	// duplicateRoundTripCount is twice that of a first call, which has the TCP and TLS handshakes and the key proof.
	duplicateRoundTripCount = 8
)

// isRunningOn reports whether another process with this server's ID answers on address. The own version must not
// exceed its version yet, or the client refuses its replies. The error is that of ctx.
func (s *Service) isRunningOn(ctx context.Context, address string) (bool, error) {
	peer := transport.Peer{Address: address, ID: s.node.ID}
	var bootID *clustermap.BootID
	roundTrip, err := s.node.Client.MeasureRoundTrip(ctx, address, duplicateTimeout)
	if err == nil {
		bootID, err = protocol.GetBootID.CallWithTimeout(ctx, duplicateTimeout+duplicateRoundTripCount*roundTrip, s.node.Client, peer, &protocol.Empty{})
	}
	if err != nil && ctx.Err() != nil {
		return false, fmt.Errorf("the start was canceled during the check for server %s on %s: %w", peer.ID, address, ctx.Err())
	}
	return err == nil && *bootID != s.node.BootID, nil // Two addresses may name one socket.
}

// checkDuplicate fails if a server with this ID answers on its previous address, as after a copy of its disks.
// The start would supersede that server.
func (s *Service) checkDuplicate(ctx context.Context) error {
	if s.previousAddress == "" {
		return nil
	}
	isRunning, err := s.isRunningOn(ctx, s.previousAddress)
	if isRunning {
		return fmt.Errorf("server %s is already running on %s: stop it, or start this server on empty directories", s.node.ID, s.previousAddress)
	}
	return err
}

// resolveMissedBoot tells a rollback of the directories from a clone of the host, by whether the later boot answers.
func (s *Service) resolveMissedBoot(ctx context.Context) (isResolved bool) {
	missed, found := s.node.Boot.FindMissedBoot()
	if !found {
		return false
	}
	var isRunning bool
	var err error
	if missed.Address != s.node.Self().Address {
		s.previousAddress = missed.Address
		s.Predecessor.assumePermits()
		isRunning, err = s.isRunningOn(ctx, missed.Address)
	}
	// Until the boot has passed the missed one, the other members refuse its replies.
	if err == nil && !isRunning && s.node.Boot.MayLackUploadsOf(missed) {
		s.node.Logger.Warn("the data directories are older than the last start of this server: its logs and journals count as rolled back until they have caught up")
		err = s.markRolledBack(ctx)
	}
	if err == nil {
		s.node.Boot.ResolveMissedBoot(missed, isRunning)
	}
	return err == nil
}

// markRolledBack must precede the catch-up of any log or journal.
func (s *Service) markRolledBack(ctx context.Context) error {
	s.node.Boot.MarkRolledBack()
	s.persistBoot(ctx)
	return s.node.Directories.MarkLogsRolledBack()
}
