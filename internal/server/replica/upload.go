package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/flowcontrol"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// A peer has stalled if a transfer has not advanced for baseTransferTimeout plus the time to store its bytes at 10 MB/s.
	baseTransferTimeout    = 2 * time.Second
	transferTimeoutPerByte = 100 * time.Nanosecond
	// minStallDuration is the shortest timed-out replication that marks the secondary as unresponsive.
	minStallDuration = 500 * time.Millisecond
	// catchUpGracePeriod is the age of a replica up to which an upload waits for its recovery. An
	// older one probably lacks a peer, so the upload fails at once.
	catchUpGracePeriod = time.Second
	// permitTimeout covers the gap between two heartbeats in a cluster of 500 servers. The caller then tries another volume.
	permitTimeout      = 250 * time.Millisecond
	permitPollInterval = 5 * time.Millisecond
)

func getTransferTimeout(byteCount int64) time.Duration {
	return baseTransferTimeout + time.Duration(byteCount)*transferTimeoutPerByte
}

func (s *Store) handleUpload(ctx context.Context, call *transport.Call, request *protocol.UploadRequest) (*protocol.UploadResponse, error) {
	size := len(call.GetBodyBytes())
	id, err := s.storeWithTimeout(call, func(content []byte, recordProgress func()) (photoid.ID, error) {
		return s.storeUpload(ctx, request, content, recordProgress)
	})
	if err != nil {
		s.metrics.uploadErrors.WithLabelValues(string(errcode.Classify(err))).Inc()
		return nil, s.node.AttachRoute(request.Volume, err)
	}
	s.uploadCount.Add(1)
	s.metrics.uploads.Inc()
	s.metrics.uploadBytes.Add(float64(size))
	return &protocol.UploadResponse{ID: id}, nil
}

func (s *Store) storeUpload(ctx context.Context, request *protocol.UploadRequest, content []byte, recordProgress func()) (photoid.ID, error) {
	if int64(len(content)) > s.maxPhotoSize {
		return photoid.ID{}, errcode.TooLarge.Errorf("photo has %d bytes, limit is %d", len(content), s.maxPhotoSize)
	}
	if err := s.probeUnresponsiveReplicas(ctx, request.Volume); err != nil {
		return photoid.ID{}, err
	}
	slot, err := s.admitAppend(ctx, content)
	if err != nil {
		return photoid.ID{}, err
	}
	var replications errgroup.Group
	r, header, err := s.appendAsPrimary(ctx, slot, request, content, &replications, recordProgress)
	// Secondaries need the same class. Primaries that held it while they wait would starve each other.
	slot.release()
	if err = cmp.Or(err, replications.Wait()); r == nil {
		return photoid.ID{}, err
	}
	r.activeUploadCount.Add(-1)
	s.scheduleReport(r, false)
	if err == nil && !s.isOpen(r) {
		// A peer may have merged the log that replaces r, which lacks the needle.
		err = s.newRecoveringError(r.volume)
	}
	if err == nil {
		err = s.requireUploadMark(ctx, r)
	}
	if err == nil {
		err = s.checkPermit(r.volume)
	}
	isDeleted := false
	if err == nil {
		isDeleted, err = s.members.IsDeleted(header.ID)
	}
	if isDeleted {
		// Only an uploader that has chosen the cookie can know the ID this early.
		err = errcode.Unavailable.Errorf("photo %s was deleted before its upload had finished", header.ID.Redacted())
	}
	if err == nil {
		return header.ID, nil
	}
	// The caller cancels the attempt too, so that the needle is erased if either process survives.
	s.members.StartDelete(header.ID, uint32(header.RecordSize()))
	failure := errcode.Convert(err)
	failure.MayHaveWritten = true
	return photoid.ID{}, failure
}

// requireUploadMark precedes every acknowledgement, so a volume without the mark is empty even if no replica answers.
func (s *Store) requireUploadMark(ctx context.Context, r *replica) error {
	if r.isUploadMarkStored.Load() {
		return nil
	}
	if err := s.members.StoreUploadMark(ctx, r.volume); err != nil {
		return errcode.Unavailable.Errorf("store the upload mark of volume %s: %v", r.volume, err)
	}
	r.isUploadMarkStored.Store(true)
	return nil
}

// probeUnresponsiveReplicas fails an upload before any write if another replica does not reply. The peer table
// alone is not enough, because a server that is only slow can count as unresponsive too.
func (s *Store) probeUnresponsiveReplicas(ctx context.Context, id clustermap.VolumeID) error {
	placement, err := s.getWritablePlacement(id)
	if err != nil {
		return err
	}
	for _, peer := range s.listPeers(placement) {
		if s.node.Client.Peers.IsUnresponsive(peer.Address) && s.node.Client.Probe(ctx, peer.Address, baseTransferTimeout) != nil {
			return errcode.Unavailable.Errorf("replica %s of volume %s is not responding", peer.ID, id)
		}
	}
	return nil
}

