package photoservice

import (
	"context"
	"errors"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// findLocalNeedle looks id up in the server's index, and then in its log. It ignores tombstones.
func (s *Service) findLocalNeedle(id photoid.ID) (protocol.NeedleLocation, error) {
	var generation clustermap.Generation
	if placement := s.node.Map.GetPlacement(id.Volume); placement != nil {
		generation = placement.Generation
	}
	location, indexErr := s.shards.Find(id, generation)
	if indexErr == nil {
		return location, nil
	}
	section, logErr := s.replicas.Find(id)
	if errors.Is(logErr, errcode.Moved) || logErr != nil && errors.Is(indexErr, errcode.NotFound) {
		return location, indexErr
	}
	return protocol.NeedleLocation{RecordSize: uint32(section.Length)}, logErr
}

// isConclusive reports whether a lookup that has returned err needs no other index or log.
func isConclusive(err error) bool { return err == nil || errors.Is(err, errcode.NotFound) }

// findNeedle asks the other members if the server has no usable index or log.
func (s *Service) findNeedle(ctx context.Context, id photoid.ID, view resolver.View) (protocol.NeedleLocation, error) {
	if location, err := s.findLocalNeedle(id); isConclusive(err) {
		return location, err
	}
	return s.findRemoteNeedle(ctx, id, view)
}

func (s *Service) findRemoteNeedle(ctx context.Context, id photoid.ID, view resolver.View) (protocol.NeedleLocation, error) {
	return s.reconstructor.FindNeedle(ctx, id, view, len(view.Placement.Replicas) == 0)
}

// statPhoto ignores tombstones. One may be from a failed delete, whose retry must not end as errcode.NotFound.
func (s *Service) statPhoto(_ context.Context, id photoid.ID) (*protocol.NeedleLocation, error) {
	location, err := s.findLocalNeedle(id)
	return &location, err
}

// verifyPhoto checks the server's copies of a photo. The stores request repair of the damage that they find.
func (s *Service) verifyPhoto(ctx context.Context, id photoid.ID) (*protocol.Empty, error) {
	location, err := s.findLocalNeedle(id)
	if err != nil {
		return nil, err
	}
	reservation := s.node.Admission.NewReservation(admission.ReplyPool)
	defer reservation.Release()
	if err := reservation.GrowTo(ctx, int64(location.RecordSize)); err != nil {
		return nil, err
	}
	slot, err := s.node.Admission.Admit(ctx, admission.Lookup)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	s.replicas.VerifyNeedle(id)
	if s.shards.HasShard(id.Volume, location.Generation, id.Key.ShardIndex()) {
		err = s.shards.VerifyRange(id.Volume, id.Key.ShardIndex(), location)
	}
	return &protocol.Empty{}, err
}
