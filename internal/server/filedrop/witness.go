package filedrop

import (
	"context"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/dropcheck"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

func (s *Service) handleGetDropEvidence(_ context.Context, _ *transport.Call, volumes *[]clustermap.VolumeID) (*[]protocol.DropEvidence, error) {
	return new(s.buildEvidence(*volumes)), nil
}

func (s *Service) buildEvidence(volumes []clustermap.VolumeID) (evidence []protocol.DropEvidence) {
	for _, volume := range volumes {
		s.Shards.CheckVerifiedCopies(volume)
		// The order of these three reads matches that of eraseFiles.
		placement := s.Members.GetPlacement(volume)
		if erasure, found := s.erasures.Load(volume); found && !dropcheck.IsSamePlacement(erasure.(*clustermap.Placement), placement) {
			continue
		}
		report := s.buildReportWithoutLogs(volume)
		evidence = append(evidence, protocol.DropEvidence{Placement: placement, Report: report, TombstoneDigest: s.Members.GetJournalSummary(volume).Digest})
	}
	return evidence
}

func (s *Service) handleFindMissingNeedles(_ context.Context, _ *transport.Call, request *protocol.FindMissingNeedlesRequest) (*protocol.FindMissingNeedlesResponse, error) {
	stored, err := s.listStoredNeedles(request)
	if err != nil {
		return nil, err
	}
	isDeleted, _, err := s.Members.SnapshotTombstones(request.Volume)
	if err != nil {
		return nil, err
	}
	return dropcheck.ClassifyNeedles(request.Needles, stored, isDeleted), nil
}

// listStoredNeedles returns the sorted needles of the index or the logs in the key range of request.Needles.
func (s *Service) listStoredNeedles(request *protocol.FindMissingNeedlesRequest) ([]photoid.ID, error) {
	if len(request.Needles) == 0 {
		return nil, nil
	}
	first, last := slices.MinFunc(request.Needles, photoid.Compare).Key, slices.MaxFunc(request.Needles, photoid.Compare).Key
	if request.Generation != 0 {
		return s.Shards.ListGenerationNeedlesBetween(request.Volume, request.Generation, first, last)
	}
	if err := s.Replicas.CheckLoaded(); err != nil {
		return nil, err
	}
	ids := slices.DeleteFunc(s.Replicas.ListNeedleIDs(request.Volume), func(id photoid.ID) bool { return id.Key < first || id.Key > last })
	slices.SortFunc(ids, photoid.Compare)
	return ids, nil
}

func (s *Service) handleMergeTombstones(_ context.Context, _ *transport.Call, request *protocol.MergeTombstonesRequest) (*protocol.Empty, error) {
	tombstones, err := tombstone.DecodeList(request.Tombstones)
	if err != nil {
		return nil, err
	}
	return nil, s.Members.MergeTombstones(request.Volume, tombstones)
}
