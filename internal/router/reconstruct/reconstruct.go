// Package reconstruct decodes one needle from the same range of 10 shards. Reconstruction
// coordinators and clients share it.
package reconstruct

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// statTimeout bounds the search for a member that can look a needle up.
const statTimeout = time.Second

// Config configures a Reconstructor.
type Config struct {
	Transport *transport.Client
	Planner   *attempt.Planner
	// ServerID is the server that the reconstructor runs in, or zero in a client.
	ServerID clustermap.ServerID
	// ReadLocalRange replaces protocol.ReadRange for the shard of ServerID.
	ReadLocalRange func(context.Context, *protocol.ReadRangeRequest) (*protocol.ReadRangeResponse, *buffer.Buffer, error)
	// ListOtherHolders, if set, returns the servers that have a shard without being members. They are the last sources.
	ListOtherHolders HolderLister
}

// HolderLister yields shard indexes and their servers.
type HolderLister func(*clustermap.Placement) iter.Seq2[int, clustermap.ServerID]

// Reconstructor is safe for concurrent use.
type Reconstructor struct {
	config Config
	// stripeSlot is held while one stripe or range of a record of over stripeSize bytes is decoded.
	stripeSlot *semaphore.Weighted
	link       linkCapacity
	// treeDuration is that of the latest tree that has succeeded. Its partial sums are no samples of the sources' delays.
	treeDuration atomic.Int64
	// fullBufferMutex is held by the one stripe whose ranges have buffers of stripeSize.
	fullBufferMutex sync.Mutex
}

// New returns a reconstructor.
func New(config Config) *Reconstructor {
	return &Reconstructor{config: config, stripeSlot: semaphore.NewWeighted(1)}
}

// Request names the needle to reconstruct.
type Request struct {
	ID       photoid.ID
	View     resolver.View
	Location protocol.NeedleLocation
	// Range, unless it is zero, is the only part of the record to decode. The result is then unverified.
	Range planner.ByteRange
	// isCoordinated is set by CoordinateRecord.
	isCoordinated bool
}

// GetSize returns the number of bytes to decode.
func (r *Request) GetSize() int { return cmp.Or(r.Range.Size, int(r.Location.RecordSize)) }

// selectLocation returns the location of those bytes in the shard.
func (r *Request) selectLocation() protocol.NeedleLocation {
	return protocol.NeedleLocation{Generation: r.Location.Generation, Offset: r.Location.Offset + int64(r.Range.Offset), RecordSize: uint32(r.GetSize())}
}

// ReconstructRecord returns the verified needle record to a reader that has no journal and cannot check the boots of the
// sources. It therefore needs clustermap.QuorumSize witnesses. A tombstone on any source is errcode.NotFound.
func (r *Reconstructor) ReconstructRecord(ctx context.Context, request Request) (*buffer.Buffer, error) {
	if err := r.checkClusterIsIdle(); err != nil {
		return nil, err
	}
	record, err := r.decodeIntactRecord(ctx, request)
	return record.contents, err
}

// checkClusterIsIdle precedes a decode in a reader. When an overload fails the barriers, every read needs one, and their ranges
// would delay the polls further. A few slow sources are no sign of that, so the typical delay decides.
func (r *Reconstructor) checkClusterIsIdle() error {
	if delay := r.config.Planner.Peers.EstimateCompletion("", 0); delay > planner.StallTimeout {
		return errcode.Unavailable.Errorf("most servers take over %v to reply, which is too busy for a reconstruction in the reader", delay)
	}
	return nil
}

// CoordinateRecord is ReconstructRecord for a member, from any holders of the generation. isBarrier means that the ranges
// were a read barrier for this photo, and for the reads that arrived before the call. Other reads need their own.
func (r *Reconstructor) CoordinateRecord(ctx context.Context, request Request) (_ *buffer.Buffer, isBarrier bool, _ error) {
	request.isCoordinated = true
	record, err := r.decodeIntactRecord(ctx, request)
	return record.contents, CountWitnessSlots(record.witnesses) >= clustermap.ReadQuorumSize, err
}

func (r *Reconstructor) decodeIntactRecord(ctx context.Context, request Request) (sourcedBytes, error) {
	// Sources skip their checksums at first, so that they can use sendfile.
	for _, shouldVerify := range []bool{false, true} {
		record, err := r.decodeRecord(ctx, request, shouldVerify)
		if err != nil {
			record.release()
			return sourcedBytes{}, err
		}
		if request.Range.Size > 0 {
			return record, nil
		}
		if _, _, err := needle.Verify(request.ID, record.contents.Bytes); err == nil {
			return record, nil
		}
		record.release()
	}
	return sourcedBytes{}, errcode.Corrupt.Errorf("needle %s fails verification although 10 shards pass theirs", request.ID.Redacted())
}

func (r *Reconstructor) decodeRecord(ctx context.Context, request Request, shouldVerify bool) (sourcedBytes, error) {
	if request.Location.RecordSize > stripeSize {
		return r.decodeStripes(ctx, request, shouldVerify)
	}
	record, _, err := r.decodeStripe(ctx, request, request.selectLocation(), shouldVerify, !shouldVerify)
	return record, err
}

// FindNeedle asks the other members and replicas for the location of id. If needsIndex is set, it
// ignores a location in a log.
func (r *Reconstructor) FindNeedle(ctx context.Context, id photoid.ID, view resolver.View, needsIndex bool) (protocol.NeedleLocation, error) {
	ctx, cancel := context.WithTimeout(ctx, statTimeout)
	defer cancel()
	var peers []transport.Peer
	if view.Placement.State == clustermap.Sealed {
		peers = view.RankCoordinators(id.Key)
	}
	peers = slices.DeleteFunc(view.AppendSources(peers, id.Key), func(peer transport.Peer) bool { return peer.ID == r.config.ServerID })
	sendStat := func(ctx context.Context, peer transport.Peer, _ *peertable.Transfer) (*protocol.NeedleLocation, error) {
		return protocol.Stat.Call(ctx, r.config.Transport, peer, &protocol.PhotoRequest{ID: id})
	}
	var cause error
	for location, err := range attempt.FanOut(ctx, r.config.Planner, slices.Values(peers), 0, sendStat) {
		switch {
		case errors.Is(err, errcode.NotFound), errors.Is(err, errcode.Unauthorized):
			return protocol.NeedleLocation{}, err
		case errors.Is(err, errcode.IncompleteIndex):
			cause = err // An answer says more than the failure to reach another member, whichever arrives first.
		case err != nil:
			cause = cmp.Or(cause, err)
		case location.Generation != 0 || !needsIndex:
			return *location, nil
		}
	}
	failure := errcode.Unavailable.Errorf("no member can look up needle %s: %v", id.Redacted(), cmp.Or(cause, errNoSource))
	return protocol.NeedleLocation{}, errcode.IncompleteIndex.Propagate(failure, cause)
}
