package journalsync

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rules/attachment"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
)

// ForwardFunc returns nil once the peer site has acknowledged the deletes of targets.
type ForwardFunc func(ctx context.Context, targets []readbarrier.DeleteTarget) error

// SetForwarder must precede Run. Without it, the server coordinates no delete of an attached volume.
func (t *Table) SetForwarder(forward ForwardFunc) { t.forwardDeletes = forward }

// GetPeerAttachment returns the highest argument of RecordPeerAttachment.
func (t *Table) GetPeerAttachment() clustermap.Attachment {
	return clustermap.Attachment(t.peerAttachment.Load())
}

// RecordPeerAttachment takes a number that the peer's leader, or a local process, has reported since this process started.
func (t *Table) RecordPeerAttachment(peer clustermap.Attachment) (isNew bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isNew = peer > t.GetPeerAttachment(); isNew {
		t.peerAttachment.Store(uint64(peer))
	}
	return isNew
}

// DeleteAtThisSite is Delete without the peer site.
func (t *Table) DeleteAtThisSite(ctx context.Context, volume clustermap.VolumeID, targets ...readbarrier.DeleteTarget) error {
	_, err := t.waitForDeletes(ctx, volume, targets)
	return err
}

// confirmAtPeerSite follows the local quorum. The placement that has confirmed a batch decides, because the peer's merge
// finds the tombstones of every earlier epoch.
func (t *Table) confirmAtPeerSite(ctx context.Context, batches map[*pendingBatch]bool, targets []readbarrier.DeleteTarget) error {
	for pending := range batches {
		var err error
		switch placement := pending.placement; {
		case !placement.Attachment.IsAttached():
			continue
		case t.forwardDeletes == nil:
			err = errcode.Unavailable.Errorf("server %s has no --peer-site-endpoints", t.node.ID)
		case !attachment.IsConfirmed(placement, t.GetPeerAttachment()):
			err = t.newWithheldError(placement.Volume)
		default:
			err = t.forwardDeletes(ctx, targets)
		}
		if err == nil {
			return nil
		}
		return &errcode.Error{Code: errcode.Unavailable, Reason: errcode.PeerUnconfirmed, Message: "the peer site has not confirmed the delete: " + err.Error()}
	}
	return nil
}

// WaitForListingBarrier is WaitForFullSync for an answer to a client.
func (t *Table) WaitForListingBarrier(ctx context.Context, volume clustermap.VolumeID) error {
	return t.WaitForReadBarrier(ctx, t.startSync(volume, readbarrier.FullQuorum, true))
}

func (t *Table) isWithheld(read readbarrier.Read) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return read.IsWithheld()
}

func (t *Table) newWithheldError(volume clustermap.VolumeID) error {
	return errcode.NotSynced.Errorf("server %s cannot prove that volume %s has the deletes of the peer site: see bellstore site status", t.node.ID, volume)
}
