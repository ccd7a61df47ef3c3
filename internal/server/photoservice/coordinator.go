package photoservice

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// The timeout of a transfer between servers is minTransferTimeout plus its time at admission.MinTransferRate.
const minTransferTimeout = 2 * time.Second

var errBusy = errcode.Busy.Errorf("the coordinator is reconstructing another photo")

// coordinateRead returns the verified record of a photo whose direct sources have failed the caller.
// barrierErr is nil or errcode.NotSynced.
func (s *Service) coordinateRead(ctx context.Context, request *protocol.ReadRequest, view resolver.View, barrierErr error) (*buffer.Buffer, error) {
	id := request.ID
	isUnknown := func(source transport.Peer) bool { return !slices.Contains(request.KnownSources, source) }
	if len(request.KnownSources) > 0 && slices.ContainsFunc(view.AppendSources(nil, id.Key), isUnknown) {
		return nil, errcode.Moved.Errorf("needle %s has a source that the caller has not tried", id.Redacted())
	}
	if barrierErr != nil {
		return s.readWithoutBarrier(ctx, request, view, barrierErr)
	}
	if contents := s.cache.findRecord(id); contents != nil {
		if err := checkRecordSize(request, int64(len(contents.Bytes))); err != nil {
			contents.Release()
			return nil, err
		}
		return contents, nil
	}
	if contents, err := s.readVerifiedCopy(ctx, request, view.Placement); err == nil {
		return contents, nil
	}
	location, err := s.findNeedle(ctx, id, view)
	fetch := reconstruct.Request{ID: id, View: view, Location: location, HasLease: true}
	if err == nil {
		err = s.checkOptionalRead(request, fetch)
	}
	if err == nil {
		err = s.reserveReply(ctx, request, fetch)
	}
	if err != nil {
		return nil, err
	}
	return s.cache.loadRecord(ctx, id, func() (*buffer.Buffer, error) {
		defer s.fetchCount.Add(-1)
		if s.fetchCount.Add(1) > 1 && request.MayDecline {
			return nil, errBusy
		}
		return s.fetchRecord(fetch)
	})
}

// checkOptionalRead refuses an optional read that is larger or slower than its caller has planned for.
func (s *Service) checkOptionalRead(request *protocol.ReadRequest, fetch reconstruct.Request) error {
	if err := checkRecordSize(request, int64(fetch.Location.RecordSize)); err != nil || len(fetch.View.Placement.Replicas) > 0 {
		return err
	}
	return s.reconstructor.CheckDuration(fetch, request.MaxDuration)
}

// readWithoutBarrier uses neither the cache nor another read's reconstruction: the journals of 10 members
// must be checked after this request has arrived.
func (s *Service) readWithoutBarrier(ctx context.Context, request *protocol.ReadRequest, view resolver.View, barrierErr error) (*buffer.Buffer, error) {
	location, err := s.shards.Find(request.ID, view.Placement.Generation)
	if err != nil {
		return nil, barrierErr
	}
	fetch := reconstruct.Request{ID: request.ID, View: view, Location: location}
	if err := checkRecordSize(request, int64(location.RecordSize)); err != nil {
		return nil, err
	}
	if err := s.reserveReply(ctx, request, fetch); err != nil {
		return nil, err
	}
	contents, err := s.reconstructRecord(ctx, fetch)
	if errors.Is(err, errcode.Unavailable) {
		return nil, barrierErr
	}
	return contents, err
}

// reserveReply runs before fetch, so that no finished reconstruction waits for memory. It also refuses an optional
// one that would queue, before any required read can share it.
func (s *Service) reserveReply(ctx context.Context, request *protocol.ReadRequest, fetch reconstruct.Request) error {
	if request.MaxDuration > 0 {
		if err := s.node.Admission.CheckSpareCapacity(getClass(fetch), 0); err != nil {
			return err
		}
	}
	return admission.ReserveBuffer(ctx, int64(fetch.Location.RecordSize))
}

func getClass(fetch reconstruct.Request) admission.Class {
	if fetch.HasLease {
		return admission.Reconstruction
	}
	return admission.UnsyncedReconstruction
}