// appendAsPrimary returns once the needle is synced here. The caller waits for replications, which
// use content, even after an error. The replica is nil if nothing was written. Otherwise the caller
// decrements its activeUploadCount.
func (s *Store) appendAsPrimary(
	ctx context.Context, slot appendSlot, request *protocol.UploadRequest, content []byte, replications *errgroup.Group, recordProgress func(),
) (*replica, needle.Header, error) {
	id := photoid.ID{Volume: request.Volume, Cookie: cmp.Or(request.Cookie, photoid.NewCookie()), Checksum: request.Checksum}
	header, err := buildHeader(id, request.ContentType, content)
	if err != nil {
		return nil, needle.Header{}, err
	}
	secondaries, err := s.checkPrimary(ctx, request.Volume)
	if err != nil {
		return nil, needle.Header{}, err
	}
	var primary *replica
	err = s.appendIfWritable(ctx, slot, request.Volume, func(r *replica, sizeLimit int64) error {
		r.activeUploadCount.Add(1)
		// The needle is written inside the barrier before it is sent. A secondary that confirms it and
		// then loses it therefore finds it in this log's next listing.
		pending, err := r.log.StartAppendWithNewKey(header, content, sizeLimit)
		if pending == nil {
			r.activeUploadCount.Add(-1)
			return err
		}
		if primary, header.ID = r, pending.ID(); err != nil {
			return err
		}
		for _, secondary := range secondaries {
			replications.Go(func() error {
				parallel.GrowStack()
				return s.replicateNeedle(ctx, secondary, header, content, recordProgress)
			})
		}
		return pending.Commit()
	})
	return primary, header, err
}

// checkPrimary returns the secondaries if the server is the primary and reaches a quorum.
func (s *Store) checkPrimary(ctx context.Context, id clustermap.VolumeID) ([]transport.Peer, error) {
	placement, err := s.getWritablePlacement(id)
	if err != nil {
		return nil, err
	}
	if placement.Replicas[0] != s.node.ID || placement.Origin != 0 {
		return nil, errcode.Moved.Errorf("server %s is not the primary of volume %s", s.node.ID, id)
	}
	// The server's own time is enough here: if its clock was frozen, the secondaries still check their freeze marks.
	if err := s.members.WaitForUploadBarrier(ctx, id); err != nil {
		return nil, err
	}
	if s.members.MustDelayFirstUpload(id) {
		return nil, errcode.Conflict.Errorf("volume %s is new, and a member has not caught up", id)
	}
	return s.listPeers(placement), nil
}

func (s *Store) getWritablePlacement(id clustermap.VolumeID) (*clustermap.Placement, error) {
	placement := s.members.GetPlacement(id)
	if err := replication.CheckFreezeMark(placement); err != nil {
		return nil, err
	}
	if placement == nil || !placement.HasReplica(s.node.ID) {
		return nil, s.newNoLogError(id)
	}
	if s.members.HasSealMark(id) {
		return nil, errcode.Conflict.Errorf("volume %s has a seal mark and takes no uploads", id)
	}
	return placement, nil
}

// appendIfWritable calls appendNeedle inside the barrier, if the replica is caught up, has a permit, and is neither stalled nor frozen.
func (s *Store) appendIfWritable(ctx context.Context, slot appendSlot, id clustermap.VolumeID, appendNeedle func(r *replica, sizeLimit int64) error) error {
	r, err := s.getOrCreateReplica(id)
	if err != nil {
		return err
	}
	if !r.waitUntilCaughtUp(ctx) {
		return s.newRecoveringError(id)
	}
	if err := s.waitForPermit(ctx, id); err != nil {
		return err
	}
	if r.stalledAppendCount.Load() > 0 {
		return errcode.Unavailable.Errorf("log of volume %s on server %s has a stalled append", id, s.node.ID)
	}
	stopWatchdog := slot.startWatchdog(r)
	defer stopWatchdog()
	r.barrier.RLock()
	defer r.barrier.RUnlock()
	placement, err := s.getWritablePlacement(id)
	if err != nil {
		return err
	}
	return s.reportAppend(r, appendNeedle(r, placement.SizeLimit))
}

// checkPermit runs on every replica after its sync, so the expiry of any one permit ends the acknowledgements.
func (s *Store) checkPermit(id clustermap.VolumeID) error {
	if s.node.HasUploadPermit(id) {
		return nil
	}
	// A freeze also revokes the permit, and its error corrects the caller's route.
	return cmp.Or(replication.CheckFreezeMark(s.members.GetPlacement(id)),
		errcode.Unavailable.Errorf("server %s has no upload permit from the leader for volume %s", s.node.ID, id))
}

