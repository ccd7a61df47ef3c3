package photoservice

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/lease"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

const (
	// existenceCheckTimeout lets a client move on from a server whose disk hangs, which still answers probes.
	existenceCheckTimeout = 3 * time.Second
	// maxConcurrentCheckCount bounds the lookups of one batch, each of which may wait for a disk or a peer.
	maxConcurrentCheckCount = 16
)

// existenceCheck is the result of checkExistence for the ID at index.
type existenceCheck struct {
	index      int
	recordSize uint32
	err        error
}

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
	var leaseErr error
	dropCount := s.members.CountJournalDrops(volume)
	if slices.ContainsFunc(checks, func(check existenceCheck) bool { return errors.Is(check.err, errcode.NotFound) }) {
		leaseErr = s.members.AcquireLease(ctx, volume)
	}
	errs := make([]error, len(ids))
	var targets []lease.DeleteTarget
	for index, check := range checks {
		switch {
		case !errors.Is(check.err, errcode.NotFound):
		case leaseErr != nil || s.members.IsDeleted(ids[index]):
			check.recordSize, check.err = tombstone.UnknownRecordSize, leaseErr
		case s.members.CountJournalDrops(volume) != dropCount:
			check.err = errcode.NoLease.Errorf("server %s dropped its journal of volume %s during the delete", s.node.ID, volume)
		}
		if errs[index] = check.err; check.err == nil {
			targets = append(targets, lease.DeleteTarget{ID: ids[index], RecordSize: check.recordSize})
		}
	}
	if len(targets) == 0 {
		return errs, nil
	}
	if err := s.members.Delete(ctx, volume, targets...); err != nil {
		return nil, err
	}
	s.traffic.deleteCount.Add(uint64(len(targets)))
	return errs, nil
}

// runExistenceChecks returns a check for each of ids. It uses goroutines, because a disk read cannot be canceled.
func (s *Service) runExistenceChecks(ctx context.Context, ids []photoid.ID, view resolver.View) []existenceCheck {
	ctx, cancel := context.WithTimeout(ctx, existenceCheckTimeout)
	defer cancel()
	results := make(chan existenceCheck, len(ids))
	for first := range min(len(ids), maxConcurrentCheckCount) {
		go func() {
			slot, admitErr := s.node.Admission.Admit(ctx, admission.Lookup)
			if admitErr == nil {
				defer slot.Release()
			}
			for index := first; index < len(ids) && ctx.Err() == nil; index += maxConcurrentCheckCount {
				check := existenceCheck{index: index, err: admitErr}
				if admitErr == nil {
					check.recordSize, check.err = s.checkExistence(ctx, ids[index], view)
				}
				results <- check
			}
		}()
	}
	timeoutErr := errcode.Unavailable.Errorf("server %s has not looked the photo up within %v", s.node.ID, existenceCheckTimeout)
	checks := slices.Repeat([]existenceCheck{{err: timeoutErr}}, len(ids))
	for range ids {
		select {
		case check := <-results:
			checks[check.index] = check
		case <-ctx.Done():
			return checks
		}
	}
	return checks
}

// checkExistence succeeds if id may have been stored, so that invented IDs cannot grow the journals. The
// size is tombstone.UnknownRecordSize unless an index or a log has the whole ID. errcode.NotFound needs a sync.
func (s *Service) checkExistence(ctx context.Context, id photoid.ID, view resolver.View) (recordSize uint32, err error) {
	if s.members.IsDeleted(id) {
		return tombstone.UnknownRecordSize, nil
	}
	location, err := s.findNeedle(ctx, id, view)
	if errors.Is(err, errcode.Unavailable) && s.mayBeOmitted(id, view.Placement) {
		return tombstone.UnknownRecordSize, s.members.CheckJournalCapacity(id.Volume)
	}
	return location.RecordSize, err
}

// mayBeOmitted reports whether id is absent from an incomplete index.
// Such a photo must be deletable: damaged files or a late replica may hold it, and it may be recovered.
func (s *Service) mayBeOmitted(id photoid.ID, placement *clustermap.Placement) bool {
	_, err := s.shards.Find(id, placement.Generation)
	return errors.Is(err, shard.ErrIncompleteIndex)
}
