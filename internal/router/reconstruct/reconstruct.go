// Package reconstruct decodes one needle from the same range of 10 shards. Reconstruction
// coordinators and clients share it.
package reconstruct

import (
	"cmp"
	"context"
	"errors"
	"slices"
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
}

// Reconstructor is safe for concurrent use.
type Reconstructor struct {
	config Config
	// stripeSlot is held while one stripe of a record with several is decoded.
	stripeSlot *semaphore.Weighted
	// stripedRecordCount is the number of such records in progress.
	stripedRecordCount atomic.Int64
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
	// HasLease means that the caller has checked its lease and then its journal. Without it, the 10
	// sources must be members at one epoch: they then intersect the quorum of every acknowledged delete.
	HasLease bool
}

// ReconstructRecord returns the verified needle record. A tombstone on any source is errcode.NotFound.
func (r *Reconstructor) ReconstructRecord(ctx context.Context, request Request) (*buffer.Buffer, error) {
	// When an overload has cost a cluster its leases, every read needs a reconstruction, and their ranges would
	// delay the polls that restore the leases. A few slow sources are no sign of that, so the typical delay decides.
	if delay := r.config.Planner.Peers.EstimateCompletion("", 0); !request.HasLease && delay > attempt.StallTimeout {
		return nil, errcode.Unavailable.Errorf("most servers take over %v to reply, which is too busy for a reconstruction without a lease", delay)
	}
	// Sources skip their checksums at first, so that they can use sendfile.
	record, isIntact, err := r.decodeRecord(ctx, request, false)
	if err == nil && !isIntact {
		record, isIntact, err = r.decodeRecord(ctx, request, true)
	}
	if err == nil && !isIntact {
		err = errcode.Corrupt.Errorf("needle %s fails verification although 10 shards pass theirs", request.ID.Redacted())
	}
	return record, err
}

// decodeRecord returns no record unless it is intact.
func (r *Reconstructor) decodeRecord(ctx context.Context, request Request, shouldVerify bool) (record *buffer.Buffer, isIntact bool, err error) {
	size := int(request.Location.RecordSize)
	if size <= stripeSize {
		record, _, err = r.decodeStripe(ctx, request, request.Location, shouldVerify, !shouldVerify)
	} else {
		record, err = r.decodeStripes(ctx, request, shouldVerify)
	}
	if err == nil {
		if _, _, verifyErr := needle.Verify(request.ID, record.Bytes); verifyErr == nil {
			return record, true, nil
		}
	}
	record.Release()
	return nil, false, err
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
	var firstErr error
	for location, err := range attempt.FanOut(ctx, r.config.Planner, slices.Values(peers), 0, sendStat) {
		switch {
		case errors.Is(err, errcode.NotFound), errors.Is(err, errcode.Unauthorized):
			return protocol.NeedleLocation{}, err
		case err != nil:
			firstErr = cmp.Or(firstErr, err)
		case location.Generation != 0 || !needsIndex:
			return *location, nil
		}
	}
	failure := errcode.Unavailable.Errorf("no member can look up needle %s: %v", id.Redacted(), cmp.Or(firstErr, errNoSource))
	return protocol.NeedleLocation{}, errcode.IncompleteIndex.Propagate(failure, firstErr)
}
