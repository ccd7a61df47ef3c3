package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// scanInterval bounds the delay for a new volume that no report and no request has named.
	scanInterval = 10 * time.Second

	minRetryDelay  = 10 * time.Millisecond
	maxRetryDelay  = 500 * time.Millisecond
	listingTimeout = 30 * time.Second

	// maxConcurrentMerges is the number of logs that a server copies needles from at once.
	maxConcurrentMerges = 4
	// maxConcurrentFetches is the number of needles in flight in one merge. They share their syncs.
	maxConcurrentFetches = 4
)

// Run creates missing logs and recovers each log once, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var recoveries sync.WaitGroup
	defer recoveries.Wait()
	for isRunning := true; isRunning; isRunning = s.scanSignal.Wait(ctx, scanInterval) {
		s.closeLostReplicas()
		for _, id := range s.members.ListVolumes() {
			if s.getListedPlacement(id) != nil {
				_, _ = s.getOrCreateReplica(id) // It fails only if the log is no longer needed.
			}
		}
		for _, r := range s.listReplicas() {
			if r.isRecoveryStarted.CompareAndSwap(false, true) {
				recoveries.Go(func() { s.recoverReplica(ctx, r) })
			}
		}
	}
}

// recovery is the state of one replica's catch-up.
type recovery struct {
	*Store
	replica *replica
	// copiedBootIDs holds the last log of each peer that was copied while another peer was down.
	copiedBootIDs map[clustermap.ServerID]clustermap.BootID
}

// peerLog names the log of a peer under one boot ID.
type peerLog struct {
	peer   transport.Peer
	bootID clustermap.BootID
}

func (s *Store) newRecovery(r *replica) *recovery {
	return &recovery{Store: s, replica: r, copiedBootIDs: map[clustermap.ServerID]clustermap.BootID{}}
}

func (s *Store) recoverReplica(ctx context.Context, r *replica) {
	state := s.newRecovery(r)
	warnings := rate.Sometimes{Interval: time.Minute}
	for delay := minRetryDelay; s.isOpen(r); delay = min(2*delay, maxRetryDelay) {
		err := state.mergePeers(ctx)
		if err == nil {
			s.removeUnreadableFiles(r.volume)
			close(r.caughtUp)
			s.node.MarkChanged(r.volume)
			return
		}
		if !wait.Sleep(ctx, delay) {
			return
		}
		if delay == maxRetryDelay {
			warnings.Do(func() { s.node.Logger.Warn("replica has not caught up", "volume", r.volume, "error", err) })
		}
	}
}

// mergePeers returns nil if the log holds every acknowledged upload and the journal every freeze mark.
//
// Both boot IDs are learned before either listing. Otherwise an upload in flight could reach one peer
// after its listing, and be lost by the other, in a restart, before its listing.
func (c *recovery) mergePeers(ctx context.Context) error {
	id := c.replica.volume
	placement := c.getListedPlacement(id)
	if placement == nil || !c.members.IsCaughtUp(id) {
		return errcode.Unavailable.Errorf("journal has not caught up, or no longer lists the replica")
	}
	request := &protocol.ListNeedlesRequest{Route: c.node.Map.BuildRoute(placement)}
	sources, err := c.probePeers(ctx, request)
	if err != nil {
		return errors.Join(err, c.copySurvivors(ctx, sources, request))
	}
	hasCaughtUpSource, err := c.mergeLogs(ctx, sources, request)
	if err != nil {
		return err
	}
	if !hasCaughtUpSource && c.hasUnreadableFiles(id) {
		return errcode.Unavailable.Errorf("an unreadable log may hold needles that the peers lack")
	}
	// Peers that have dropped their logs and journals would have answered as new, empty replicas.
	// A sync that starts after the listings reveals the epoch that made the logs obsolete.
	if err := c.members.AcquireLease(ctx, id, 0); err != nil {
		return err
	}
	if c.getListedPlacement(id) == nil {
		return c.newNoLogError(id)
	}
	return nil
}

