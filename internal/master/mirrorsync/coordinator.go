// Package mirrorsync is the leader's part in the mirroring between two sites. It compares the volumes of both, creates
// the missing ones, imports differing tombstones, and tells the planner what the peer has. It has no durable state.
// See journal/mirroring.md.
package mirrorsync

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/master/scheduler"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// pollInterval bounds the time for which a new volume of the peer has no mirror, and so acknowledges no delete.
	pollInterval = 200 * time.Millisecond
	pollTimeout  = 5 * time.Second
	maxJobCount  = 16
	// restoreTimeout is the time for which a restore waits for a comparison that has created every volume.
	restoreTimeout = 5 * time.Second
	// listingTimeout is that time for a listing, whose client waits 3 seconds and then retries.
	listingTimeout = 1500 * time.Millisecond
)

// Config configures a Coordinator.
type Config struct {
	// Peer reaches the leader of the peer site, and Client the local servers.
	Peer      *leaderclient.Client
	Client    *transport.Client
	State     *masterstate.State
	Scheduler *scheduler.Scheduler
	Logger    *slog.Logger
}

// Coordinator serves one term of a leader. It is safe for concurrent use.
type Coordinator struct {
	Config
	tasks sync.WaitGroup
	// Only Run uses the cursors.
	localCursor, peerCursor protocol.SiteCursor

	// mutex guards the fields below, and is not held during I/O.
	mutex sync.Mutex
	// attachment is that of the last comparison, and pollTime the start of its listing of the peer.
	attachment clustermap.Attachment
	pollTime   time.Time
	volumes    map[clustermap.VolumeID]*volume
	// unsettled holds the volumes that have changed, or whose last plan was not final.
	unsettled map[clustermap.VolumeID]*volume
	jobCount  int
	// inbound has all fields but the lag, which is the age of coveredTime. outbound is from pollTime.
	inbound, outbound protocol.MirrorLag
	coveredTime       time.Time
	// failure is that of the last round.
	failure error
}

// New returns a coordinator. Call Run next.
func New(config Config) *Coordinator {
	return &Coordinator{Config: config, coveredTime: time.Now(), volumes: map[clustermap.VolumeID]*volume{}, unsettled: map[clustermap.VolumeID]*volume{}}
}

// Run returns when ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	defer c.tasks.Wait()
	c.tasks.Go(func() { c.collectProgress(ctx) })
	warnings := rate.Sometimes{Interval: time.Minute}
	for wait.Sleep(ctx, pollInterval) {
		attachment := c.State.GetAttachment()
		if !attachment.IsAttached() {
			continue
		}
		err := c.runRound(ctx, attachment)
		c.mutex.Lock()
		c.failure = err
		c.mutex.Unlock()
		if err != nil && ctx.Err() == nil {
			warnings.Do(func() { c.Logger.Warn("cannot mirror the volumes of the peer site", "error", err) })
		}
	}
}

func (c *Coordinator) runRound(ctx context.Context, attachment clustermap.Attachment) error {
	if attachment != c.attachment {
		c.forgetPeer(attachment)
	}
	startTime := time.Now()
	outbound, err := c.mergeChanges(ctx, &c.peerCursor, func(ctx context.Context, cursor *protocol.SiteCursor) (*protocol.ListSiteVolumesResponse, error) {
		return leaderclient.Call(ctx, c.Peer, protocol.ListSiteVolumes, cursor)
	}, func(entry *volume) *protocol.SiteVolume { return &entry.peer })
	if err != nil {
		return fmt.Errorf("list the volumes of the peer site: %w", err)
	}
	if _, err := c.mergeChanges(ctx, &c.localCursor, c.Scheduler.ListSiteVolumes, func(entry *volume) *protocol.SiteVolume { return &entry.local }); err != nil {
		return err
	}
	missing, peerCopies := c.planVolumes(ctx, startTime, outbound)
	if c.Scheduler.SetPeerCopies(peerCopies); len(missing) == 0 {
		return nil
	}
	return c.Scheduler.CreateMirrors(attachment, missing)
}

// forgetPeer precedes the first round of an attachment, whose peer may be another cluster.
func (c *Coordinator) forgetPeer(attachment clustermap.Attachment) {
	c.mutex.Lock()
	peerCopies := map[clustermap.VolumeID]lifecycle.PeerCopy{}
	for id := range c.volumes {
		peerCopies[id] = lifecycle.PeerCopy{}
	}
	c.attachment, c.inbound, c.outbound, c.coveredTime = attachment, protocol.MirrorLag{}, protocol.MirrorLag{}, time.Now()
	c.localCursor, c.peerCursor, c.pollTime = protocol.SiteCursor{}, protocol.SiteCursor{}, time.Now()
	clear(c.volumes)
	clear(c.unsettled)
	c.mutex.Unlock()
	c.Scheduler.SetPeerCopies(peerCopies)
}

