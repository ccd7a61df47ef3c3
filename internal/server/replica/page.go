package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
)

// peerPageTimeout leaves a reader time to ask another replica.
const peerPageTimeout = 750 * time.Millisecond

// ListIDsFrom returns, in order, the first maxCount needles of the data shard of start that do not sort before
// start. It ignores tombstones. isComplete is set if the logs hold no other needle. Unlike a denial, which
// no promise needs, a listing must work with 2 lost replicas. It counts an unresponsive one as lost, and then sets isUnconfirmed.
func (s *Store) ListIDsFrom(start photoid.ID, maxCount int) (ids []photoid.ID, isComplete, isUnconfirmed bool) {
	r := s.getReplica(start.Volume)
	if r == nil {
		return nil, false, false
	}
	request := &protocol.LogPageRequest{Start: start, MaxCount: maxCount}
	own := s.buildPage(r, request)
	if !own.IsCaughtUp || !s.isOriginal(r.volume) {
		return own.IDs, false, false
	}
	peers := s.collectPeerPages(r, request)
	return selectFirstIDs(append(own.IDs, peers.ListIDs()...), maxCount), peers.IsListingComplete(), !peers.ProveAbsence()
}

// collectPeerPages asks the other replicas for request, because the machine of the caught-up log r may have been
// restored with its memory. The result proves nothing if r is not current.
func (s *Store) collectPeerPages(r *replica, request *protocol.LogPageRequest) (peers replication.PeerPages) {
	placement := s.getListedPlacement(r.volume)
	if placement == nil || !s.isCurrentLog(r) {
		return peers
	}
	for reply := range parallel.Stream(s.listPeers(placement), func(peer transport.Peer) (*protocol.LogPage, error) {
		if s.node.Client.Peers.IsUnresponsive(peer.Address) {
			return nil, errcode.Unavailable
		}
		// The probe tells a paused replica from a slow one.
		s.node.Client.Peers.StartProbe(peer.Address)
		return protocol.ListLogPage.CallWithTimeout(context.Background(), peerPageTimeout, s.node.Client, peer, request)
	}) {
		if reply.Err == nil {
			peers.Pages = append(peers.Pages, reply.Value)
		} else if s.node.Client.Peers.IsUnresponsive(reply.Item.Address) || errors.Is(reply.Err, errcode.WrongServer) {
			peers.LostCount++
		}
	}
	return peers
}

// sealIfStillMissing restores the copies of a caught-up log that has lost needles. A listing also has the uploads in progress.
func (s *Store) sealIfStillMissing(r *replica, id photoid.ID) {
	if r.isNeedleAwaited.Swap(true) {
		return
	}
	time.AfterFunc(s.missingNeedleDelay, func() {
		defer r.isNeedleAwaited.Store(false)
		if _, found := r.log.Find(id); found || !s.isOpen(r) {
			return
		}
		if isDeleted, _ := s.members.IsDeleted(id); !isDeleted && !r.isSealRequested.Swap(true) {
			s.node.Logger.Error("log lacks a needle of another replica, so its volume is sealed", "volume", r.volume)
			s.node.MarkChanged(r.volume)
		}
	})
}

func (s *Store) handleListLogPage(_ context.Context, _ *transport.Call, request *protocol.LogPageRequest) (*protocol.LogPage, error) {
	r := s.getReplica(request.Start.Volume)
	if r == nil {
		return nil, s.newNoLogError(request.Start.Volume)
	}
	return s.buildPage(r, request), nil
}

func (s *Store) buildPage(r *replica, request *protocol.LogPageRequest) *protocol.LogPage {
	// The flag is read first: a merge may add needles and finish after the listing.
	page := &protocol.LogPage{IsCaughtUp: r.isCaughtUp()}
	for _, log := range append(s.listUnmergedLogs(r), r.log) {
		if request.MaxCount > 0 {
			page.IDs = log.AppendIDsFrom(page.IDs, request.Start)
		} else if _, found := log.Find(request.Start); found {
			page.IDs = append(page.IDs, request.Start)
		}
	}
	page.IDs = selectFirstIDs(page.IDs, max(request.MaxCount, 1))
	return page
}

func selectFirstIDs(ids []photoid.ID, maxCount int) []photoid.ID {
	slices.SortFunc(ids, photoid.Compare)
	ids = slices.Compact(ids)
	return ids[:min(len(ids), maxCount)]
}
