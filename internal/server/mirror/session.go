package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/flowcontrol"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/volumesource/peersource"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// A needle that either site refuses is tried again, because a new session would add to an overload.
	overloadRetryWindow, overloadRetryInterval = 10 * time.Second, 100 * time.Millisecond
	// minListingInterval bounds the cost of the listings, each of which scans the index of the origin's log.
	minListingInterval = 50 * time.Millisecond
	// maxQueuedListingCount bounds the listings whose needles wait for the window. Later ones are longer.
	maxQueuedListingCount = 64
)

// session reads each needle from the server that has listed it. Another replica may not have received it yet,
// and its "not found" would look like a delete.
type session struct {
	*follower
	// source is one of sources, the replicas of the origin.
	source         transport.Peer
	sources        []transport.Peer
	listingTimeout time.Duration
	ctx            context.Context
	fail           context.CancelCauseFunc
	tasks          sync.WaitGroup
	// extendListing restarts the timeout of the latest listing, which may wait behind the needles on the link.
	extendListing atomic.Pointer[func()]
}

// listing holds the needles that the mirror lacks of the uploads before requestTime, besides those of earlier listings.
type listing struct {
	missing     []protocol.NeedleSummary
	requestTime time.Time
}

// followLog requests the next listing while the needles of the last ones are in flight.
func (s *session) followLog() error {
	listings := make(chan listing, maxQueuedListingCount)
	defer close(listings)
	s.tasks.Go(func() {
		earlierCopies := new(sync.WaitGroup)
		for next := range listings {
			earlierCopies = s.startCopies(next, earlierCopies)
		}
	})
	for cursor := (protocol.LogCursor{}); ; {
		placement, targets := s.getFollowedPlacement(s.volume)
		if placement == nil || !slices.Equal(targets, s.targets) {
			return nil
		}
		startTime := time.Now()
		response, err := s.listLog(&protocol.FollowLogRequest{Source: protocol.SourceVolume{Volume: s.volume, Origin: placement.Origin, Attachment: placement.Attachment}, Cursor: cursor})
		if err != nil {
			s.fail(fmt.Errorf("list the log on server %s of the peer site: %w", s.source.ID, err))
			return context.Cause(s.ctx)
		}
		missing := slices.DeleteFunc(response.Needles, func(listed protocol.NeedleSummary) bool { return s.isStored(listed.ID) })
		if cursor == (protocol.LogCursor{}) {
			s.discardTransfersExcept(missing)
		}
		for _, listed := range missing {
			s.pendingBytes.Add(int64(listed.RecordSize))
		}
		listings <- listing{missing, startTime}
		cursor = response.Next
		wait.Sleep(s.ctx, minListingInterval-time.Since(startTime))
	}
}

func (s *session) listLog(request *protocol.FollowLogRequest) (*protocol.FollowLogResponse, error) {
	ctx, recordProgress, cancel := flowcontrol.WithIdleTimeout(s.ctx, s.listingTimeout)
	defer cancel()
	s.extendListing.Store(&recordProgress)
	response, empty, err := protocol.FollowLog.CallWithBody(ctx, s.node.PeerSite.Transport, s.source, request, transport.Body{OnReplyBytes: func(int) {
		recordProgress()
	}})
	if empty.Release(); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	s.replyTime.Store(new(time.Now()))
	return response, nil
}

func (f *follower) discardTransfersExcept(needles []protocol.NeedleSummary) {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	maps.DeleteFunc(f.transfers, func(id photoid.ID, _ *needleTransfer) bool {
		return !slices.ContainsFunc(needles, func(listed protocol.NeedleSummary) bool { return listed.ID == id })
	})
}

