package photoservice

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

const (
	// existenceCheckTimeout lets a client move on from a server whose disk hangs, which still answers probes.
	existenceCheckTimeout = 3 * time.Second
	// maxExistenceCheckCount bounds the goroutines that such a disk blocks.
	maxExistenceCheckCount = 4096
)

// deletePhoto coordinates a delete. A local tombstone alone never answers it: the delete that wrote the
// tombstone may not have reached a quorum.
func (s *Service) deletePhoto(ctx context.Context, id photoid.ID) (*protocol.Empty, error) {
	recordSize, err := s.checkExistenceWithTimeout(ctx, id)
	if err == nil {
		err = s.members.Delete(ctx, id, recordSize)
	}
	if err != nil {
		return nil, err
	}
	s.traffic.deleteCount.Add(1)
	return &protocol.Empty{}, nil
}

// checkExistenceWithTimeout uses a goroutine, because a disk read cannot be canceled.
func (s *Service) checkExistenceWithTimeout(ctx context.Context, id photoid.ID) (uint32, error) {
	if s.existenceCheckCount.Add(1) > maxExistenceCheckCount {
		s.existenceCheckCount.Add(-1)
		return 0, errcode.Overloaded.Errorf("server %s has %d index lookups of deletes in progress", s.node.ID, maxExistenceCheckCount)
	}
	ctx, cancel := context.WithTimeout(ctx, existenceCheckTimeout)
	defer cancel()
	var recordSize uint32
	result := make(chan error, 1)
	go func() {
		defer s.existenceCheckCount.Add(-1)
		var err error
		recordSize, err = s.checkExistence(ctx, id)
		result <- err
	}()
	select {
	case err := <-result:
		return recordSize, err
	case <-ctx.Done():
		return 0, errcode.Unavailable.Errorf("look up photo %s on server %s: %v", id.Redacted(), s.node.ID, ctx.Err())
	}
}

// checkExistence succeeds if id may have been stored, so that invented IDs cannot grow the journals. The
// size is tombstone.UnknownRecordSize unless an index or a log has the whole ID.
func (s *Service) checkExistence(ctx context.Context, id photoid.ID) (recordSize uint32, err error) {
	view, err := s.getMemberView(id.Volume)
	if err != nil || s.members.IsDeleted(id) {
		return tombstone.UnknownRecordSize, err
	}
	location, findErr := s.findNeedle(ctx, id, view)
	if errors.Is(findErr, errcode.Unavailable) && s.mayBeOmitted(id, view.Placement) {
		return tombstone.UnknownRecordSize, s.members.CheckJournalCapacity(id.Volume)
	}
	if !errors.Is(findErr, errcode.NotFound) {
		return location.RecordSize, findErr
	}
	// A deleted needle is also missing from a later index, and its tombstone may not be here until a sync.
	if err := s.members.AcquireLease(ctx, id.Volume, 0); err != nil || s.members.IsDeleted(id) {
		return tombstone.UnknownRecordSize, err
	}
	return 0, findErr
}

// mayBeOmitted reports whether id is absent from an incomplete index, and no replica is left to look it up.
// Such a photo must be deletable: damaged files are kept for it, and it may be recovered.
func (s *Service) mayBeOmitted(id photoid.ID, placement *clustermap.Placement) bool {
	_, err := s.shards.Find(id, placement.Generation)
	return len(placement.Replicas) == 0 && errors.Is(err, shard.ErrIncompleteIndex)
}
