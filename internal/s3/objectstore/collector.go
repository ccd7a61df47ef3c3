package objectstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	collectionInterval = time.Second
	garbageBatchSize   = 1000
	// garbageRetryDelay is the time after which any gateway repeats a failed or interrupted deletion.
	garbageRetryDelay = 10 * time.Second
	// maxCancellationCount cancellations of a batch run concurrently.
	maxCancellationCount = 32
	// maxCancellationBatchCount exceeds the batches that are claimed while one waits for its timeout.
	maxCancellationBatchCount = int(garbageRetryDelay/collectionInterval) + 2
	maxExpiryInterval         = time.Minute
)

// RunCollector works off the deletion queue until ctx ends, and adds to it the photos of overwritten objects once the backup,
// the peer site and the index's archive cover the overwrite. Any number of gateways may run it.
func (s *Store) RunCollector(ctx context.Context) {
	var loops sync.WaitGroup
	var cancellations errgroup.Group
	cancellations.SetLimit(maxCancellationBatchCount)
	loops.Go(func() {
		s.repeatBatches(ctx, collectionInterval, "delete unreferenced photos", func() (bool, error) { return s.collectBatch(ctx, &cancellations) })
	})
	var archive index.ArchiveTracker
	// This loop needs the leading master, and the other must not wait for one.
	s.repeatBatches(ctx, collectionInterval, "delete the photos of overwritten objects", func() (bool, error) {
		// Without a version, the loop takes no write lock.
		if retainedCount, err := s.Index.CountReplaced(ctx); retainedCount == 0 {
			return false, err
		}
		observedCount, err := s.Index.ObserveReplaced(ctx, garbageBatchSize)
		if err != nil {
			return false, err
		}
		releasedCount, err := s.releaseCovered(ctx, &archive)
		if releasedCount > 0 && err == nil {
			_, err = s.collectBatch(ctx, &cancellations)
		}
		return max(observedCount, releasedCount) == garbageBatchSize, err
	})
	loops.Wait()
	_ = cancellations.Wait()
}

// collectBatch runs its cancellations in the background, because one in an unavailable volume lasts until its timeout.
func (s *Store) collectBatch(ctx context.Context, background *errgroup.Group) (hasMore bool, err error) {
	batch, err := s.Index.ClaimGarbage(ctx, garbageBatchSize, garbageRetryDelay)
	var deletions, cancellations []index.Garbage
	for _, garbage := range batch {
		if len(garbage.Photos) > 0 {
			deletions = append(deletions, garbage)
		} else {
			cancellations = append(cancellations, garbage)
		}
	}
	// Without a free slot, they are due again after garbageRetryDelay.
	hasStarted := len(cancellations) > 0 && background.TryGo(func() error {
		_, err := s.finishGarbage(ctx, cancellations)
		s.logFailure(ctx, "cancel abandoned uploads", err)
		return nil
	})
	var finishedCount int
	if len(deletions) > 0 {
		finishedCount, err = s.finishGarbage(ctx, deletions)
	}
	return len(batch) == garbageBatchSize && (hasStarted || finishedCount > 0), err
}

func (s *Store) finishGarbage(ctx context.Context, batch []index.Garbage) (finishedCount int, err error) {
	finishedIDs, deleteErr := s.deleteGarbage(ctx, batch, nil)
	return len(finishedIDs), errors.Join(deleteErr, s.Index.RemoveGarbage(ctx, finishedIDs))
}

func (s *Store) releaseCovered(ctx context.Context, archive *index.ArchiveTracker) (releasedCount int, err error) {
	archivedTime, now, err := archive.FetchArchivedTime(ctx, s.Index)
	if err != nil {
		return 0, err
	}
	coveredTime, err := s.Client.FetchCoveredTime(ctx, now)
	if err != nil {
		return 0, err
	}
	if archivedTime.Before(coveredTime) {
		coveredTime = archivedTime
	}
	return s.Index.ReleaseReplaced(ctx, coveredTime, garbageBatchSize)
}

// RunExpiry abandons the writes that are idle for orphanDelay, and the multipart uploads that are idle for
// uploadExpiry, until ctx ends. It first waits for orphanDelay, in which an operator can confirm or undo a restore of the index.
func (s *Store) RunExpiry(ctx context.Context, orphanDelay, uploadExpiry time.Duration) {
	wait.Sleep(ctx, orphanDelay)
	s.repeatBatches(ctx, min(orphanDelay/2, maxExpiryInterval), "expire abandoned uploads", func() (bool, error) {
		attemptCount, writeErr := s.Index.ExpireWrites(ctx, orphanDelay)
		uploadCount, uploadErr := s.Index.ExpireUploads(ctx, uploadExpiry)
		err := errors.Join(writeErr, uploadErr)
		return err == nil && attemptCount+uploadCount > 0, err
	})
}

func (s *Store) repeatBatches(ctx context.Context, interval time.Duration, task string, runBatch func() (hasMore bool, err error)) {
	for ctx.Err() == nil {
		hasMore, err := runBatch()
		if s.logFailure(ctx, task, err); !hasMore {
			wait.Sleep(ctx, interval)
		}
	}
}

func (s *Store) logFailure(ctx context.Context, task string, err error) {
	if err != nil && ctx.Err() == nil {
		s.Logger.Warn("background task failed and will be retried", "task", task, "error", err)
	}
}

// deleteGarbage returns the IDs of the finished deletions, and the error of one of the others. It ignores the failures in lostVolumes.
func (s *Store) deleteGarbage(ctx context.Context, batch []index.Garbage, lostVolumes LostVolumes) (finishedIDs []string, failure error) {
	errs := make([]error, len(batch))
	var photoIDs []client.ID
	var batchPositions []int
	var cancellations errgroup.Group
	cancellations.SetLimit(maxCancellationCount)
	cancellationCtx, cancel := context.WithTimeout(ctx, garbageRetryDelay)
	defer cancel()
	for position, garbage := range batch {
		if len(garbage.Photos) == 0 {
			cancellations.Go(func() error {
				if err := s.Client.CancelAttempt(cancellationCtx, client.Attempt(garbage.ID)); err != nil && !lostVolumes.hasPhoto(garbage.ID) {
					errs[position] = err
				}
				return nil
			})
		}
		for _, photo := range garbage.Photos {
			photoIDs = append(photoIDs, photo.ID)
		}
		batchPositions = append(batchPositions, slices.Repeat([]int{position}, len(garbage.Photos))...)
	}
	for photoPosition, err := range s.Client.DeleteBatch(ctx, photoIDs) {
		if err != nil && !errors.Is(err, client.ErrNotFound) && !lostVolumes.hasPhoto(photoIDs[photoPosition].String()) {
			errs[batchPositions[photoPosition]] = err
		}
	}
	_ = cancellations.Wait()
	for position, err := range errs {
		if err == nil {
			finishedIDs = append(finishedIDs, batch[position].ID)
		} else {
			failure = err
		}
	}
	return finishedIDs, failure
}
