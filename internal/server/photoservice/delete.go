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
)

// unknownRecordSize is not zero, so that the tombstone starts a compaction if a concurrent encode recovers its needle.
const unknownRecordSize = 1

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
	return len(placement.Replicas) == 0 && errors.Is(err, shard.ErrIncompleteIndex)
}
