package photoservice

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// The timeout of a transfer between servers is minTransferTimeout plus its time at admission.MinTransferRate.
const minTransferTimeout = 2 * time.Second

var errBusy = errcode.Busy.Errorf("the coordinator is reconstructing another photo")

// coordinateRead returns the verified record, or the requested range, of a photo whose direct sources have failed the caller.
func (r *photoRead) coordinateRead(ctx context.Context, view resolver.View) (*buffer.Buffer, error) {
	request, id := r.request, r.request.ID
	isUnknown := func(source transport.Peer) bool { return !slices.Contains(request.KnownSources, source) }
	if len(request.KnownSources) > 0 && slices.ContainsFunc(view.AppendSources(nil, id.Key), isUnknown) {
		return nil, errcode.Moved.Errorf("needle %s has a source that the caller has not tried", id.Redacted())
	}
	if contents := r.cache.findRecord(cacheKey{id: id}); contents != nil {
		if err := checkRecordSize(request, int64(len(contents.Bytes))); err != nil {
			contents.Release()
			return nil, err
		}
		return r.selectRange(contents, nil)
	}
	// A log yields only whole records.
	key := cacheKey{id: id}
	if request.Range != nil && len(view.Placement.Replicas) == 0 {
		key.byteRange = *request.Range
		if contents := r.cache.findRecord(key); contents != nil {
			return contents, nil
		}
		// The ranges of a popular photo would otherwise be reconstructed while its copy arrives.
		if loaded, err := r.cache.loadRecord(ctx, cacheKey{id: id}, r.startBarrier, nil); err == nil {
			return r.selectRange(loaded.contents, nil)
		}
	} else if contents, err := r.readVerifiedCopy(ctx, view.Placement); err == nil {
		return r.selectRange(contents, nil)
	}
	lookupTime := time.Now()
	location, err := r.findNeedle(ctx, id, view)
	addElapsedTime(&r.timing.Disk, lookupTime)
	fetch := reconstruct.Request{ID: id, View: view, Location: location, Range: key.byteRange}
	if err == nil {
		err = r.admitFetch(ctx, fetch)
	}
	if err != nil {
		return nil, err
	}
	defer addElapsedTime(&r.timing.Reconstruction, time.Now())
	loaded, err := r.cache.loadRecord(ctx, key, r.startBarrier, func(highDemand <-chan struct{}) (loadedRecord, error) {
		defer r.fetchCount.Add(-1)
		if r.fetchCount.Add(1) > 1 && request.MayDecline {
			return loadedRecord{}, errBusy
		}
		return r.fetchRecord(wait.WithStartDeadline(r.ctx, wait.GetStartDeadline(ctx)), fetch, highDemand)
	})
	r.hasPassedBarrier = r.hasPassedBarrier || loaded.isBarrier
	if key.byteRange.Size > 0 {
		return loaded.contents, err
	}
	return r.selectRange(loaded.contents, err)
}

// admitFetch runs before fetch, so that no finished reconstruction waits for memory. It also refuses an optional
// one that would queue, before any required read can share it.
func (r *photoRead) admitFetch(ctx context.Context, fetch reconstruct.Request) error {
	if err := cmp.Or(checkRange(r.request, int64(fetch.Location.RecordSize)), r.checkOptionalRead(r.request, fetch)); err != nil {
		return err
	}
	if r.isLagCongestion() {
		return errCongestedSources
	}
	if r.request.IsOptional() {
		if err := r.node.Admission.CheckSpareCapacity(admission.Reconstruction, 0); err != nil {
			return err
		}
	}
	return admission.ReserveBuffer(ctx, int64(fetch.GetSize()))
}

// checkOptionalRead refuses an optional read that is larger or slower than its caller has planned for.
func (s *Service) checkOptionalRead(request *protocol.ReadRequest, fetch reconstruct.Request) error {
	if err := checkRecordSize(request, int64(fetch.Location.RecordSize)); err != nil || !request.IsOptional() || len(fetch.View.Placement.Replicas) > 0 {
		return err
	}
	return s.reconstructor.CheckDuration(fetch, request.MaxDuration)
}

// reconstructAsBarrier follows barrierErr, which it returns unless ranges can replace the barrier. It uses neither the
// cache nor another read's reconstruction.
func (r *photoRead) reconstructAsBarrier(ctx context.Context, barrierErr error) (*buffer.Buffer, error) {
	view, err := r.getMemberView(r.request.ID.Volume)
	if err != nil {
		return nil, err
	}
	location, err := r.shards.Find(r.request.ID, view.Placement.Generation)
	if err != nil {
		return nil, barrierErr
	}
	fetch := reconstruct.Request{ID: r.request.ID, View: view, Location: location}
	if r.request.Range != nil {
		fetch.Range = *r.request.Range
	}
	if err := r.admitFetch(ctx, fetch); err != nil {
		return nil, err
	}
	defer addElapsedTime(&r.timing.Reconstruction, time.Now())
	loaded, err := r.reconstructRecord(ctx, fetch)
	if errors.Is(err, errcode.Unavailable) || err == nil && !loaded.isBarrier {
		loaded.contents.Release()
		return nil, barrierErr
	}
	return loaded.contents, err
}