// mergeChanges stores the summaries that one site has after cursor, and returns its lag.
func (c *Coordinator) mergeChanges(ctx context.Context, cursor *protocol.SiteCursor,
	listChanges func(context.Context, *protocol.SiteCursor) (*protocol.ListSiteVolumesResponse, error), selectSummary func(*volume) *protocol.SiteVolume,
) (protocol.MirrorLag, error) {
	for {
		callCtx, cancel := context.WithTimeout(ctx, pollTimeout)
		page, err := listChanges(callCtx, cursor)
		if cancel(); err != nil {
			return protocol.MirrorLag{}, err
		}
		c.mutex.Lock()
		for _, summary := range page.Volumes {
			entry := cmp.Or(c.volumes[summary.Volume], &volume{coveredTime: c.pollTime})
			*selectSummary(entry), c.volumes[summary.Volume], c.unsettled[summary.Volume] = summary, entry, entry
		}
		c.mutex.Unlock()
		if *cursor = page.Next; !page.HasMore {
			return page.Lag, nil
		}
	}
}

// planVolumes starts the jobs that are due, and updates the status.
func (c *Coordinator) planVolumes(ctx context.Context, pollTime time.Time, outbound protocol.MirrorLag) (missing []protocol.SiteVolume, peerCopies map[clustermap.VolumeID]lifecycle.PeerCopy) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	peerCopies = map[clustermap.VolumeID]lifecycle.PeerCopy{}
	previousPollTime := c.pollTime
	c.pollTime, c.coveredTime, c.inbound, c.outbound = pollTime, pollTime, protocol.MirrorLag{IsKnown: true}, outbound
	for id, entry := range c.unsettled {
		if entry.isSettled {
			entry.coveredTime = previousPollTime
		}
		next := entry.planSteps(c.attachment, pollTime)
		if peerCopies[id] = next.peerCopy; next.isMissing {
			missing = append(missing, entry.peer)
		}
		if next.job != "" && c.jobCount < maxJobCount {
			c.startJob(ctx, entry, next.job)
		}
		c.addToStatus(entry, &next)
		if entry.isSettled = next.isFinal; next.isFinal {
			delete(c.unsettled, id)
		}
	}
	return missing, peerCopies
}

func (c *Coordinator) startJob(ctx context.Context, entry *volume, kind protocol.JobKind) {
	local, peer := entry.local, entry.peer
	c.jobCount, entry.hasJob = c.jobCount+1, true
	c.tasks.Go(func() {
		status, err := c.Scheduler.RunPeerJob(ctx, local.Volume, kind)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.jobCount--
		entry.finishJob(kind, &local, &peer, status, err, time.Now())
	})
}

// VerifyVolumeSet returns nil once this site has every volume that the peer had at the call.
func (c *Coordinator) VerifyVolumeSet(ctx context.Context) error {
	startTime := time.Now()
	return wait.Retry(ctx, listingTimeout, pollInterval/4, func() (bool, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		err := c.checkComparisonSince(startTime)
		if err == nil {
			err = c.checkMirrorsExist()
		}
		return err != nil, err
	})
}

func (c *Coordinator) checkComparisonSince(startTime time.Time) error {
	if !c.inbound.IsKnown || c.pollTime.Before(startTime) {
		return errcode.Unavailable.Errorf("the peer site has not listed its volumes: %v", cmp.Or(c.failure, context.DeadlineExceeded))
	}
	return nil
}

func (c *Coordinator) checkMirrorsExist() error {
	for id, entry := range c.unsettled {
		if entry.isMissing() {
			return errcode.Unavailable.Errorf("volume %s of the peer site has no mirror yet: %v", id, cmp.Or(c.failure, context.DeadlineExceeded))
		}
	}
	return nil
}

// StartRestore starts an operation with protocol.Operation.IsFromPeer.
func (c *Coordinator) StartRestore(ctx context.Context, request *protocol.Operation) (*protocol.OperationStatus, error) {
	startTime := time.Now()
	var awaitedVolumes []clustermap.VolumeID
	err := wait.Retry(ctx, restoreTimeout, pollInterval, func() (_ bool, err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err := c.checkComparisonSince(startTime); err != nil {
			return true, fmt.Errorf("nothing was restored, because %w", err)
		}
		awaitedVolumes, err = c.selectRestoredVolumes(request)
		return request.All && err != nil, err
	})
	if err != nil {
		return nil, err
	}
	return c.Scheduler.StartPeerRestore(request, awaitedVolumes)
}

func (c *Coordinator) selectRestoredVolumes(request *protocol.Operation) (volumes []clustermap.VolumeID, err error) {
	for _, id := range request.Volumes {
		if entry := c.volumes[id]; entry == nil || entry.peer.Origin != entry.local.Origin || entry.peer.State > clustermap.Sealed || entry.peer.IsUnreadable {
			return nil, errcode.InvalidArgument.Errorf("nothing was restored, because the sites do not both have volume %s, or the peer's copy is unreadable", id)
		}
	}
	if err := c.checkMirrorsExist(); request.All && err != nil {
		return nil, err
	}
	for id, entry := range c.unsettled {
		if entry.local.Volume != 0 && entry.peer.State == clustermap.Sealed {
			volumes = append(volumes, id)
		}
	}
	return volumes, nil
}