// probePeers returns the logs of the peers that answer, and the errors of the others.
func (c *recovery) probePeers(ctx context.Context, request *protocol.ListNeedlesRequest) (sources []peerLog, failures error) {
	for _, peer := range c.listPeers(request.Route.Placement) {
		callCtx, cancel := context.WithTimeout(ctx, baseTransferTimeout)
		response, err := protocol.ProbeLog.Call(callCtx, c.node.Client, peer, request)
		cancel()
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("replica %s: %w", peer.ID, err))
			continue
		}
		sources = append(sources, peerLog{peer, response.BootID})
	}
	return sources, failures
}

// copySurvivors restores redundancy while a peer is down. It copies each log once.
func (c *recovery) copySurvivors(ctx context.Context, sources []peerLog, request *protocol.ListNeedlesRequest) error {
	for _, source := range sources {
		if c.copiedBootIDs[source.peer.ID] != source.bootID {
			if _, err := c.mergeLogs(ctx, []peerLog{source}, request); err != nil {
				return err
			}
			c.copiedBootIDs[source.peer.ID] = source.bootID
		}
	}
	return nil
}

// mergeLogs succeeds if the log then holds every needle of sources. A needle that is unreadable in one
// source may come from another.
func (c *recovery) mergeLogs(ctx context.Context, sources []peerLog, request *protocol.ListNeedlesRequest) (hasCaughtUpSource bool, err error) {
	var missing []protocol.NeedleSummary
	var copyErr error
	for _, source := range sources {
		listing, err := c.listPeer(ctx, source, request)
		if err != nil {
			return false, fmt.Errorf("replica %s: %w", source.peer.ID, err)
		}
		hasCaughtUpSource = hasCaughtUpSource || listing.IsCaughtUp
		needles := c.selectMissing(listing.Needles)
		copyErr = errors.Join(copyErr, c.copyNeedles(ctx, source.peer, needles))
		missing = append(missing, needles...)
	}
	if missing = c.selectMissing(missing); len(missing) > 0 {
		return false, cmp.Or(copyErr, errcode.Corrupt.Errorf("no peer has an intact copy of needle %s", missing[0].ID.Redacted()))
	}
	return hasCaughtUpSource, nil
}

func (c *recovery) listPeer(ctx context.Context, source peerLog, request *protocol.ListNeedlesRequest) (*protocol.ListNeedlesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	listing, err := protocol.ListNeedles.Call(ctx, c.node.Client, source.peer, request)
	switch {
	case err != nil:
		return nil, err
	case listing.BootID != source.bootID:
		return nil, errcode.Conflict.Errorf("boot ID changed during the merge")
	}
	return listing, c.applyFreezeMark(listing.Route)
}

func (c *recovery) selectMissing(needles []protocol.NeedleSummary) (missing []protocol.NeedleSummary) {
	for _, summary := range needles {
		if _, found := c.replica.log.Find(summary.ID); !found {
			missing = append(missing, summary)
		}
	}
	return missing
}

// copyNeedles skips the needles that are corrupt on peer, and stops at any other error.
func (c *recovery) copyNeedles(ctx context.Context, peer transport.Peer, needles []protocol.NeedleSummary) error {
	if len(needles) == 0 {
		return nil
	}
	if err := c.replica.log.GetStatus(0).Failure; err != nil {
		return err
	}
	if err := c.mergeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.mergeSlots.Release(1)
	fetches, fetchCtx := errgroup.WithContext(ctx)
	fetches.SetLimit(maxConcurrentFetches)
	for _, summary := range needles {
		if c.node.Admission.Throttle(fetchCtx, admission.Repair, int(summary.RecordSize)) != nil {
			break
		}
		fetches.Go(func() error {
			switch err := c.copyNeedle(fetchCtx, c.replica, peer, summary.ID, int64(summary.RecordSize)); {
			case err == nil:
				c.metrics.mergedNeedles.Inc()
			case !errors.Is(err, errcode.Corrupt):
				return err
			}
			return nil
		})
	}
	return cmp.Or(fetches.Wait(), ctx.Err())
}
