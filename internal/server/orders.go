package server

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

func (s *server) registerOrders() {
	protocol.Fence.Handle(s.Server, s.handleFence)
	protocol.ApplyPlacements.Handle(s.Server, s.handlePlacements)
	protocol.ExportJournal.Handle(s.Server, s.handleExportJournal)
	protocol.VerifyBackupVolume.Handle(s.Server, s.jobs.VerifyBackupVolume)
	protocol.CheckFiles.Handle(s.Server, s.handleCheckFiles)
	// A job only adds files, so it may outlast a fence.
	protocol.RunJob.Handle(s.Server, func(ctx context.Context, _ *transport.Call, job *protocol.Job) (*protocol.JobStatus, error) {
		if err := s.applyOrder(&job.Order, nil); err != nil {
			return nil, err
		}
		return s.jobs.RunJob(ctx, job)
	})
}

// handlePlacements applies the orders concurrently, so that a hung directory delays only its own volumes.
func (s *server) handlePlacements(_ context.Context, _ *transport.Call, orders *[]protocol.Order) (*protocol.Empty, error) {
	return nil, parallel.RunAll(*orders, len(*orders), func(order protocol.Order) error { return s.applyOrder(&order, nil) })
}

func (s *server) handleFence(_ context.Context, _ *transport.Call, request *protocol.FenceRequest) (*protocol.FenceResponse, error) {
	if s.PeerSite != nil && !request.KeepsAttachments {
		return nil, errcode.InvalidArgument.Errorf("a master of an earlier release cannot lead a cluster with a peer site")
	}
	// A recovering leader needs the placements in either case. Without an incarnation, they confirm no fence.
	response := &protocol.FenceResponse{}
	if err := s.Directories.RaiseFence(request.Incarnation); err != nil {
		s.Logger.Warn("cannot store the fence", "error", err)
	} else {
		response.Incarnation = s.getHighestIncarnation()
	}
	for _, volume := range request.Volumes {
		if placement := s.members.GetPlacement(volume); placement != nil {
			response.Placements = append(response.Placements, placement)
		} else if dropped := s.members.GetJournalSummary(volume).Placement; dropped != nil && dropped.IsFenced() {
			response.Placements = append(response.Placements, dropped)
		}
	}
	return response, nil
}

func (s *server) handleExportJournal(_ context.Context, _ *transport.Call, route *clustermap.Route) (*protocol.ExportJournalResponse, error) {
	if err := s.replicas.LoadLogs(); err != nil {
		return nil, err
	}
	if err := s.members.ApplyRoute(route); err != nil {
		return nil, err
	}
	report := s.BuildReport(route.Placement.Volume)
	journal, err := s.members.LoadJournalState(report.Volume)
	if err != nil {
		return nil, err
	}
	return &protocol.ExportJournalResponse{
		Report: report, IsIntact: journal.Placement != nil && journal.Condition == tombstone.Intact,
		Tombstones: tombstone.EncodeList(journal.Log.Entries),
	}, nil
}

// applyOrder persists the order's placement and then runs action, if any, with no fence in between.
func (s *server) applyOrder(order *protocol.Order, action func() error) error {
	if order.Route == nil || order.Route.Placement == nil {
		return errcode.InvalidArgument.Errorf("order has no placement")
	}
	if err := s.replicas.LoadLogs(); err != nil {
		return err
	}
	return s.Directories.RunUnderFence(func(fence uint64) error {
		if err := lifecycle.CheckFence(s.ID, order, fence); err != nil {
			return err
		}
		if order.AcceptsRollback {
			if err := s.members.AcceptRollback(order.Route.Placement.Volume); err != nil {
				return err
			}
		}
		if err := s.members.ApplyRoute(order.Route); err != nil || action == nil {
			return err
		}
		return action()
	})
}
