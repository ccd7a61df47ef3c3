package mirrorsync

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// restoreTimeout is the time for which a restore waits for a comparison that has created every volume.
const restoreTimeout = 5 * time.Second

// StartRestore starts an operation with protocol.Operation.IsFromPeer.
func (c *Coordinator) StartRestore(ctx context.Context, request *protocol.Operation) (*protocol.OperationStatus, error) {
	startTime := time.Now()
	var lostVolumes []clustermap.VolumeID
	var failures []string
	err := wait.Retry(ctx, restoreTimeout, pollInterval, func() (bool, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err := c.checkComparisonSince(startTime); err != nil {
			return true, fmt.Errorf("nothing was restored, because %w", err)
		}
		if !request.All {
			return false, c.checkSources(request.Volumes)
		}
		lostVolumes, failures = c.listLostVolumes()
		err := c.checkMirrorsExist()
		return err != nil, err
	})
	if err != nil {
		return nil, err
	}
	return c.Scheduler.StartPeerRestore(request, lostVolumes, failures)
}

// CheckAcceptedLoss refuses an operation that gives up photos or deletes which a restore from the peer could bring back
// now. If the peer does not answer, the mirroring brings them back later.
func (c *Coordinator) CheckAcceptedLoss(ctx context.Context, request *protocol.Operation) error {
	givesUpPhotos := request.Kind == protocol.OperationRetire
	givesUpDeletes := request.Kind == protocol.OperationAcceptRollback || request.AcceptsLostDeletes || request.Kind == protocol.OperationRestore && !request.All
	if !givesUpPhotos && !givesUpDeletes {
		return nil
	}
	startTime := time.Now()
	return wait.Retry(ctx, listingTimeout, pollInterval, func() (bool, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if isLate := c.checkComparisonSince(startTime) != nil; isLate {
			return true, nil
		}
		for id, entry := range c.volumes {
			// Under another attachment, the restore needs an attach, which may wait for this operation, and which merges the deletes.
			canRestore := entry.hasSource() && entry.peer.Attachment == c.attachment
			if !request.All && !slices.Contains(request.Volumes, id) || !canRestore || entry.isRetiredOnlyHere() {
				continue
			}
			hasEqualJournal := request.Kind != protocol.OperationAcceptRollback && entry.local.JournalDigest == entry.peer.JournalDigest
			lacksDeletes := entry.local.IsUnreadable && !entry.local.IsAwaitingImport && !hasEqualJournal
			if givesUpPhotos || lacksDeletes && entry.hasAllDeletesAtPeer(c.attachment) {
				return false, errcode.InvalidArgument.Errorf("the peer site has a readable copy of volume %s: if it is lost here, run bellstore restore --from peer first, "+
					"and then a restore from the backup for any photos that are still missing", id)
			}
		}
		return false, nil
	})
}

// hasAllDeletesAtPeer holds if the peer has merged, or has declared by a detach that it has the deletes of every period
// in which the local copy was alone.
func (v *volume) hasAllDeletesAtPeer(attachment clustermap.Attachment) bool {
	merged := v.peer.MergedAttachment
	return merged == attachment || !merged.IsAttached() && merged > v.local.MergedAttachment
}

func (v *volume) hasSource() bool {
	return v.isAtPeer() && v.peer.Origin == v.local.Origin && !v.peer.IsUnreadable
}

func (c *Coordinator) checkSources(volumes []clustermap.VolumeID) error {
	for _, id := range volumes {
		if entry := c.volumes[id]; entry == nil || !entry.hasSource() {
			return errcode.InvalidArgument.Errorf("nothing was restored, because the sites do not both have volume %s, or the peer's copy is unreadable", id)
		}
	}
	return nil
}

// listLostVolumes returns the volumes of the peer that this site cannot read, and a failure for each that has no source.
// It omits a first import whose source is not sealed yet, for which the caller waits as for a writable mirror.
func (c *Coordinator) listLostVolumes() (volumes []clustermap.VolumeID, failures []string) {
	for id, entry := range c.unsettled {
		switch local := &entry.local; {
		case !entry.isAtPeer() || !local.IsUnreadable && !local.IsAwaitingImport && !entry.isRetiredOnlyHere():
		case !entry.hasSource():
			failures = append(failures, fmt.Sprintf("volume %s has no readable copy at the peer site", id))
		case !local.IsAwaitingImport || entry.peer.State == clustermap.Sealed:
			volumes = append(volumes, id)
		}
	}
	return volumes, failures
}
