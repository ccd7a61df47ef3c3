package mirror

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/volumesource/peersource"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// minRetryDelay doubles with each session that does not advance.
	minRetryDelay, maxRetryDoublingCount = 50 * time.Millisecond, 4
	// listingTimeout is the time without a byte after which a follower turns to another replica of the origin. It doubles
	// likewise, because the link may be the cause.
	listingTimeout, maxTimeoutDoublingCount = protocol.FollowLogTimeout + 1500*time.Millisecond, 2
	// stallTimeout is the time without a byte after which a failing follower asks for another.
	stallTimeout = 3 * time.Second
)

// needleTransfer outlasts a failed session, so that the next one keeps its bytes.
type needleTransfer struct {
	peersource.Download
	receivedBytes atomic.Int64
}

// follower copies the needles of the origin's log into the responsive logs of a mirror. It has no durable state: each
// session starts with a comparison of all needles, and ends with its first failure.
type follower struct {
	*Service
	volume       clustermap.VolumeID
	pendingBytes atomic.Int64
	// replyTime is that of the last byte from the peer site, or of the follower's start.
	replyTime atomic.Pointer[time.Time]

	// stateMutex guards the fields below.
	stateMutex sync.Mutex
	// storedIDs holds the needles that the local log and those on targets all have.
	storedIDs map[photoid.ID]bool
	targets   []transport.Peer
	transfers map[photoid.ID]*needleTransfer
	// coveredTime is that of the last listing whose needles, and all earlier ones, are stored.
	coveredTime time.Time
	// failure ended the last session, and is nil once coveredTime has advanced since.
	failure error
}

func newFollower(service *Service, volume clustermap.VolumeID) *follower {
	f := &follower{Service: service, volume: volume, transfers: map[photoid.ID]*needleTransfer{}}
	f.replyTime.Store(new(time.Now()))
	return f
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
	current := &session{follower: f, source: sources[failureCount%len(sources)], sources: sources, listingTimeout: listingTimeout << min(failureCount, maxTimeoutDoublingCount)}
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

// countReceivedBytes returns zero unless id is in transfer.
func (f *follower) countReceivedBytes(id photoid.ID) int64 {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	if transfer := f.transfers[id]; transfer != nil {
		return transfer.receivedBytes.Load()
	}
	return 0
}

func (f *follower) getProgress() protocol.MirrorProgress {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	progress := protocol.MirrorProgress{Volume: f.volume, IsKnown: !f.coveredTime.IsZero(), Lag: time.Since(f.coveredTime), PendingBytes: f.pendingBytes.Load()}
	if f.failure != nil {
		progress.Failure, progress.IsStalled = f.failure.Error(), time.Since(*f.replyTime.Load()) > stallTimeout
	}
	return progress
}
