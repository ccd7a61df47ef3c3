// Package reconstruct decodes one needle from the same range of 10 shards. Reconstruction
// coordinators and clients share it.
package reconstruct

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/peerhealth"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// statTimeout bounds the search for a member that can look a needle up.
	statTimeout = time.Second
	// maxLeaselessCount is the number of reconstructions without a lease that run at once. When a cluster
	// loses its leases every read needs one, and their ranges must not delay the polls that restore them.
	maxLeaselessCount = 8
	// leaselessQueueTimeout is the longest wait for one of those slots.
	leaselessQueueTimeout = 250 * time.Millisecond
	// Reconstructions without a lease that fail, or take longer than slowLeaselessDuration, suggest that
	// overload has cost the leases. These bound their burst and their rate.
	maxLeaselessFailureCount   = 64
	leaselessFailuresPerSecond = 1
	slowLeaselessDuration      = 500 * time.Millisecond
)

// Config configures a Reconstructor.
type Config struct {
	Transport *transport.Client
	Prober    *peerhealth.Prober
	// ServerID is the server that the reconstructor runs in, or zero in a client.
	ServerID clustermap.ServerID
	// ReadLocalRange replaces protocol.ReadRange for the shard of ServerID.
	ReadLocalRange func(*protocol.ReadRangeRequest) (*protocol.ReadRangeResponse, *buffer.Buffer, error)
}

// Reconstructor is safe for concurrent use.
type Reconstructor struct {
	config          Config
	hedges          *peerhealth.Policy
	leaselessSlots  *semaphore.Weighted
	leaselessBudget *peerhealth.FailureBudget
}

// New returns a reconstructor.
func New(config Config) *Reconstructor {
	return &Reconstructor{
		config: config, hedges: peerhealth.NewPolicy(), leaselessSlots: semaphore.NewWeighted(maxLeaselessCount),
		leaselessBudget: peerhealth.NewFailureBudget(maxLeaselessFailureCount, leaselessFailuresPerSecond),
	}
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
	if request.HasLease {
		return r.decodeRecord(ctx, request)
	}
	queueCtx, cancel := context.WithTimeout(ctx, leaselessQueueTimeout)
	defer cancel()
	if err := r.leaselessSlots.Acquire(queueCtx, 1); err != nil {
		return nil, errcode.Unavailable.Errorf("wait for one of %d slots for reconstruction without a lease: %v", maxLeaselessCount, err)
	}
	defer r.leaselessSlots.Release(1)
	if !r.leaselessBudget.StartAttempt() {
		return nil, errcode.Unavailable.Errorf("%d recent reconstructions without a lease failed or were slow", maxLeaselessFailureCount)
	}
	startTime := time.Now()
	record, err := r.decodeRecord(ctx, request)
	if (err == nil || errors.Is(err, errcode.NotFound)) && time.Since(startTime) < slowLeaselessDuration {
		r.leaselessBudget.RefundAttempt()
	}
	return record, err
}

func (r *Reconstructor) decodeRecord(ctx context.Context, request Request) (*buffer.Buffer, error) {
	record, err := newCollector(r, request, false).collectRecord(ctx)
	if errors.Is(err, errcode.Corrupt) {
		// Sources skip their checksums at first, so that they can use sendfile.
		return newCollector(r, request, true).collectRecord(ctx)
	}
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
	sendStat := func(ctx context.Context, peer transport.Peer) (*protocol.NeedleLocation, error) {
		return protocol.Stat.Call(ctx, r.config.Transport, peer, &protocol.PhotoRequest{ID: id})
	}
	var firstErr error
	for location, err := range peerhealth.FanOut(ctx, r.config.Prober, r.config.Prober.SortSuspectsLast(peers), sendStat) {
		switch {
		case errors.Is(err, errcode.NotFound), errors.Is(err, errcode.Unauthorized):
			return protocol.NeedleLocation{}, err
		case err != nil:
			firstErr = cmp.Or(firstErr, err)
		case location.Generation != 0 || !needsIndex:
			return *location, nil
		}
	}
	return protocol.NeedleLocation{}, errcode.Unavailable.Errorf("no member can look up needle %s: %v", id.Redacted(), cmp.Or(firstErr, errNoSource))
}
