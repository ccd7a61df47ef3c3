package photoservice

import (
	"context"
	"errors"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
)

// deletePhoto coordinates a delete. A local tombstone alone never answers it: the delete that wrote the
// tombstone may not have reached a quorum.
func (s *Service) deletePhoto(ctx context.Context, id photoid.ID) (*protocol.Empty, error) {
	recordSize, err := s.checkExistence(ctx, id)
	if err == nil {
		err = s.members.Delete(ctx, id, recordSize)
	}
	if err != nil {
		return nil, err
	}
	s.traffic.deleteCount.Add(1)
	return &protocol.Empty{}, nil
}

// checkExistence succeeds if id was stored, so that invented IDs cannot grow the journals. The size is
// zero if id already has a local tombstone.
func (s *Service) checkExistence(ctx context.Context, id photoid.ID) (recordSize uint32, err error) {
	view, err := s.getMemberView(id.Volume)
	if err != nil || s.members.IsDeleted(id) {
		return 0, err
	}
	location, findErr := s.findNeedle(ctx, id, view)
	if !errors.Is(findErr, errcode.NotFound) {
		return location.RecordSize, findErr
	}
	// A deleted needle is also missing from a later index, and its tombstone may not be here until a sync.
	if err := s.members.AcquireLease(ctx, id.Volume, 0); err != nil || s.members.IsDeleted(id) {
		return 0, err
	}
	return 0, findErr
}
