package photoservice

import (
	"context"
	"errors"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/needleindex"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
)

// unknownRecordSize is not zero, so that the tombstone starts a compaction if a concurrent encode recovers its needle.
const unknownRecordSize = 1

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

// checkExistence succeeds if id may have been stored, so that invented IDs cannot grow the journals. The
// size is zero if id already has a local tombstone.
func (s *Service) checkExistence(ctx context.Context, id photoid.ID) (recordSize uint32, err error) {
	view, err := s.getMemberView(id.Volume)
	if err != nil || s.members.IsDeleted(id) {
		return 0, err
	}
	location, findErr := s.findNeedle(ctx, id, view)
	if errors.Is(findErr, errcode.Unavailable) && s.mayBeOmitted(id, view.Placement) {
		return unknownRecordSize, s.members.CheckJournalCapacity(id.Volume)
	}
	if !errors.Is(findErr, errcode.NotFound) {
		return location.RecordSize, findErr
	}
	// A deleted needle is also missing from a later index, and its tombstone may not be here until a sync.
	if err := s.members.AcquireLease(ctx, id.Volume, 0); err != nil || s.members.IsDeleted(id) {
		return 0, err
	}
	return 0, findErr
}

// mayBeOmitted reports whether id is absent from an incomplete index, and no replica is left to look it up.
// Such a photo must be deletable: damaged files are kept for it, and it may be recovered.
func (s *Service) mayBeOmitted(id photoid.ID, placement *clustermap.Placement) bool {
	_, err := s.shards.Find(id, placement.Generation)
	return len(placement.Replicas) == 0 && errors.Is(err, needleindex.ErrIncomplete)
}