// waitForPermit asks for a heartbeat, whose response brings the first permit of a new volume or after a start.
func (s *Store) waitForPermit(ctx context.Context, id clustermap.VolumeID) error {
	if s.node.HasUploadPermit(id) {
		return nil
	}
	s.node.MarkChanged(id)
	return wait.Retry(ctx, permitTimeout, permitPollInterval, func() (bool, error) {
		err := s.checkPermit(id)
		return errors.Is(err, errcode.Unavailable), err
	})
}

func (r *replica) waitUntilCaughtUp(ctx context.Context) bool {
	if !r.isCaughtUp() {
		wait.Signal(r.caughtUp).Wait(ctx, catchUpGracePeriod-time.Since(r.openTime))
	}
	return r.isCaughtUp()
}

// startReplication returns the context and the body of a call that fails only without progress. A small needle shows
// none, and its deadline lets an overloaded secondary drop it.
func startReplication(parent context.Context, content []byte, onProgress func()) (context.Context, context.CancelFunc, transport.Body) {
	timeout, body := getTransferTimeout(int64(len(content))), transport.Body{Parts: [][]byte{content}}
	if len(content) <= transport.SentPartSize {
		ctx, cancel := context.WithTimeout(parent, timeout)
		return ctx, cancel, body
	}
	ctx, recordProgress, cancel := flowcontrol.WithIdleTimeout(parent, timeout)
	body.OnSentPart = func() {
		recordProgress()
		onProgress()
	}
	return ctx, cancel, body
}

func (s *Store) replicateNeedle(ctx context.Context, secondary transport.Peer, header needle.Header, content []byte, onProgress func()) error {
	callCtx, cancel, body := startReplication(ctx, content, onProgress)
	defer cancel()
	request := &protocol.ReplicateRequest{ID: header.ID, ContentType: header.ContentType, Primary: s.node.ID, PrimaryVersion: s.node.Self().Version}
	startTime := time.Now()
	_, reply, err := protocol.Replicate.CallWithBody(callCtx, s.node.Client, secondary, request, body)
	if err == nil {
		reply.Release()
		return nil
	}
	if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(callCtx), err)
	}
	// The caller's deadline may come first. A very short one says nothing about the secondary.
	if errors.Is(err, context.DeadlineExceeded) && time.Since(startTime) >= minStallDuration {
		s.node.Client.Peers.MarkFailed(secondary.Address)
	}
	switch failure := errcode.Convert(err); failure.Code {
	case errcode.Conflict:
		return errors.Join(err, s.applyFreezeMark(failure.Route))
	case errcode.Overloaded, errcode.OutOfSpace:
		return fmt.Errorf("replica %s: %w", secondary.ID, err)
	default:
		// Other codes would make the caller blame the primary or its own request.
		return errcode.Unavailable.Errorf("replica %s: %v", secondary.ID, err)
	}
}

func (s *Store) handleReplicate(ctx context.Context, call *transport.Call, request *protocol.ReplicateRequest) (*protocol.Empty, error) {
	_, err := s.storeWithTimeout(call, func(content []byte, _ func()) (photoid.ID, error) {
		return request.ID, s.appendAsSecondary(ctx, request, content)
	})
	if err != nil {
		failure := errcode.Convert(err)
		failure.Route = s.getCommittedRoute(request.ID.Volume)
		return nil, failure
	}
	return nil, nil
}

func (s *Store) appendAsSecondary(ctx context.Context, request *protocol.ReplicateRequest, content []byte) error {
	slot, err := s.admitAppend(ctx, content)
	if err != nil {
		return err
	}
	defer slot.release()
	header, err := buildHeader(request.ID, request.ContentType, content)
	if err != nil {
		return err
	}
	err = s.appendIfWritable(ctx, slot, request.ID.Volume, func(r *replica, _ int64) error {
		// A later boot of the primary names itself before it lists this log, which takes the barrier.
		if err := s.node.Map.CheckBoot(request.Primary, request.PrimaryVersion); err != nil {
			return errcode.Unavailable.Errorf("%v", err)
		}
		if _, found := r.log.Find(request.ID); found {
			return nil
		}
		return r.log.Append(header, content)
	})
	if err != nil {
		return err
	}
	return s.checkPermit(request.ID.Volume)
}

// buildHeader validates a photo. It makes the server's only pass over content.
func buildHeader(id photoid.ID, contentType string, content []byte) (needle.Header, error) {
	if err := needle.ValidateContentType(contentType); err != nil {
		return needle.Header{}, err
	}
	switch {
	case len(content) == 0:
		return needle.Header{}, errcode.InvalidArgument.Errorf("photo is empty")
	case checksum.Compute(content) != id.Checksum:
		return needle.Header{}, errcode.Corrupt.Errorf("received content of %d bytes fails its checksum", len(content))
	}
	return needle.Header{ID: id, ContentSize: uint32(len(content)), ContentType: contentType}, nil
}