// readVerifiedCopy verifies the server's own copy, because the caller may have rejected it already.
func (s *Service) readVerifiedCopy(ctx context.Context, request *protocol.ReadRequest, placement *clustermap.Placement) (*buffer.Buffer, error) {
	section, err := s.selectSection(ctx, request, placement)
	if err == nil {
		err = admission.ReserveBuffer(ctx, section.Length)
	}
	if err != nil {
		return nil, err
	}
	contents, err := section.LoadAndRead(ctx)
	if err != nil {
		return nil, err
	}
	return verifyContents(request.ID, contents)
}

// fetchRecord gets a record from the other servers. It belongs to no single request.
func (s *Service) fetchRecord(request reconstruct.Request) (contents *buffer.Buffer, err error) {
	if request.Location.Generation != 0 {
		contents, err = s.reconstructRecord(s.ctx, request)
	}
	if request.Location.Generation == 0 || errors.Is(err, errcode.Unavailable) && len(request.View.Placement.Replicas) > 0 {
		contents, err = s.fetchFromReplicas(request)
	}
	return contents, err
}

// admitTransfer bounds the concurrency, the memory and the time of receiving copyCount ranges, which hold memorySize bytes.
func (s *Service) admitTransfer(ctx context.Context, request reconstruct.Request, copyCount, memorySize int64) (_ context.Context, finish func(), err error) {
	// The memory comes first, so that large photos that wait for it hold no slots.
	reservation := s.node.Admission.NewReservation(reconstruct.GetMemoryPool(int(request.Location.RecordSize)))
	if err := reservation.GrowTo(ctx, memorySize); err != nil {
		// The server's own reader must not take this for its own lack of memory: another coordinator may succeed.
		return nil, nil, errcode.Overloaded.Errorf("reconstruct needle %s: %v", request.ID.Redacted(), err)
	}
	slot, err := s.node.Admission.Admit(ctx, getClass(request))
	if err != nil {
		reservation.Release()
		return nil, nil, err
	}
	size := int64(request.Location.RecordSize) * copyCount
	ctx, cancel := context.WithTimeout(ctx, minTransferTimeout+time.Duration(size/admission.MinTransferRate)*time.Second)
	return ctx, func() { cancel(); slot.Release(); reservation.Release() }, nil
}

func (s *Service) reconstructRecord(ctx context.Context, request reconstruct.Request) (*buffer.Buffer, error) {
	ctx, finish, err := s.admitTransfer(ctx, request, clustermap.DataShardCount, reconstruct.GetMemorySize(int(request.Location.RecordSize)))
	if err != nil {
		return nil, err
	}
	defer finish()
	contents, err := s.reconstructor.ReconstructRecord(ctx, request)
	if err != nil {
		return nil, err
	}
	s.traffic.recordReconstruction(request.ID.Volume)
	return contents, nil
}

// fetchFromReplicas serves the bytes of a replica that cannot answer reads itself, because it has no
// lease or is no longer a member, or that the caller cannot reach.
func (s *Service) fetchFromReplicas(request reconstruct.Request) (*buffer.Buffer, error) {
	ctx, finish, err := s.admitTransfer(s.ctx, request, clustermap.ReplicaCount, clustermap.ReplicaCount*int64(request.Location.RecordSize))
	if err != nil {
		return nil, err
	}
	defer finish()
	replicas := slices.DeleteFunc(request.View.ListReplicas(), func(peer transport.Peer) bool {
		return peer.ID == s.node.ID || s.node.Client.Peers.IsSilent(peer.Address)
	})
	fetchNeedle := func(ctx context.Context, peer transport.Peer, transfer *peertable.Transfer) (*buffer.Buffer, error) {
		_, contents, err := protocol.FetchNeedle.CallWithBody(ctx, s.node.Client, peer, &protocol.FetchNeedleRequest{ID: request.ID}, transport.Body{ReplyTransfer: transfer})
		if err != nil {
			return nil, err
		}
		s.traffic.shardReadBytes.Add(float64(len(contents.Bytes)))
		return verifyContents(request.ID, contents)
	}
	for contents, err := range attempt.FanOut(ctx, s.reader.Planner(), slices.Values(replicas), int(request.Location.RecordSize), fetchNeedle) {
		if err == nil {
			return contents, nil
		}
	}
	return nil, errcode.Unavailable.Errorf("no reachable replica has an intact copy of needle %s", request.ID.Redacted())
}

func verifyContents(id photoid.ID, contents *buffer.Buffer) (*buffer.Buffer, error) {
	if _, _, err := needle.Verify(id, contents.Bytes); err != nil {
		contents.Release()
		return nil, err
	}
	return contents, nil
}
