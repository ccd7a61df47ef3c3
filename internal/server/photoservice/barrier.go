package photoservice

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// photoRead is the state of one read. One goroutine uses it.
type photoRead struct {
	*Service
	request *protocol.ReadRequest
	// journalDropCount is from before the barrier, which validates only the journal that it has synced.
	journalDropCount int
	// barrier is valid once hasStartedBarrier.
	barrier           readbarrier.Read
	hasStartedBarrier bool
	// hasPassedBarrier is set once polls, or the ranges of this read's own reconstruction, have reached a read quorum.
	hasPassedBarrier bool
	// hasRequestedRanges is set by this read's own reconstruction, and isVetoed if one of its sources has a tombstone.
	hasRequestedRanges, isVetoed bool

	// The other fields explain a slow read.
	timing requesttrace.Timing
	// file holds the server's own copy.
	file vfs.File
	// sourceTrace has the calls of this read's own reconstruction.
	sourceTrace *requesttrace.Trace
	// awaitedPeers had not answered when a slow or failed barrier ended.
	awaitedPeers []clustermap.ServerID
}

func (s *Service) newRead(request *protocol.ReadRequest, queueDelay time.Duration) *photoRead {
	return &photoRead{Service: s, request: request, journalDropCount: s.members.CountJournalDrops(request.ID.Volume), timing: requesttrace.Timing{Queue: queueDelay}}
}

// findRecord is the one entry to every path that returns a photo. It reads the disk or the sources while the barrier
// runs, but answers only after the barrier, and then after a check of the journal.
func (r *photoRead) findRecord(ctx context.Context) (record, error) {
	volume := r.request.ID.Volume
	if !r.request.Reconstruct {
		r.startBarrier()
	}
	placement := r.node.Map.GetPlacement(volume)
	found, err := r.selectRecord(ctx)
	if r.isVetoed || isRefusal(err) {
		return record{}, err
	}
	if barrierErr := r.passBarrier(ctx); barrierErr != nil {
		found.contents.Release()
		if r.isBarrierCongested(barrierErr) {
			return record{}, errCongestedBarrier
		}
		if r.request.Reconstruct && !r.hasRequestedRanges && errors.Is(barrierErr, errcode.NotSynced) {
			contents, err := r.reconstructAsBarrier(ctx, barrierErr)
			return record{contents: contents}, err
		}
		return record{}, barrierErr
	}
	// The barrier may have brought a newer placement, and only a lookup after it proves an absence.
	if err != nil && (errors.Is(err, errcode.NotFound) || r.node.Map.GetPlacement(volume) != placement) {
		return r.selectRecord(ctx)
	}
	return found, err
}

// isRefusal reports whether err says nothing of the photo or its route, and so needs no barrier.
func isRefusal(err error) bool {
	return errors.Is(err, errcode.Overloaded) || errors.Is(err, errcode.Busy) || errors.Is(err, errcode.TooLarge)
}

// startBarrier sends the polls for which passBarrier waits.
func (r *photoRead) startBarrier() {
	if !r.hasStartedBarrier {
		r.barrier, r.hasStartedBarrier = r.members.StartReadBarrier(r.request.ID.Volume), true
	}
}

// passBarrier returns nil if no delete of the photo was acknowledged before the read arrived. Its errors are
// errcode.NotFound, errcode.Moved and errcode.NotSynced.
func (r *photoRead) passBarrier(ctx context.Context) (barrierErr error) {
	id := r.request.ID
	if !r.hasPassedBarrier {
		startTime := time.Now()
		r.startBarrier()
		barrierErr = r.members.WaitForReadBarrier(ctx, r.barrier)
		if r.timing.Barrier = time.Since(startTime); barrierErr != nil || r.timing.Barrier >= requesttrace.SlowDuration/4 {
			r.awaitedPeers = r.members.ListAwaitedPeers(r.barrier)
		}
	}
	if err := r.checkJournal(id); err != nil {
		return err
	}
	if r.members.CountJournalDrops(id.Volume) != r.journalDropCount {
		return errcode.NotSynced.Errorf("server %s dropped its journal of volume %s during the read", r.node.ID, id.Volume)
	}
	r.hasPassedBarrier = barrierErr == nil
	return barrierErr
}
