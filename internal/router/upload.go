package router

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

const (
	// defaultUploadTimeout applies if the context has no deadline.
	defaultUploadTimeout = 2 * time.Minute
	// maxUnreachableWait ends the wait for a volume sooner while no server answers at all.
	maxUnreachableWait = 2 * time.Second
)

var (
	errNoWritableVolume = errors.New("no writable volume has 3 reachable replicas")
	errClusterIsFull    = errcode.OutOfSpace.Errorf("the cluster is full: add servers, or delete photos")
)

// upload is one call of Upload.
type upload struct {
	*Router
	content     []byte
	contentType string
	checksum    uint32
	plan        planner.Upload
	// cancellations holds a channel for each abandoned attempt, which is closed when its cancellation ends.
	cancellations []chan struct{}
	// record is nil, or precedes each transmission. recordErr is its error, which ends the upload.
	record    func(Attempt) error
	recordErr error
	// confirm is nil, or follows each acknowledgement by the replicas. Its error abandons the attempt.
	confirm func(context.Context, photoid.ID) error
}

// Upload stores content and returns its ID. It cancels each other attempt that may have left a copy.
func (r *Router) Upload(ctx context.Context, content []byte, contentType string) (photoid.ID, error) {
	return r.UploadRecorded(ctx, content, contentType, nil)
}

// UploadRecorded is Upload with a call of record before each transmission. The last one is that of the returned ID.
func (r *Router) UploadRecorded(ctx context.Context, content []byte, contentType string, record func(Attempt) error) (photoid.ID, error) {
	return r.UploadConfirmed(ctx, content, contentType, record, nil)
}

// UploadConfirmed is UploadRecorded in which a stored attempt succeeds only if confirm, which may be nil, does.
func (r *Router) UploadConfirmed(
	ctx context.Context, content []byte, contentType string, record func(Attempt) error, confirm func(context.Context, photoid.ID) error,
) (photoid.ID, error) {
	if err := validateUpload(content, contentType); err != nil {
		return photoid.ID{}, err
	}
	ctx, cancel := applyDefaultTimeout(ctx, defaultUploadTimeout)
	defer cancel()
	current := &upload{Router: r, content: content, contentType: contentType, checksum: checksum.Compute(content), record: record, confirm: confirm}
	current.plan = planner.Upload{
		History: &r.uploadHistory, Budget: &r.planner.Budget, Self: r.config.ServerID, Size: len(content), StartTime: time.Now(), IsReachable: r.isReachable,
	}
	defer current.waitForCancellations(ctx)
	var failure error
	for failure == nil || !current.plan.IsTooLate(r.resolver.ListWritable(), time.Now()) {
		placement, slot, err := current.admitUpload(ctx)
		if err != nil {
			if failure == nil || errors.Is(err, errcode.OutOfSpace) {
				failure = err
			}
			break
		}
		startTime := time.Now()
		id, err := current.uploadToVolume(ctx, resolver.View{Placement: placement, Addresses: r.Routes()})
		if slot.Release(); err == nil && confirm != nil {
			id, err = current.confirmAttempt(ctx, placement, id)
		}
		if err == nil {
			current.plan.RecordSuccess(placement)
		}
		if err == nil || current.recordErr != nil || isFinal(err) && !errors.Is(err, errcode.Unauthorized) || errors.Is(err, errcode.TooLarge) {
			return id, err
		}
		if failure = err; ctx.Err() != nil || !current.plan.RecordFailure(placement, err, time.Since(startTime), time.Now()) {
			break
		}
		_ = r.resolver.RefreshWritable(ctx) // The cached pool may still have a usable volume.
	}
	return photoid.ID{}, describeFailure(ctx, "upload", failure)
}

// confirmAttempt fails with errcode.Conflict, which casts no suspicion on the replicas.
func (u *upload) confirmAttempt(ctx context.Context, placement *clustermap.Placement, id photoid.ID) (photoid.ID, error) {
	err := u.confirm(ctx, id)
	if err == nil {
		return id, nil
	}
	u.startCancellation(resolver.View{Placement: placement, Addresses: u.Routes()}, id.Cookie)
	return photoid.ID{}, &errcode.Error{Code: errcode.Conflict, Reason: errcode.PeerUnconfirmed, Message: "the peer site has not confirmed the photo: " + err.Error()}
}

func validateUpload(content []byte, contentType string) error {
	switch {
	case len(content) == 0:
		return errcode.InvalidArgument.Errorf("photo content is empty")
	case len(content) > needle.MaxContentSize:
		return errcode.TooLarge.Errorf("photo has %d bytes, and no server accepts more than %d", len(content), needle.MaxContentSize)
	}
	return needle.ValidateContentType(contentType)
}

func (u *upload) uploadToVolume(ctx context.Context, view resolver.View) (photoid.ID, error) {
	request := protocol.UploadRequest{Volume: view.Placement.Volume, ContentType: u.contentType, Checksum: u.checksum}
	cancelIfSent := func() {
		if request.Cookie != 0 {
			u.startCancellation(view, request.Cookie)
		}
	}
	// The transport repeats a request whose connection breaks. No two transmissions share a cookie, so a
	// cancellation never matches the acknowledged one.
	renewCookie := func() error {
		cancelIfSent()
		if request.Cookie = photoid.NewCookie(); u.record != nil {
			u.recordErr = u.record(u.describeAttempt(request.Volume, request.Cookie))
		}
		return u.recordErr
	}
	replicas := view.ListReplicas()
	var id photoid.ID
	err := u.callWatched(ctx, replicas, u.plan.CountFailures(errcode.Unreachable), func(ctx context.Context) error {
		response, body, err := protocol.Upload.CallWithBody(ctx, u.config.Transport, replicas[0], &request, transport.Body{Parts: [][]byte{u.content}, BeforeSend: renewCookie})
		if err == nil {
			id = response.ID
			body.Release()
		}
		return err
	})
	if u.recordErr != nil {
		return photoid.ID{}, u.recordErr
	}
	u.resolver.ApplyCorrection(view.Placement, replicas[0], err)
	if err != nil && mayHaveWritten(err) {
		cancelIfSent()
	}
	return id, err
}
