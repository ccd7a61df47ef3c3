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
	r, err := s.getReplicaOfRoute(request.Route)
	if err != nil {
		return nil, err
	}
	return s.describeLog(r), nil
}

func (s *Store) handleListNeedles(_ context.Context, _ *transport.Call, request *protocol.ListNeedlesRequest) (*protocol.ListNeedlesResponse, error) {
	r, err := s.getReplicaOfRoute(request.Route)
	if err != nil {
		return nil, err
	}
	return s.listLog(r), nil
}

func (s *Store) listLog(r *replica) *protocol.ListNeedlesResponse {
	// The description precedes the listing, so it holds for it.
	response := s.describeLog(r)
	entries := s.listNeedles(r)
	response.Needles = make([]protocol.NeedleSummary, len(entries))
	for index, entry := range entries {
		response.Needles[index] = protocol.NeedleSummary{ID: entry.ID, RecordSize: entry.RecordSize}
	}
	return response
}

// listNeedles returns each needle of r and of the unmerged logs once.
func (s *Store) listNeedles(r *replica) []needlelog.Entry {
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

// getReplicaOfRoute persists route first.
func (s *Store) getReplicaOfRoute(route *clustermap.Route) (*replica, error) {
	if err := s.members.ApplyRoute(route); err != nil {
		return nil, err
	}
	r, err := s.getOrCreateReplica(route.Placement.Volume)
	if err != nil {
		return nil, s.node.AttachRoute(route.Placement.Volume, err)
	}
	return r, nil
}

// describeLog returns a listing with no needles.
func (s *Store) describeLog(r *replica) *protocol.ListNeedlesResponse {
	isCaughtUp, state := r.isCaughtUp(), s.getLogState(r)
	return &protocol.ListNeedlesResponse{
		BootID: r.bootID, Route: s.getCommittedRoute(r.volume), IsCaughtUp: isCaughtUp,
		IsMarked: state.IsMarked(), IsRolledBack: state.IsRolledBack(), IsNew: state.Revision == 0,
	}
}

func (s *Store) handleFetchNeedle(ctx context.Context, call *transport.Call, request *protocol.FetchNeedleRequest) (*protocol.Empty, error) {
	section, err := request.FindRange(s.Find)
	if err != nil {
		return nil, err
	}
	if err := s.checkReadable(ctx, request.ID, section); err != nil {
		return nil, err
	}
	call.Reply.Section = section
	return nil, nil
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
