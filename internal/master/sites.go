package master

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/attachsync"
	"github.com/bellhaven-photos/bellstore/internal/master/scheduler"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// runAttachment returns at once unless the master has a peer site.
func (m *master) runAttachment(ctx context.Context, current *scheduler.Scheduler) {
	if m.peerSite == nil {
		return
	}
	coordinator := attachsync.New(attachsync.Config{
		Cluster: m.config.Cluster, Peer: m.peerSite, State: m.state, Scheduler: current, Client: m.client,
		GetMirrorStatus: m.getMirrorStatus,
		ListMasters:     m.consensus.ListMasters,
		IsMapComplete:   func(ctx context.Context) bool { return m.isMapComplete(ctx, current) },
		CheckNodes:      func(ctx context.Context) error { return m.checkNodesCanImport(ctx, current) },
	})
	m.attachment.Store(coordinator)
	defer m.attachment.Store(nil)
	coordinator.Run(ctx)
}

func (m *master) registerSiteMethods() {
	handleOnLeader(m, protocol.GetSiteState, callAttachment(m, (*attachsync.Coordinator).GetState))
	handleOnLeader(m, protocol.AttachSite, callAttachment(m, (*attachsync.Coordinator).Attach))
	handleOnLeader(m, protocol.DetachSite, callAttachment(m, (*attachsync.Coordinator).Detach))
	handleOnLeader(m, protocol.GetSiteStatus, callAttachment(m, func(coordinator *attachsync.Coordinator, _ context.Context, _ *protocol.Empty) (*protocol.SiteStatus, error) {
		return coordinator.GetStatus(), nil
	}))
}

// callAttachment returns the argument of handleOnLeader for a method of the coordinator.
func callAttachment[Request, Response any](m *master, method func(*attachsync.Coordinator, context.Context, *Request) (*Response, error),
) func(*scheduler.Scheduler, context.Context, *Request) (*Response, error) {
	return func(current *scheduler.Scheduler, ctx context.Context, request *Request) (*Response, error) {
		if m.peerSite == nil {
			return nil, errcode.InvalidArgument.Errorf("the leading master %s has no --peer-site-endpoints: start every master and server with it", m.address)
		}
		if err := current.WaitUntilSettled(ctx); err != nil {
			return nil, err
		}
		if coordinator := m.attachment.Load(); coordinator != nil {
			return method(coordinator, ctx, request)
		}
		return nil, errcode.NotLeader.Errorf("the leadership of this master is changing")
	}
}

// getSiteStatus returns nil without a peer site.
func (m *master) getSiteStatus() *protocol.SiteStatus {
	if coordinator := m.attachment.Load(); coordinator != nil {
		return coordinator.GetStatus()
	}
	return nil
}

// addSiteStatus counts a withheld volume as unreadable. The planner must not, because its files need no recovery.
func (m *master) addSiteStatus(status *protocol.ClusterStatus) {
	if status.Site = m.getSiteStatus(); status.Site != nil && status.Site.WithheldVolumeCount > 0 {
		status.Health, status.FailureTolerance = protocol.Unreadable, min(status.FailureTolerance, -1)
		status.VolumeCounts.Unreadable = max(status.VolumeCounts.Unreadable, status.Site.WithheldVolumeCount)
	}
}

// checkStop implements protocol.CheckStop, for which a withheld volume is unreadable too.
func (m *master) checkStop(current *scheduler.Scheduler, ctx context.Context, request *protocol.CheckStopRequest) (*protocol.CheckStopResponse, error) {
	response, err := current.CheckStop(ctx, request)
	if coordinator := m.attachment.Load(); coordinator != nil && err == nil {
		if withheld := coordinator.ListWithheldVolumes(); len(withheld) > 0 {
			response.UnreadableVolumes = slices.Compact(slices.Sorted(slices.Values(append(withheld, response.UnreadableVolumes...))))
			response.FailureTolerance = min(response.FailureTolerance, -1)
		}
	}
	return response, err
}

// writeSiteGauges writes nothing if status is nil.
func (w gaugeWriter) writeSiteGauges(status *protocol.SiteStatus) {
	if status == nil {
		return
	}
	inbound := status.Mirror.Inbound
	w.writeGauge("site_is_attached", "1 while both sites have completed their attachment.", convertFlag(status.Phase == protocol.SiteAttached))
	w.writeGauge("site_is_detached_by_peer", "1 while this site serves nothing by itself, because the other has detached.", convertFlag(status.Phase == protocol.SiteDetachedByPeer))
	w.writeGauge("site_peer_is_reachable", "1 if the leader of the peer site has answered the last poll.", convertFlag(status.PeerFailure == ""))
	w.writeGauge("site_unconfirmed_servers", "Live servers that serve no reads, because they have not confirmed the attachment.", int64(status.UnconfirmedServerCount))
	w.writeGauge("site_pending_volumes", "Volumes that have not completed an attach or a detach.", int64(status.PendingVolumeCount))
	w.writeGauge("site_lag_seconds", "Age of the time before which this site has every upload of the other, counted from the leader's start at most; 0 while detached.", int64(inbound.LagSeconds))
	w.writeGauge("site_uncovered_volumes", "Volumes that may lack uploads of the peer site of any age, so that site_lag_seconds is only a lower bound.", int64(inbound.UncoveredVolumeCount))
	w.writeGauge("site_unmirrored_bytes", "Bytes of the photos of the peer site that this one lacks.", inbound.UnmirroredBytes)
	w.writeGauge("site_differing_journals", "Volumes that lack tombstones of the peer site.", int64(inbound.DifferingJournalCount))
	if !status.TokenExpiryTime.IsZero() {
		w.writeGauge("site_token_expiry_seconds", "Time until the leader's token of the peer site expires.", int64(time.Until(status.TokenExpiryTime).Seconds()))
	}
}
