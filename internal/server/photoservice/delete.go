package photoservice

import (
	"context"
	"errors"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

func (s *Service) handleDeleteBatch(ctx context.Context, _ *transport.Call, request *protocol.DeleteBatchRequest) (*protocol.DeleteBatchResponse, error) {
	ids := request.IDs
	if len(ids) == 0 || len(ids) > protocol.MaxDeleteBatchSize || slices.ContainsFunc(ids, func(id photoid.ID) bool { return id.Volume != ids[0].Volume }) {
		return nil, errcode.InvalidArgument.Errorf("batch has %d IDs, expected 1 to %d of one volume", len(ids), protocol.MaxDeleteBatchSize)
	}
	errs, err := s.deletePhotos(ctx, ids)
	if err != nil {
		return nil, s.node.AttachRoute(ids[0].Volume, err)
	}
	response := &protocol.DeleteBatchResponse{Errors: make([]*errcode.Error, len(ids))}
	for index, err := range errs {
		if err != nil {
			response.Errors[index] = &errcode.Error{Code: errcode.Classify(err), Message: err.Error()}
		}
	}
	// The caller corrects its route by the first error that it retries.
	if index := slices.IndexFunc(errs, func(err error) bool { return err != nil && !errors.Is(err, errcode.NotFound) }); index >= 0 {
		response.Errors[index] = errcode.Convert(s.node.AttachRoute(ids[0].Volume, errs[index]))
	}
	return response, nil
}

// deletePhotos coordinates the deletes of ids, which have one volume. It returns a result for each, or one error
// for all. A local tombstone alone never answers a delete: the one that wrote it may not have reached a quorum.
// errcode.NotFound needs a tombstone too, because a log that returns later may hold the photo.
func (s *Service) deletePhotos(ctx context.Context, ids []photoid.ID) ([]error, error) {
	volume := ids[0].Volume
	view, err := s.getMemberView(volume)
	if err != nil {
		return nil, err
	}
	if err := s.members.CheckQuorumIsReachable(ctx, volume); err != nil {
		return nil, err
	}
	checks := s.runExistenceChecks(ctx, ids, view)
	// A deleted needle is also missing from a later index, and its tombstone may not be here until a sync.
	var barrierErr error
	dropCount := s.members.CountJournalDrops(volume)
	if slices.ContainsFunc(checks, func(check existenceCheck) bool { return errors.Is(check.err, errcode.NotFound) }) {
		barrierErr = s.members.WaitForFullSync(ctx, volume)
	}
	errs := make([]error, len(ids))
	var targets []readbarrier.DeleteTarget
	var deleteCount uint64
	for index, check := range checks {
		target := readbarrier.DeleteTarget{ID: ids[index], RecordSize: check.recordSize}
		if errors.Is(check.err, errcode.NotFound) {
			if check.err = barrierErr; barrierErr == nil {
				target, check.err = s.classifyMissingPhoto(target, dropCount)
			}
		}
		if check.err == nil && !target.IsAbsent {
			target.IsAbsent, check.err = s.members.IsDeletedAsAbsent(target.ID)
		}
		if errs[index] = check.err; check.err != nil {
			continue
		}
		if target.IsAbsent {
			errs[index] = errcode.NotFound.Errorf("photo %s does not exist", target.ID.Redacted())
		} else {
			deleteCount++
		}
		targets = append(targets, target)
	}
	if len(targets) == 0 {
		return errs, nil
	}
	if err := s.members.Delete(ctx, volume, targets...); err != nil {
		return nil, err
	}
	s.traffic.deleteCount.Add(deleteCount)
	return errs, nil
}

// classifyMissingPhoto completes the target of a photo that no index has. A barrier has ended since the journal had dropCount.
func (s *Service) classifyMissingPhoto(target readbarrier.DeleteTarget, dropCount int) (readbarrier.DeleteTarget, error) {
	volume := target.ID.Volume
	if isDeleted, err := s.members.IsDeleted(target.ID); isDeleted || err != nil {
		target.RecordSize = tombstone.UnknownRecordSize
		return target, err
	}
	if s.members.CountJournalDrops(volume) != dropCount {
		return target, errcode.NotSynced.Errorf("server %s dropped its journal of volume %s during the delete", s.node.ID, volume)
	}
	target.IsAbsent = true
	return target, s.members.CheckAbsentCapacity(volume)
}
