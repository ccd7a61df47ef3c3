package photoservice

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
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

// runExistenceChecks returns a check for each of ids. It uses goroutines, because a disk read cannot be canceled.
// Once the local disk stalls, it also asks the other members for the remaining ids, and the first result counts.
func (s *Service) runExistenceChecks(ctx context.Context, ids []photoid.ID, view resolver.View) []existenceCheck {
	ctx, cancel := context.WithTimeout(ctx, existenceCheckTimeout)
	defer cancel()
	results, hasResult := make(chan existenceCheck, len(ids)), make([]atomic.Bool, len(ids))
	sendResult := func(check existenceCheck) {
		if !hasResult[check.index].Swap(true) {
			results <- check
		}
	}
	startRemoteChecks := sync.OnceFunc(func() {
		startCheckWorkers(ctx, hasResult, func(indexes iter.Seq[int]) {
			for index := range indexes {
				// After any other error, the local lookup may still succeed.
				if recordSize, err := s.checkRemoteExistence(ctx, ids[index], view); isConclusive(err) {
					sendResult(existenceCheck{index, recordSize, err})
				}
			}
		})
	})
	startCheckWorkers(ctx, hasResult, func(indexes iter.Seq[int]) {
		slot, admitErr := s.node.Admission.Admit(ctx, admission.Lookup)
		if admitErr == nil {
			defer slot.Release()
		}
		for index := range indexes {
			check := existenceCheck{index: index, err: admitErr}
			if admitErr == nil {
				check.recordSize, check.err = s.checkExistence(ctx, ids[index], view, startRemoteChecks)
			}
			sendResult(check)
		}
	})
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

// startCheckWorkers divides the indexes of hasResult among goroutines. Each skips those that are set, and stops when ctx ends.
func startCheckWorkers(ctx context.Context, hasResult []atomic.Bool, runWorker func(indexes iter.Seq[int])) {
	for first := range min(len(hasResult), maxConcurrentCheckCount) {
		go runWorker(func(yield func(int) bool) {
			for index := first; index < len(hasResult) && ctx.Err() == nil; index += maxConcurrentCheckCount {
				if !hasResult[index].Load() && !yield(index) {
					return
				}
			}
		})
	}
}

// checkExistence succeeds if id may have been stored, or has a tombstone. The
// size is tombstone.UnknownRecordSize unless an index or a log has the whole ID. errcode.NotFound needs a sync.
// It calls onStall if the local disk makes no progress, but not if that disk is only busy.
func (s *Service) checkExistence(ctx context.Context, id photoid.ID, view resolver.View, onStall func()) (recordSize uint32, err error) {
	if isDeleted, err := s.members.IsDeleted(id); isDeleted || err != nil {
		return tombstone.UnknownRecordSize, err
	}
	stallTimer := time.AfterFunc(ioscheduler.LateReadDuration, onStall)
	location, err := s.findLocalNeedle(id)
	if stallTimer.Stop(); errors.Is(err, ioscheduler.ErrStalled) {
		onStall()
	}
	if !isConclusive(err) {
		location, err = s.findRemoteNeedle(ctx, id, view)
	}
	if errors.Is(err, errcode.Unavailable) && s.mayBeOmitted(id, view.Placement) {
		return tombstone.UnknownRecordSize, s.members.CheckJournalCapacity(id.Volume)
	}
	return location.RecordSize, err
}

// checkRemoteExistence is checkExistence without the local disk.
func (s *Service) checkRemoteExistence(ctx context.Context, id photoid.ID, view resolver.View) (recordSize uint32, err error) {
	if isDeleted, err := s.members.IsDeleted(id); isDeleted || err != nil {
		return tombstone.UnknownRecordSize, err
	}
	location, err := s.findRemoteNeedle(ctx, id, view)
	return location.RecordSize, err
}

// mayBeOmitted reports whether id is absent from an incomplete index, or its volume is an unsealed copy of another cluster's.
// Such a photo must be deletable: damaged files or a late replica may hold it, and it may be recovered.
func (s *Service) mayBeOmitted(id photoid.ID, placement *clustermap.Placement) bool {
	_, err := s.shards.Find(id, placement.Generation)
	return errors.Is(err, shard.ErrIncompleteIndex) || placement.Origin != 0 && placement.Generation == 0
}
