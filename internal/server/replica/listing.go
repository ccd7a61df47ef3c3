package replica

import (
	"context"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needlelog"
)

func (s *Store) handleProbeLog(_ context.Context, _ *transport.Call, request *protocol.ListNeedlesRequest) (*protocol.ListNeedlesResponse, error) {
	_, response, err := s.describeLog(request.Route)
	return response, err
}

func (s *Store) handleListNeedles(_ context.Context, _ *transport.Call, request *protocol.ListNeedlesRequest) (*protocol.ListNeedlesResponse, error) {
	// The freeze mark and IsCaughtUp precede the listing, so they hold for it.
	r, response, err := s.describeLog(request.Route)
	if err != nil {
		return nil, err
	}
	response.MayLackUploadMark = !s.members.IsCaughtUp(r.volume) // The catch-up may add the mark, so it is read first.
	response.HasLostNeedles = s.hasLostNeedles(r)
	entries := s.listNeedles(r)
	response.Needles = make([]protocol.NeedleSummary, len(entries))
	for index, entry := range entries {
		response.Needles[index] = protocol.NeedleSummary{ID: entry.ID, RecordSize: entry.RecordSize}
	}
	return response, nil
}

// listNeedles returns each needle of r and of the unmerged logs once.
func (s *Store) listNeedles(r *replica) []needlelog.Entry {
	// The unmerged logs are selected first, because r may catch up and drop them after its own listing.
	unmergedLogs := s.listUnmergedLogs(r)
	r.barrier.Lock()
	entries := r.log.ListNeedles()
	r.barrier.Unlock()
	if len(unmergedLogs) == 0 {
		return entries
	}
	for _, log := range unmergedLogs {
		entries = append(entries, log.ListNeedles()...)
	}
	isListed := map[photoid.ID]bool{}
	return slices.DeleteFunc(entries, func(entry needlelog.Entry) (isDuplicate bool) {
		isDuplicate, isListed[entry.ID] = isListed[entry.ID], true
		return isDuplicate
	})
}

// describeLog persists route, and returns the volume's replica and a response with no needles.
func (s *Store) describeLog(route *clustermap.Route) (*replica, *protocol.ListNeedlesResponse, error) {
	if err := s.members.ApplyRoute(route); err != nil {
		return nil, nil, err
	}
	id := route.Placement.Volume
	r, err := s.getOrCreateReplica(id)
	if err != nil {
		return nil, nil, s.attachRoute(id, err)
	}
	return r, &protocol.ListNeedlesResponse{BootID: r.bootID, Route: s.getCommittedRoute(id), IsCaughtUp: r.isCaughtUp()}, nil
}

func (s *Store) handleFetchNeedle(_ context.Context, call *transport.Call, request *protocol.FetchNeedleRequest) (_ *protocol.Empty, err error) {
	call.Reply.Section, err = request.FindRange(s.Find)
	return nil, err
}

// getCommittedRoute returns the route of the journal's placement, or nil.
func (s *Store) getCommittedRoute(id clustermap.VolumeID) *clustermap.Route {
	if placement := s.members.GetPlacement(id); placement != nil {
		return s.node.Map.BuildRoute(placement)
	}
	return nil
}

// applyFreezeMark persists the committed route of a peer, which is nil if the peer has no journal.
func (s *Store) applyFreezeMark(route *clustermap.Route) error {
	if route == nil {
		return nil
	}
	return s.members.ApplyRoute(route)
}
