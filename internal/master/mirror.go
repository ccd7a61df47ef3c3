package master

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/mirrorsync"
	"github.com/bellhaven-photos/bellstore/internal/master/scheduler"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// runMirroring returns at once unless the master has a peer site.
func (m *master) runMirroring(ctx context.Context, current *scheduler.Scheduler) {
	if m.peerSite == nil {
		return
	}
	coordinator := mirrorsync.New(mirrorsync.Config{Peer: m.peerSite.Leader, Client: m.client, State: m.state, Scheduler: current, Logger: m.config.Logger})
	m.mirroring.Store(coordinator)
	defer m.mirroring.Store(nil)
	coordinator.Run(ctx)
}

// getMirrorStatus returns nil unless the master is the leader and has a peer site.
func (m *master) getMirrorStatus() *protocol.MirrorStatus {
	if coordinator := m.mirroring.Load(); coordinator != nil {
		return coordinator.GetStatus()
	}
	return nil
}

// verifyMirrorSet fails if an attached peer site may have a volume that this one lacks.
func (m *master) verifyMirrorSet(ctx context.Context) error {
	if !m.state.GetAttachment().IsAttached() {
		return nil
	}
	if coordinator := m.mirroring.Load(); coordinator != nil {
		return coordinator.VerifyVolumeSet(ctx)
	}
	return errcode.Unavailable.Errorf("the cluster has an attached peer site, and master %s has no --peer-site-endpoints or has just become the leader", m.address)
}

func (m *master) listSiteVolumes(current *scheduler.Scheduler, ctx context.Context, cursor *protocol.SiteCursor) (*protocol.ListSiteVolumesResponse, error) {
	// A deposed leader lacks the newest volumes, and the caller would take its answer for a complete comparison.
	if err := m.consensus.PollFollowers(ctx); err != nil {
		return nil, errcode.NotLeader.Errorf("confirm the leadership: %v", err)
	}
	response, err := current.ListSiteVolumes(ctx, cursor)
	if status := m.getMirrorStatus(); status != nil && err == nil {
		response.Lag = status.Inbound
	}
	return response, err
}

func (m *master) startPeerRestore(ctx context.Context, request *protocol.Operation) (*protocol.OperationStatus, error) {
	if m.peerSite == nil || !m.state.GetAttachment().IsAttached() {
		return nil, errcode.InvalidArgument.Errorf("the cluster has no attached peer site: run 'bellstore site attach' first")
	}
	if coordinator := m.mirroring.Load(); coordinator != nil {
		return coordinator.StartRestore(ctx, request)
	}
	return nil, errcode.NotLeader.Errorf("the leadership of this master is changing")
}
