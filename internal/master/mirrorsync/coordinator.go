// Package mirrorsync is the leader's part in the mirroring between two sites. It compares the volumes of both, creates
// the missing ones, imports differing tombstones, and tells the planner what the peer has. It has no durable state.
// See journal/mirroring.md.
package mirrorsync

import (
	"cmp"
	"context"
	"errors"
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
	// listingTimeout is the time for which a listing waits for a comparison that has created every volume. Its client waits 3 seconds and then retries.
	listingTimeout = 1500 * time.Millisecond
)

var errIncompleteListing = errors.New("the leader of the peer site is late, or does not know all of its volumes")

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
	peerPage, err := c.mergeChanges(ctx, &c.peerCursor, func(ctx context.Context, cursor *protocol.SiteCursor) (*protocol.ListSiteVolumesResponse, error) {
		return leaderclient.Call(ctx, c.Peer, protocol.ListSiteVolumes, cursor)
	}, (*Coordinator).storePeerPage)
	if err != nil {
		return fmt.Errorf("list the volumes of the peer site: %w", err)
	}
	if _, err := c.mergeChanges(ctx, &c.localCursor, c.Scheduler.ListSiteVolumes, (*Coordinator).storeLocalPage); err != nil {
		return err
	}
	missing, peerCopies := c.planVolumes(ctx, startTime, peerPage)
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

// mergeChanges stores the summaries that one site has after cursor, and returns the last page.
func (c *Coordinator) mergeChanges(ctx context.Context, cursor *protocol.SiteCursor,
	listChanges func(context.Context, *protocol.SiteCursor) (*protocol.ListSiteVolumesResponse, error), storePage func(*Coordinator, *protocol.ListSiteVolumesResponse),
) (*protocol.ListSiteVolumesResponse, error) {
	for {
		callCtx, cancel := context.WithTimeout(ctx, pollTimeout)
		page, err := listChanges(callCtx, cursor)
		if cancel(); err != nil {
			return nil, err
		}
		c.mutex.Lock()
		storePage(c, page)
		c.mutex.Unlock()
		if *cursor = page.Next; !page.HasMore {
			return page, nil
		}
	}
}

func (c *Coordinator) storeLocalPage(page *protocol.ListSiteVolumesResponse) {
	for _, summary := range page.Volumes {
		c.unsettleVolume(summary.Volume).local = summary
	}
}

func (c *Coordinator) storePeerPage(page *protocol.ListSiteVolumesResponse) {
	for _, summary := range page.Volumes {
		entry := c.unsettleVolume(summary.Volume)
		entry.peer, entry.isSkipped = summary, false
	}
	for _, id := range page.SkippedVolumes {
		if entry := c.volumes[id]; entry == nil || entry.local.Volume == 0 && entry.peer.Volume == 0 {
			c.unsettleVolume(id).isSkipped = true
		}
	}
}

// unsettleVolume returns the entry of id. A volume that the last comparison has not seen has no earlier upload.
func (c *Coordinator) unsettleVolume(id clustermap.VolumeID) *volume {
	entry := cmp.Or(c.volumes[id], &volume{coveredTime: c.pollTime, isCovered: c.inbound.IsKnown})
	c.volumes[id], c.unsettled[id] = entry, entry
	return entry
}

// planVolumes starts the jobs that are due, and updates the status.
func (c *Coordinator) planVolumes(ctx context.Context, pollTime time.Time, peerPage *protocol.ListSiteVolumesResponse) (missing []protocol.SiteVolume, peerCopies map[clustermap.VolumeID]lifecycle.PeerCopy) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	peerCopies = map[clustermap.VolumeID]lifecycle.PeerCopy{}
	previousPollTime := c.pollTime
	c.pollTime, c.coveredTime, c.inbound, c.outbound = pollTime, pollTime, protocol.MirrorLag{IsKnown: !peerPage.MayLackVolumes}, peerPage.Lag
	if peerPage.MayLackVolumes {
		c.inbound.Failure = errIncompleteListing.Error()
	}
	for id, entry := range c.unsettled {
		if entry.isSettled {
			// The new summary may show photos of any age, such as those that a repair at the peer has recovered.
			entry.coveredTime, entry.isCovered = previousPollTime, false
		}
		next := entry.planSteps(c.attachment, pollTime)
		if peerCopies[id] = next.peerCopy; next.isMissing {
			missing = append(missing, entry.peer)
		}
		if (next.job != "" || next.reopens) && c.jobCount < maxJobCount {
			c.startJob(ctx, entry, next.job)
		}
		c.addToStatus(id, entry, &next)
		if entry.isSettled = next.isFinal; next.isFinal {
			delete(c.unsettled, id)
		}
	}
	return missing, peerCopies
}

// startJob reopens the volume if kind is empty.
func (c *Coordinator) startJob(ctx context.Context, entry *volume, kind protocol.JobKind) {
	local, peer := entry.local, entry.peer
	c.jobCount, entry.hasJob = c.jobCount+1, true
	c.tasks.Go(func() {
		var status *protocol.JobStatus
		var err error
		if kind == "" {
			err = c.Scheduler.ReopenFromPeer(local.Volume)
		} else {
			status, err = c.Scheduler.RunPeerJob(ctx, local.Volume, kind)
		}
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
			err = cmp.Or(c.checkMirrorsExist(), c.checkRetirements())
		}
		return err != nil, err
	})
}

func (c *Coordinator) checkComparisonSince(startTime time.Time) error {
	if !c.inbound.IsKnown || c.pollTime.Before(startTime) {
		return errcode.Unavailable.Errorf("the peer site has not listed its volumes: %v", cmp.Or(c.failure, errIncompleteListing))
	}
	return nil
}

func (c *Coordinator) checkMirrorsExist() error {
	for id, entry := range c.unsettled {
		if entry.isMissing() || entry.isSkipped && entry.local.Volume == 0 {
			return errcode.Unavailable.Errorf("volume %s of the peer site has no mirror yet: %v", id, cmp.Or(c.failure, context.DeadlineExceeded))
		}
	}
	return nil
}

// checkRetirements fails while a listing would take a volume for empty whose photos the peer returns.
func (c *Coordinator) checkRetirements() error {
	for id, entry := range c.unsettled {
		if entry.isRetiredOnlyHere() {
			return errcode.Unavailable.Errorf("volume %s is retired here, and the peer site still has it: see bellstore site status", id)
		}
	}
	return nil
}