// startCopies returns a group that is done once earlierCopies and its own are.
func (s *session) startCopies(next listing, earlierCopies *sync.WaitGroup) *sync.WaitGroup {
	copies, allCopies := new(sync.WaitGroup), new(sync.WaitGroup)
	for _, listed := range next.missing {
		charge := min(max(int64(listed.RecordSize), minCopyCharge), maxCopyBytes)
		if s.copyBytes.Acquire(s.ctx, charge) != nil {
			break
		}
		if s.peer.Window.Acquire(s.ctx) != nil {
			s.copyBytes.Release(charge)
			break
		}
		copies.Go(func() {
			defer s.copyBytes.Release(charge)
			if err := s.copyNeedle(listed); err != nil {
				s.fail(fmt.Errorf("copy needle %s from server %s of the peer site: %w", listed.ID.Redacted(), s.source.ID, err))
			} else {
				s.pendingBytes.Add(-int64(listed.RecordSize))
			}
		})
	}
	allCopies.Add(1)
	s.tasks.Go(func() {
		defer allCopies.Done()
		copies.Wait()
		earlierCopies.Wait()
		s.stateMutex.Lock()
		defer s.stateMutex.Unlock()
		if s.ctx.Err() == nil {
			s.coveredTime, s.failure = next.requestTime, nil
		}
	})
	return allCopies
}

// copyNeedle releases its slot of the window. It skips a deleted needle, and one that no replica of the origin has intact.
func (s *session) copyNeedle(listed protocol.NeedleSummary) error {
	s.stateMutex.Lock()
	transfer := cmp.Or(s.transfers[listed.ID], &needleTransfer{Download: peersource.Download{Size: int(listed.RecordSize)}})
	s.transfers[listed.ID] = transfer
	s.stateMutex.Unlock()
	record, err := s.fetchRecord(transfer, listed.ID, s.source)
	for _, other := range s.sources {
		if errors.Is(err, errcode.Corrupt) && other != s.source {
			if intact, otherErr := s.fetchRecord(transfer, listed.ID, other); otherErr == nil {
				record, err = intact, nil
			}
		}
	}
	if err != nil {
		s.peer.Window.Release(0)
	} else {
		s.peer.Window.Release(transfer.Size)
		err = retryOverload(s.ctx, func() error { return s.replicas.AppendMirrored(s.ctx, record.header, record.content, s.targets) })
		record.Release()
	}
	if err != nil && (record != nil || !errors.Is(err, errcode.NotFound) && !errors.Is(err, errcode.Corrupt)) {
		return err
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if delete(s.transfers, listed.ID); err == nil {
		s.storedIDs[listed.ID] = true
	}
	return nil
}

func retryOverload(ctx context.Context, attempt func() error) error {
	return wait.Retry(ctx, overloadRetryWindow, overloadRetryInterval, func() (bool, error) {
		err := attempt()
		return errors.Is(err, errcode.Overloaded), err
	})
}

type verifiedRecord struct {
	*buffer.Buffer
	header  needle.Header
	content []byte
}

func (s *session) fetchRecord(transfer *needleTransfer, id photoid.ID, source transport.Peer) (*verifiedRecord, error) {
	requestRange := func(ctx context.Context, offset int, body transport.Body) (*buffer.Buffer, error) {
		request := &protocol.ReadRequest{ID: id}
		if offset > 0 {
			request.Range = &planner.ByteRange{Offset: offset, Size: transfer.Size - offset}
		}
		_, bytes, err := protocol.Read.CallWithBody(ctx, s.node.PeerSite.Transport, source, request, body)
		return bytes, err
	}
	record := new(verifiedRecord)
	err := retryOverload(s.ctx, func() (err error) {
		record.Buffer, err = transfer.Run(s.ctx, requestRange, func(count int) {
			s.peer.Window.RecordBytes(count)
			transfer.receivedBytes.Add(int64(count))
			s.replyTime.Store(new(time.Now()))
			(*s.extendListing.Load())()
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	if record.header, record.content, err = needle.Verify(id, record.Bytes); err != nil {
		record.Release()
		// The scrub also finds the damage.
		_, _ = protocol.ReportCorruption.CallWithTimeout(s.ctx, s.listingTimeout, s.node.PeerSite.Transport, source, &protocol.PhotoRequest{ID: id})
		return nil, err
	}
	return record, nil
}
