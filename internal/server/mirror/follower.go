package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// callTimeout is the time after which a follower turns to another replica of the origin, besides the wait or the transfer.
	callTimeout = 1500 * time.Millisecond
	// minRetryDelay doubles with each session that does not advance.
	minRetryDelay, maxRetryDoublingCount = 50 * time.Millisecond, 4
	// A needle that either site refuses is tried again, because a new session would add to an overload.
	overloadRetryWindow, overloadRetryInterval = 10 * time.Second, 100 * time.Millisecond
	// minListingInterval bounds the cost of the listings, each of which scans the index of the origin's log.
	minListingInterval = 50 * time.Millisecond
)

// follower copies the needles of the origin's log into the responsive logs of a mirror. It has no durable state: each
// session starts with a comparison of all needles, and ends with its first failure.
type follower struct {
	*Service
	volume       clustermap.VolumeID
	pendingBytes atomic.Int64

	// stateMutex guards the fields below.
	stateMutex sync.Mutex
	// storedIDs holds the needles that the local log and those on targets all have.
	storedIDs map[photoid.ID]bool
	targets   []transport.Peer
	// coveredTime is that of the last listing whose needles, and all earlier ones, are stored.
	coveredTime time.Time
	// failure ended the last session, and is nil once coveredTime has advanced since.
	failure error
}

func (f *follower) run(ctx context.Context) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for failureCount := 0; ctx.Err() == nil; {
		placement, targets := f.getFollowedPlacement(f.volume)
		if placement == nil {
			return
		}
		err := f.runSession(ctx, targets, failureCount)
		f.stateMutex.Lock()
		if failureCount++; f.failure == nil {
			failureCount = 0
		}
		f.failure = err
		f.stateMutex.Unlock()
		if wait.Sleep(ctx, minRetryDelay<<min(failureCount, maxRetryDoublingCount)) && failureCount > maxRetryDoublingCount && err != nil {
			warnings.Do(func() { f.node.Logger.Warn("mirror does not advance", "volume", f.volume, "error", err) })
		}
	}
}

// runSession follows the origin's primary, or another replica after each failure. It returns nil once targets are outdated.
func (f *follower) runSession(ctx context.Context, targets []transport.Peer, failureCount int) error {
	view, err := f.peer.FetchView(ctx, f.volume)
	if err != nil {
		return err
	}
	sources := f.peer.SelectResponsive(view.ListReplicas())
	if len(sources) == 0 {
		return errcode.Unavailable.Errorf("volume %s has no log at the peer site", f.volume)
	}
	storedIDs, err := f.replicas.ListMirroredNeedles(ctx, f.volume, targets)
	if err != nil {
		return err
	}
	f.stateMutex.Lock()
	f.storedIDs, f.targets = storedIDs, targets
	f.stateMutex.Unlock()
	f.pendingBytes.Store(0)
	current := &session{follower: f, source: sources[failureCount%len(sources)]}
	current.ctx, current.fail = context.WithCancelCause(ctx)
	if err = current.followLog(); errors.Is(err, context.DeadlineExceeded) {
		f.node.PeerSite.Transport.Peers.MarkFailed(current.source.Address)
	}
	current.fail(err)
	current.tasks.Wait()
	return err
}

func (f *follower) isStored(id photoid.ID) bool {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	return f.storedIDs[id]
}

func (f *follower) isInAllLogs(id photoid.ID) bool {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	return f.storedIDs[id] && len(f.targets) == clustermap.ReplicaCount-1
}

func (f *follower) getProgress() protocol.MirrorProgress {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	progress := protocol.MirrorProgress{Volume: f.volume, IsKnown: !f.coveredTime.IsZero(), Lag: time.Since(f.coveredTime), PendingBytes: f.pendingBytes.Load()}
	if f.failure != nil {
		progress.Failure = f.failure.Error()
	}
	return progress
}