// readVerifiedCopy verifies the server's own copy, because the caller may have rejected it already.
func (r *photoRead) readVerifiedCopy(ctx context.Context, placement *clustermap.Placement) (*buffer.Buffer, error) {
	section, err := r.loadSection(ctx, placement)
	if err == nil {
		err = admission.ReserveBuffer(ctx, section.Length)
	}
	if err != nil {
		return nil, err
	}
	contents, err := section.Read()
	if err != nil {
		return nil, err
	}
	return verifyContents(r.request.ID, contents)
}

// fetchRecord gets a record from the other servers. ctx does not end with the read, which others may have joined.
func (r *photoRead) fetchRecord(ctx context.Context, request reconstruct.Request, highDemand <-chan struct{}) (loaded loadedRecord, err error) {
	if request.Location.Generation != 0 {
		if loaded.contents = r.fetchCopy(ctx, request, highDemand); loaded.contents != nil {
			return loaded, nil
		}
		loaded, err = r.reconstructRecord(ctx, request)
	}
	if request.Location.Generation == 0 || errors.Is(err, errcode.Unavailable) && len(request.View.Placement.Replicas) > 0 {
		r.startBarrier()
		loaded.contents, err = r.fetchFromReplicas(request)
	}
	return loaded, err
}

// admitTransfer bounds the concurrency, the memory and the time of receiving copyCount ranges, which hold memorySize bytes.
func (r *photoRead) admitTransfer(ctx context.Context, request reconstruct.Request, copyCount, memorySize int64) (_ context.Context, finish func(), err error) {
	// The memory comes first, so that large photos that wait for it hold no slots.
	pool := reconstruct.GetMemoryPool(int(request.Location.RecordSize))
	reservation := r.node.Admission.NewReservation(pool)
	if err := reservation.GrowTo(ctx, memorySize); err != nil {
		// The server's own reader must not take this for its own lack of memory: another coordinator may succeed.
		return nil, nil, errcode.Overloaded.Errorf("reconstruct needle %s: %v", request.ID.Redacted(), err)
	}
	// The ranges of large photos are decoded one at a time, and would hold the slots of other photos while they wait.
	var slot *admission.Slot
	if pool != admission.StripedReconstructionPool || request.Range.Size == 0 {
		if slot, err = r.node.Admission.Admit(ctx, admission.Reconstruction); err != nil {
			reservation.Release()
			return nil, nil, err
		}
	}
	size := int64(request.GetSize()) * copyCount
	if r.sourceTrace == nil {
		r.sourceTrace = requesttrace.New()
	}
	ctx, cancel := context.WithTimeout(requesttrace.NewContext(ctx, r.sourceTrace), minTransferTimeout+time.Duration(size/admission.MinTransferRate)*time.Second)
	return ctx, func() { cancel(); slot.Release(); reservation.Release() }, nil
}

func (r *photoRead) reconstructRecord(ctx context.Context, request reconstruct.Request) (loaded loadedRecord, err error) {
	ctx, finish, err := r.admitTransfer(ctx, request, clustermap.DataShardCount, reconstruct.GetMemorySize(request.GetSize()))
	if err != nil {
		return loaded, err
	}
	defer finish()
	r.hasRequestedRanges = true
	if loaded.contents, loaded.isBarrier, err = r.reconstructor.CoordinateRecord(ctx, request); err == nil {
		r.traffic.recordReconstruction(request.ID.Volume)
	}
	r.isVetoed = errors.Is(err, errcode.NotFound)
	return loaded, err
}

// fetchFromReplicas serves the bytes of a replica that cannot answer reads itself, because it fails
// its barriers or is no longer a member, or that the caller cannot reach.
func (r *photoRead) fetchFromReplicas(request reconstruct.Request) (*buffer.Buffer, error) {
	ctx, finish, err := r.admitTransfer(r.ctx, request, clustermap.ReplicaCount, clustermap.ReplicaCount*int64(request.Location.RecordSize))
	if err != nil {
		return nil, err
	}
	defer finish()
	replicas := slices.DeleteFunc(request.View.ListReplicas(), func(peer transport.Peer) bool {
		return peer.ID == r.node.ID || r.node.Client.Peers.IsUnresponsive(peer.Address)
	})
	fetchNeedle := func(ctx context.Context, peer transport.Peer, transfer *peertable.Transfer) (*buffer.Buffer, error) {
		_, contents, err := protocol.FetchNeedle.CallWithBody(ctx, r.node.Client, peer, &protocol.FetchNeedleRequest{ID: request.ID}, transport.Body{ReplyTransfer: transfer})
		if err != nil {
			return nil, err
		}
		r.traffic.shardReadBytes.Add(float64(len(contents.Bytes)))
		return verifyContents(request.ID, contents)
	}
	for contents, err := range attempt.FanOut(ctx, r.reader.Planner(), slices.Values(replicas), int(request.Location.RecordSize), fetchNeedle) {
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
