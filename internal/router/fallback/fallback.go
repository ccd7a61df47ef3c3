// Package fallback adds the peer site to a router.Router: it reads there what the local site cannot return, and waits for
// the mirror of an upload. Both sites only answer "not found" with a proof, so the first answer of either is final.
package fallback

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
	"github.com/bellhaven-photos/bellstore/internal/rules/attachment"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// hedgeDelay is the time without progress that starts a read at the peer site. It leaves that most of the 2 s of a read.
	// The local recovery from a failed server is faster.
	hedgeDelay            = 500 * time.Millisecond
	progressCheckInterval = hedgeDelay / 5
	// maxHedgeCount bounds the reads that run at both sites. Another one asks the peer only after its local failure.
	maxHedgeCount = 1024
)

// Reader is a router.Router with an optional peer site. It is safe for concurrent use.
type Reader struct {
	*router.Router
	// Peer is nil without a peer site.
	Peer *Peer
}

// Peer is the reader of the peer site.
type Peer struct {
	reader    *router.Router
	config    router.Config
	hedges    *semaphore.Weighted
	readCount atomic.Uint64
	// IsRouteCurrent is set on a server, whose map follows a detach. It then reads no volume of a detached peer.
	IsRouteCurrent bool
}

// NewPeer does not use the network.
func NewPeer(config router.Config) *Peer {
	return &Peer{reader: router.New(config), config: config, hedges: semaphore.NewWeighted(maxHedgeCount)}
}

// CountReads returns the number of reads that were sent to the peer site.
func (p *Peer) CountReads() uint64 { return p.readCount.Load() }

// New returns the reader of a server or a gateway. site may be nil.
func New(local *router.Router, site *peersite.Site, controller *admission.Controller, isRouteCurrent bool) Reader {
	if site == nil {
		return Reader{Router: local}
	}
	peer := NewPeer(router.Config{Transport: site.Transport, Bootstrap: site.ListBootstrapAddresses, Admission: controller})
	peer.IsRouteCurrent = isRouteCurrent
	return Reader{local, peer}
}

// Read is router.Router.Read for both sites.
func (r Reader) Read(ctx context.Context, id photoid.ID) (*router.Photo, error) {
	if r.Peer == nil {
		return r.Router.Read(ctx, id)
	}
	return readEitherSite(ctx, r, id, (*router.Router).ReadMonitored, (*router.Photo).Release)
}

// ReadHeader is router.Router.ReadHeader for both sites.
func (r Reader) ReadHeader(ctx context.Context, id photoid.ID) (needle.Header, error) {
	if r.Peer == nil {
		return r.Router.ReadHeader(ctx, id)
	}
	return readEitherSite(ctx, r, id, func(site *router.Router, ctx context.Context, id photoid.ID, _ *router.ReadMonitor) (needle.Header, error) {
		return site.ReadHeader(ctx, id)
	}, func(needle.Header) {})
}

func isAnswer(err error) bool {
	return err == nil || errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.TooLarge)
}

// queryMergedCopy returns the result of query unless the peer's copy of volume is from a backup, and may lack the deletes of this site.
func queryMergedCopy[Result any](ctx context.Context, peer *Peer, volume clustermap.VolumeID, query func() (Result, error), discard func(Result)) (Result, error) {
	isUnmerged := func() bool {
		placement := peer.reader.Routes().GetPlacement(volume)
		return placement != nil && attachment.IsUnmergedRestore(placement)
	}
	if isUnmerged() {
		// After a failure, the cached placement decides.
		_, _ = peer.reader.Locate(ctx, photoid.ID{Volume: volume})
	}
	if !isUnmerged() {
		result, err := query()
		if !isUnmerged() {
			return result, err
		}
		discard(result)
	}
	return *new(Result), errcode.Unavailable.Errorf("volume %s of the peer site is from a backup, and lacks the deletes of this site until the sites are attached", volume)
}

// readEitherSite runs the local read on the caller's goroutine. It returns only after both reads, which share the
// memory reservation of ctx. If both fail, the error is the local one.
func readEitherSite[Result any](ctx context.Context, r Reader, id photoid.ID,
	read func(*router.Router, context.Context, photoid.ID, *router.ReadMonitor) (Result, error), discard func(Result),
) (Result, error) {
	delay := hedgeDelay
	switch placement := r.Routes().GetPlacement(id.Volume); {
	case placement == nil:
	case r.Peer.IsRouteCurrent && !placement.Attachment.IsAttached():
		return read(r.Router, ctx, id, nil)
	case placement.IsAwaitingImport() || placement.NeedsTombstones || attachment.MayLackDeletes(placement, placement.Attachment):
		delay = 0
	}
	raceCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	localCtx, endLocalRead := context.WithCancel(raceCtx)
	var peerResult Result
	var peerErr error
	var monitor router.ReadMonitor
	readPeer := func() {
		r.Peer.readCount.Add(1)
		peerResult, peerErr = queryMergedCopy(raceCtx, r.Peer, id.Volume, func() (Result, error) { return read(r.Peer.reader, raceCtx, id, nil) }, discard)
		if isAnswer(peerErr) {
			cancel()
		}
	}
	// wasHedged receives one value if the timer has fired.
	wasHedged := make(chan bool, 1)
	timer := time.AfterFunc(delay, func() {
		for monitor.HasProgressWithin(hedgeDelay) && wait.Sleep(localCtx, progressCheckInterval) {
		}
		if localCtx.Err() != nil || monitor.WasRefused() || !r.Peer.hedges.TryAcquire(1) {
			wasHedged <- false
			return
		}
		defer r.Peer.hedges.Release(1)
		readPeer()
		wasHedged <- true
	})
	result, err := read(r.Router, localCtx, id, &monitor)
	endLocalRead()
	// An overload must add no work, and the other classes concern the request.
	needsPeer := err != nil && errcode.Classify(err) == errcode.Unavailable
	if isAnswer(err) {
		cancel()
	}
	switch {
	case !timer.Stop() && <-wasHedged:
	case needsPeer && ctx.Err() == nil:
		readPeer()
	default:
		return result, err
	}
	if !isAnswer(err) && isAnswer(peerErr) {
		return peerResult, peerErr
	}
	discard(peerResult)
	return result, err
}
