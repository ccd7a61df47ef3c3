package photoservice

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// This file spreads a popular photo from one coordinator's cache to the next, for one transfer in place of 10 ranges.

// copyTimeout covers the holder's own reconstruction and its queue of replies. It also ends the wait of two coordinators for each other's load.
const copyTimeout = 2 * planner.StallTimeout

// Once highDemandReadCount further reads wait for a copy, a reconstruction replaces it. The readers ask the holder at least
// as often, so its replies delay the copy, while the sources of the ranges are idle.
const highDemandReadCount = 4

func (s *Service) handleFetchCopy(ctx context.Context, call *transport.Call, request *protocol.PhotoRequest) (*protocol.Empty, error) {
	if err := s.checkJournal(request.ID); err != nil {
		return nil, err
	}
	loaded, err := s.cache.loadRecord(ctx, cacheKey{id: request.ID}, nil, nil)
	if err != nil {
		return nil, err
	}
	call.Reply.Parts, call.Reply.Release = [][]byte{loaded.contents.Bytes}, loaded.contents.Release
	return nil, nil
}

// fetchCopy returns the verified record from the copy holder that the reader has named. It returns nil if that fails or is late,
// and a reconstruction must follow. A copy is no read barrier, and may be that of a deleted photo.
func (r *photoRead) fetchCopy(ctx context.Context, request reconstruct.Request, highDemand <-chan struct{}) *buffer.Buffer {
	holderID := r.request.GetCopyHolder()
	if holderID == 0 || holderID == r.node.ID || request.Range.Size > 0 || request.GetSize() > planner.MaxPlannedSize || !request.View.Placement.HasMember(holderID) {
		return nil
	}
	holder := r.node.GetPeer(holderID)
	ctx, finish, err := r.admitTransfer(ctx, request, 1, int64(request.Location.RecordSize))
	if err != nil {
		return nil
	}
	defer finish()
	r.startBarrier()
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	go r.cancelSlowCopy(ctx, cancel, holder.Address, highDemand)
	// A dial would pass the queue of the busy holder three more times.
	_, contents, err := protocol.FetchCopy.CallWithBody(ctx, r.node.Client, holder, &protocol.PhotoRequest{ID: request.ID}, transport.Body{AvoidsDial: true})
	if err != nil {
		return nil
	}
	if contents, err = verifyContents(request.ID, contents); err == nil {
		r.traffic.copies.Inc()
	}
	return contents
}

// cancelSlowCopy calls cancel if address becomes unresponsive, or highDemand is closed. It returns when ctx ends.
func (s *Service) cancelSlowCopy(ctx context.Context, cancel context.CancelFunc, address string, highDemand <-chan struct{}) {
	peers := s.node.Client.Peers
	peers.ProbeWhileCalling(address)
	for ctx.Err() == nil {
		changed := peers.Changed()
		if peers.IsUnresponsive(address) {
			cancel()
		}
		select {
		case <-changed:
		case <-highDemand:
			cancel()
		case <-ctx.Done():
		}
	}
}