// session reads each needle from the server that has listed it. Another replica may not have received it yet,
// and its "not found" would look like a delete.
type session struct {
	*follower
	source transport.Peer
	ctx    context.Context
	fail   context.CancelCauseFunc
	tasks  sync.WaitGroup
}

// followLog requests the next listing while the needles of the last ones are in flight.
func (s *session) followLog() error {
	var cursor protocol.LogCursor
	earlierCopies := new(sync.WaitGroup)
	for {
		placement, targets := s.getFollowedPlacement(s.volume)
		if placement == nil || !slices.Equal(targets, s.targets) {
			return nil
		}
		request := &protocol.FollowLogRequest{Source: protocol.SourceVolume{Volume: s.volume, Origin: placement.Origin, Attachment: placement.Attachment}, Cursor: cursor}
		startTime := time.Now()
		listing, err := protocol.FollowLog.CallWithTimeout(s.ctx, protocol.FollowLogTimeout+callTimeout, s.node.PeerSite.Transport, s.source, request)
		if err != nil {
			s.fail(fmt.Errorf("list the log on server %s of the peer site: %w", s.source.ID, err))
			return context.Cause(s.ctx)
		}
		cursor, earlierCopies = listing.Next, s.startCopies(listing.Needles, earlierCopies)
		wait.Sleep(s.ctx, minListingInterval-time.Since(startTime))
	}
}

// startCopies returns a group that is done once earlierCopies and its own are.
func (s *session) startCopies(needles []protocol.NeedleSummary, earlierCopies *sync.WaitGroup) *sync.WaitGroup {
	listingTime, copies, allCopies := time.Now(), new(sync.WaitGroup), new(sync.WaitGroup)
	var missing []protocol.NeedleSummary
	for _, listed := range needles {
		if !s.isStored(listed.ID) {
			missing = append(missing, listed)
			s.pendingBytes.Add(int64(listed.RecordSize))
		}
	}
	for _, listed := range missing {
		charge := min(max(int64(listed.RecordSize), minCopyCharge), maxCopyBytes)
		if s.copyBytes.Acquire(s.ctx, charge) != nil {
			break
		}
		copies.Go(func() {
			defer s.copyBytes.Release(charge)
			if err := s.copyNeedle(listed); err != nil {
				s.fail(err)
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
			s.coveredTime, s.failure = listingTime, nil
		}
	})
	return allCopies
}

// copyNeedle skips a deleted needle. It also skips a corrupt one, which the seal of the mirror imports.
func (s *session) copyNeedle(listed protocol.NeedleSummary) error {
	err := wait.Retry(s.ctx, overloadRetryWindow, overloadRetryInterval, func() (bool, error) {
		err := s.transferNeedle(listed)
		return errors.Is(err, errcode.Overloaded), err
	})
	switch {
	case errors.Is(err, errcode.NotFound), errors.Is(err, errcode.Corrupt):
		return nil
	case err != nil:
		return fmt.Errorf("copy needle %s from server %s of the peer site: %w", listed.ID.Redacted(), s.source.ID, err)
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.storedIDs[listed.ID] = true
	return nil
}

func (s *session) transferNeedle(listed protocol.NeedleSummary) error {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout+time.Duration(listed.RecordSize)*(time.Second/admission.MinTransferRate))
	defer cancel()
	_, record, err := protocol.Read.CallWithBody(ctx, s.node.PeerSite.Transport, s.source, &protocol.ReadRequest{ID: listed.ID}, transport.Body{})
	if err != nil {
		return err
	}
	defer record.Release()
	header, content, err := needle.Verify(listed.ID, record.Bytes)
	if err != nil {
		// The scrub also finds the damage.
		_, _ = protocol.ReportCorruption.Call(ctx, s.node.PeerSite.Transport, s.source, &protocol.PhotoRequest{ID: listed.ID})
		return err
	}
	return s.replicas.AppendMirrored(s.ctx, header, content, s.targets)
}
