package replica

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/flowcontrol"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/needlelog"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// VerifyNeedle checks the local copy of a needle, if there is one, and replaces a damaged copy from
// another replica. It blocks for at most one transfer timeout per replica.
func (s *Store) VerifyNeedle(id photoid.ID) {
	if r := s.getReplica(id.Volume); r != nil {
		s.verifyNeedle(context.Background(), r, id)
	}
}

// Scrub verifies a volume's log, if there is one, and replaces its damaged parts.
func (s *Store) Scrub(ctx context.Context, id clustermap.VolumeID, counter *progress.Counter) (corruptFileCount int, err error) {
	r := s.getReplica(id)
	if r == nil || r.file.directory == nil {
		return 0, nil
	}
	// runCheck returns when the directory fails, even if check hangs.
	runCheck := func(check func() (bool, error)) error {
		var wasDamaged atomic.Bool
		err := r.file.directory.RunLongOperation(func() error {
			isDamaged, err := check()
			wasDamaged.Store(isDamaged)
			return err
		})
		if wasDamaged.Load() {
			corruptFileCount = 1
		}
		return err
	}
	headerErr := runCheck(func() (bool, error) {
		r.log.DropCache()
		return s.verifyHeader(r)
	})
	entries := r.log.ListNeedles()
	for _, entry := range entries {
		counter.TotalBytes.Add(int64(entry.RecordSize))
	}
	for _, entry := range entries {
		finishStep, err := s.node.Pacer.StartStep(ctx, ioscheduler.GetJobClass(ctx))
		if err != nil {
			return corruptFileCount, err
		}
		err = runCheck(func() (bool, error) { return s.verifyNeedle(ctx, r, entry.ID), nil })
		if finishStep(); err != nil {
			return corruptFileCount, err
		}
		counter.DoneBytes.Add(int64(entry.RecordSize))
	}
	return corruptFileCount, headerErr
}

// verifyHeader checks that the next start would find the open file, with an intact header.
func (s *Store) verifyHeader(r *replica) (wasDamaged bool, err error) {
	if wasDamaged, err = r.log.RepairHeader(); err == nil {
		var isReplaced bool
		if isReplaced, err = r.log.DetectReplacement(r.file.directory.GetWatchedFS(), r.file.path); isReplaced && s.isOpen(r) && !r.isDropping.Load() {
			// The open file is still a source for the seal, and would be lost by a restart.
			s.node.Logger.Error("log has been removed or replaced, so its volume is sealed", "path", r.file.path)
			wasDamaged = true
		}
	}
	if r.file.reportError(err); wasDamaged {
		s.reportDamage(r)
	}
	return wasDamaged, err
}

// reportDamage follows each attempt to repair r. It requests a seal if damage remains, or if the device has a bad block.
func (s *Store) reportDamage(r *replica) {
	if status := r.log.GetStatus(0); status.IsDamaged || status.HasUnreadableBlock {
		r.isSealRequested.Store(true)
	}
	s.node.MarkChanged(r.volume)
	r.file.reportError(r.log.PersistDamage())
}

// verifyNeedle shares one check between the concurrent calls for a needle.
func (s *Store) verifyNeedle(ctx context.Context, r *replica, id photoid.ID) (wasDamaged bool) {
	_, damage, _ := r.verifications.Do(id.String(), func() (any, error) {
		damage := r.log.VerifyNeedle(id)
		if damage == nil || !s.isOpen(r) {
			return nil, nil
		}
		r.file.reportError(damage)
		// The process may end while healNeedle waits for a peer.
		r.file.reportError(r.log.PersistDamage())
		defer s.reportDamage(r)
		if err := s.healNeedle(ctx, r, id); err != nil {
			s.node.Logger.Error("cannot replace a damaged needle", "needle", id, "damage", damage, "error", err)
		} else {
			s.metrics.healedNeedles.Inc()
			s.node.Logger.Warn("replaced a damaged needle", "needle", id, "damage", damage)
		}
		return nil, damage
	})
	return damage != nil
}

// checkReadable reads a part of the record of id before it is sent. An error of sendfile can only close the connection,
// so a seal or a catch-up would take a bad block for a network failure, and retry it forever.
func (s *Store) checkReadable(ctx context.Context, id photoid.ID, section vfs.Section) error {
	for part, endOffset := section, section.Offset+section.Length; part.Offset < endOffset; part.Offset += part.Length {
		part.Length = min(endOffset-part.Offset, vfs.MaxLoadSize)
		contents, err := part.LoadAndRead(ctx)
		if r := s.getReplica(id.Volume); r != nil && needlelog.IsDamage(err) {
			r.log.RecordCheck(id, part, err)
			r.file.reportError(err)
			s.reportDamage(r)
			return errcode.Corrupt.Errorf("read needle %s: %v", id.Redacted(), err)
		} else if err != nil {
			return err
		}
		contents.Release()
		part.Class = ioscheduler.Required // Only the first part may be refused.
	}
	return nil
}

// healNeedle appends a peer's copy. A frozen log allows that, because its set of needles stays the same.
func (s *Store) healNeedle(ctx context.Context, r *replica, id photoid.ID) (failures error) {
	placement := s.getListedPlacement(r.volume)
	if placement == nil {
		return errors.New("placement lists no replicas")
	}
	record, _ := r.log.Find(id)
	for _, peer := range s.listPeers(placement) {
		err := s.copyNeedle(ctx, r, peer, id, record.Length)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// copyNeedle durably appends the verified copy of a needle on peer.
func (s *Store) copyNeedle(ctx context.Context, r *replica, peer transport.Peer, id photoid.ID, recordSize int64) error {
	ctx, recordProgress, cancel := flowcontrol.WithIdleTimeout(ctx, getTransferTimeout(maxConcurrentFetches*recordSize))
	defer cancel()
	request := &protocol.FetchNeedleRequest{ID: id, Class: ioscheduler.UrgentRepair}
	_, record, err := protocol.FetchNeedle.CallWithBody(ctx, s.node.Client, peer, request, transport.Body{OnReplyBytes: func(int) { recordProgress() }})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer record.Release()
	return s.reportAppend(r, r.log.AppendRecord(id, record.Bytes))
}
