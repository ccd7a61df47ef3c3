package replica

import (
	"context"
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
// start. It ignores tombstones. isComplete is set if the logs prove the absence of other needles, as in Find.
func (s *Store) ListIDsFrom(start photoid.ID, maxCount int) (ids []photoid.ID, isComplete bool) {
	r := s.getReplica(start.Volume)
	if r == nil {
		return nil, false
	}
	request := &protocol.LogPageRequest{Start: start, MaxCount: maxCount}
	own := s.buildPage(r, request)
	if !own.IsCaughtUp || !s.isOriginal(r.volume) {
		return own.IDs, false
	}
	peerIDs, isComplete := s.collectPeerIDs(r, request)
	return selectFirstIDs(append(own.IDs, peerIDs...), maxCount), isComplete
}

// collectPeerIDs returns the needles that the other replicas have for request, and whether they and the caught-up
// log r then hold every acknowledged upload. r alone may not, because its machine may have been restored with its memory.
func (s *Store) collectPeerIDs(r *replica, request *protocol.LogPageRequest) (ids []photoid.ID, isComplete bool) {
	placement := s.getListedPlacement(r.volume)
	if placement == nil || !s.isCurrentLog(r) {
		return nil, false
	}
	var pages []*protocol.LogPage
	for reply := range parallel.Stream(s.listPeers(placement), func(peer transport.Peer) (*protocol.LogPage, error) {
		if s.node.Client.Peers.IsUnresponsive(peer.Address) {
			return nil, errcode.Unavailable
		}
		return protocol.ListLogPage.CallWithTimeout(context.Background(), peerPageTimeout, s.node.Client, peer, request)
	}) {
		if reply.Err == nil {
			pages, ids = append(pages, reply.Value), append(ids, reply.Value.IDs...)
		}
	}
	return ids, replication.DoPeersProveAbsence(pages)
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
