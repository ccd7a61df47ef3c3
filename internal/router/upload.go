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
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

const (
	// defaultUploadTimeout applies if the context has no deadline.
	defaultUploadTimeout = 2 * time.Minute
	// uploadRetryWindow is the time after which an upload stops waiting for a usable volume, and stops
	// retrying once it has made minUploadAttemptCount attempts, unless hasUnaffectedVolume. It covers a master failover.
	uploadRetryWindow     = 8 * time.Second
	minUploadAttemptCount = 4
	// maxUnreachableWait ends the wait for a volume sooner while no server answers at all.
	maxUnreachableWait = 2 * time.Second
	// No upload goes to a volume for as long as its failed attempt took, or half as long as that upload has
	// been retrying, within these bounds.
	minExclusionTime = 200 * time.Millisecond
	maxExclusionTime = 2 * time.Second
	// fullExclusionTime is long, because only a master removes a full volume from the pool.
	fullExclusionTime = 10 * time.Minute
	// firstAttemptAvoidanceTime is the time after a server's last failure for which first attempts avoid it too.
	firstAttemptAvoidanceTime = 10 * time.Second
	// maxOverloadCount is the number of errcode.Overloaded replies after which an upload fails.
	maxOverloadCount = 3
)

var (
	errNoWritableVolume = errors.New("no writable volume has 3 reachable replicas")
	errClusterIsFull    = errcode.OutOfSpace.Errorf("the cluster is full: add servers, or delete photos")
)

// upload is one call of Upload.
type upload struct {
	*Reader
	content     []byte
	contentType string
	checksum    uint32
	startTime   time.Time
	// failedAttemptCounts has an entry for each volume at which an attempt has failed.
	failedAttemptCounts map[clustermap.VolumeID]int
	// failedReplicaSets holds the replicas of each attempt that failed by the fault of one of them.
	failedReplicaSets [][]clustermap.ServerID
	// cancellations holds a channel for each abandoned attempt, which is closed when its cancellation ends.
	cancellations []chan struct{}
	// record is nil, or precedes each transmission. recordErr is its error, which ends the upload.
	record    func(Attempt) error
	recordErr error
}

// Upload stores content and returns its ID. It cancels each other attempt that may have left a copy.
func (r *Reader) Upload(ctx context.Context, content []byte, contentType string) (photoid.ID, error) {
	return r.UploadRecorded(ctx, content, contentType, nil)
}

// UploadRecorded is Upload with a call of record before each transmission. The last one is that of the returned ID.
func (r *Reader) UploadRecorded(ctx context.Context, content []byte, contentType string, record func(Attempt) error) (photoid.ID, error) {
	if err := validateUpload(content, contentType); err != nil {
		return photoid.ID{}, err
	}
	ctx, cancel := applyDefaultTimeout(ctx, defaultUploadTimeout)
	defer cancel()
	current := &upload{Reader: r, content: content, contentType: contentType, checksum: checksum.Compute(content), record: record}
	current.startTime, current.failedAttemptCounts = time.Now(), map[clustermap.VolumeID]int{}
	defer current.waitForCancellations(ctx)
	failureCounts := map[errcode.Code]int{}
	deadline := current.startTime.Add(uploadRetryWindow)
	var failure error
	for attemptCount := 0; attemptCount < minUploadAttemptCount || time.Now().Before(deadline) || current.hasUnaffectedVolume(); attemptCount++ {
		view, slot, err := current.admitUpload(ctx, deadline)
		if err != nil {
			if failure == nil || errors.Is(err, errcode.OutOfSpace) {
				failure = err
			}
			break
		}
		startTime := time.Now()
		id, err := current.uploadToVolume(ctx, view, failureCounts[errcode.Unreachable])
		slot.Release()
		// Few servers may be primaries, so the refusals of credentials are counted by attempt, and not by server.
		if err == nil || current.recordErr != nil || isFinal(err) && !errors.Is(err, errcode.Unauthorized) || errors.Is(err, errcode.TooLarge) {
			return id, err
		}
		failure = err
		if failureCounts[errcode.Classify(err)]++; ctx.Err() != nil || failureCounts[errcode.Overloaded] >= maxOverloadCount ||
			failureCounts[errcode.Unauthorized] > clustermap.ParityShardCount {
			break
		}
		r.excludeVolume(view.Placement.Volume, min(max(time.Since(startTime), time.Since(current.startTime)/2, minExclusionTime), maxExclusionTime))
		_ = r.resolver.RefreshWritable(ctx) // The cached pool may still have a usable volume.
	}
	return photoid.ID{}, describeFailure(ctx, "upload", failure)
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

func (u *upload) uploadToVolume(ctx context.Context, view resolver.View, retryCount int) (photoid.ID, error) {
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
	err := u.callWatched(ctx, replicas, retryCount, func(ctx context.Context) error {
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
	u.recordAttempt(view.Placement, err)
	u.resolver.ApplyCorrection(view.Placement, replicas[0], err)
	if err != nil && mayHaveWritten(err) {
		cancelIfSent()
	}
	return id, err
}

func (u *upload) recordAttempt(placement *clustermap.Placement, err error) {
	u.uploadFailures.recordAttempt(placement.Replicas, err)
	if err == nil {
		return
	}
	u.failedAttemptCounts[placement.Volume]++
	if errors.Is(err, errcode.VolumeFull) {
		u.excludeVolume(placement.Volume, fullExclusionTime)
	} else if isReplicaFault(err) {
		u.failedReplicaSets = append(u.failedReplicaSets, placement.Replicas)
	}
}
