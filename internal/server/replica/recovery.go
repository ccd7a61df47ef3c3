package replica

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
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

func (s *Store) recoverReplica(ctx context.Context, r *replica) {
	recovery := replication.NewRecovery(s.node.ID, &recoveringLog{s, r})
	warnings := rate.Sometimes{Interval: time.Minute}
	for delay := minRetryDelay; s.isOpen(r); delay = min(2*delay, maxRetryDelay) {
		err := recovery.MergePeers(ctx)
		if err == nil {
			s.clearMark(r)
			if status := r.log.GetStatus(0); s.hasUnreadableFile(r.volume) || status.HasUnreadableBlock || status.IsDamaged {
				// Only a seal ends the need for such a file.
				r.isSealRequested.Store(true)
			}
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

// recoveringLog implements replication.Replica.
type recoveringLog struct {
	*Store
	replica *replica
}

func (c *recoveringLog) GetListedPlacement() *clustermap.Placement {
	return c.getListedPlacement(c.replica.volume)
}

func (c *recoveringLog) IsJournalCaughtUp() bool { return c.members.IsCaughtUp(c.replica.volume) }

func (c *recoveringLog) HasUploadMark() bool { return c.members.HasUploadMark(c.replica.volume) }

func (c *recoveringLog) SyncJournal(ctx context.Context) error {
	return c.members.WaitForFullSync(ctx, c.replica.volume)
}

func (c *recoveringLog) ConfirmBoots(ctx context.Context, placement *clustermap.Placement) error {
	return c.node.ConfirmBoots(ctx, placement)
}

func (c *recoveringLog) ApplyFreezeMark(route *clustermap.Route) error {
	return c.applyFreezeMark(route)
}

func (c *recoveringLog) ListOwnLog() *protocol.ListNeedlesResponse { return c.listLog(c.replica) }

func (c *recoveringLog) HasNeedle(id photoid.ID) bool {
	_, found := c.replica.log.Find(id)
	return found
}

func (c *recoveringLog) ProbeLog(ctx context.Context, peer clustermap.ServerID, placement *clustermap.Placement) (*protocol.ListNeedlesResponse, error) {
	return protocol.ProbeLog.CallWithTimeout(ctx, baseTransferTimeout, c.node.Client, c.node.GetPeer(peer), &protocol.ListNeedlesRequest{Route: c.node.Map.BuildRoute(placement)})
}

func (c *recoveringLog) ListNeedles(ctx context.Context, peer clustermap.ServerID, placement *clustermap.Placement) (*protocol.ListNeedlesResponse, error) {
	return protocol.ListNeedles.CallWithTimeout(ctx, listingTimeout, c.node.Client, c.node.GetPeer(peer), &protocol.ListNeedlesRequest{Route: c.node.Map.BuildRoute(placement)})
}

func (c *recoveringLog) CopyNeedles(ctx context.Context, peer clustermap.ServerID, needles []protocol.NeedleSummary) error {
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
		finishStep, err := c.node.Pacer.StartStep(fetchCtx, ioscheduler.UrgentRepair)
		if err != nil {
			break
		}
		fetches.Go(func() error {
			defer finishStep()
			switch err := c.copyNeedle(fetchCtx, c.replica, c.node.GetPeer(peer), summary.ID, int64(summary.RecordSize)); {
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
