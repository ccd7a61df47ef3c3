package fallback

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/flowcontrol"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// mirrorTimeout, plus the time of the transfer, covers the creation of a mirror, and leaves an upload time for other volumes.
	// It restarts while the photo arrives at the mirror, up to maxMirrorWait.
	mirrorTimeout, maxMirrorWait = 2 * time.Second, time.Hour
	mirrorRetryInterval          = 50 * time.Millisecond
)

// UploadToBothSites is router.Router.UploadRecorded that also waits until three logs of the peer site have the photo.
// It cancels an attempt that they do not confirm, and tries another volume.
func (r Reader) UploadToBothSites(ctx context.Context, content []byte, contentType string, record func(router.Attempt) error) (photoid.ID, error) {
	if r.Peer == nil {
		return photoid.ID{}, errcode.InvalidArgument.Errorf("the durability both-sites needs a peer site, and none is configured")
	}
	timeout := mirrorTimeout + time.Duration(len(content))*(time.Second/admission.MinTransferRate)
	return r.UploadConfirmed(ctx, content, contentType, record, func(ctx context.Context, id photoid.ID) error {
		ctx, recordProgress, cancel := flowcontrol.WithIdleTimeout(ctx, timeout)
		defer cancel()
		isRouteSuspect := false
		return wait.Retry(ctx, maxMirrorWait, mirrorRetryInterval, func() (bool, error) {
			err := r.Peer.confirmMirror(ctx, id, isRouteSuspect)
			if errors.Is(err, errcode.InTransfer) {
				recordProgress()
			}
			isFinal := isRouteSuspect && errors.Is(err, errcode.Conflict) || errors.Is(err, errcode.Unauthorized)
			isRouteSuspect = true
			return err != nil && !isFinal, err
		})
	})
}

func (p *Peer) confirmMirror(ctx context.Context, id photoid.ID, refreshesRoute bool) error {
	if refreshesRoute || p.reader.Routes().GetPlacement(id.Volume) == nil {
		if _, err := p.reader.Locate(ctx, id); err != nil {
			return err
		}
	}
	view := p.reader.Routes().GetView(id.Volume)
	replicas := view.ListReplicas()
	if !view.Placement.IsWritableMirror() || len(replicas) == 0 {
		return errcode.Conflict.Errorf("volume %s has no writable mirror", id.Volume)
	}
	_, err := protocol.ConfirmMirror.Call(ctx, p.config.Transport, replicas[0], &protocol.PhotoRequest{ID: id})
	return err
}
