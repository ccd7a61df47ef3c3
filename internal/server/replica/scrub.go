package replica

import (
	"context"
	"errors"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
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
	if r == nil {
		return 0, nil
	}
	r.log.DropCache()
	wasDamaged, repairErr := r.log.RepairHeader()
	isReplaced, err := r.log.DetectReplacement(s.node.Directories.FS, r.file.path)
	err = errors.Join(repairErr, err)
	r.file.reportError(err)
	if isReplaced && s.isOpen(r) {
		// The open file is still a source for the seal, and would be lost by a restart.
		s.node.Logger.Error("log has been removed or replaced, so its volume is sealed", "path", r.file.path)
		wasDamaged = true
		r.isSealRequested.Store(true)
		s.node.MarkChanged(id)
	}
	entries := r.log.ListNeedles()
	for _, entry := range entries {
		counter.TotalBytes.Add(int64(entry.RecordSize))
	}
	for _, entry := range entries {
		finishStep, err := s.node.Pacer.StartStep(ctx, ioscheduler.Scrub)
		if err != nil {
			return 0, err
		}
		wasDamaged = s.verifyNeedle(ctx, r, entry.ID) || wasDamaged
		finishStep()
		counter.DoneBytes.Add(int64(entry.RecordSize))
	}
	if wasDamaged {
		corruptFileCount = 1
	}
	return corruptFileCount, err
}

// verifyNeedle shares one check between the concurrent calls for a needle.
func (s *Store) verifyNeedle(ctx context.Context, r *replica, id photoid.ID) (wasDamaged bool) {
	_, damage, _ := r.verifications.Do(id.String(), func() (any, error) {
		damage := r.log.VerifyNeedle(id)
		if damage == nil || !s.isOpen(r) {
			return nil, nil
		}
		r.file.reportError(damage)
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
	ctx, cancel := context.WithTimeout(ctx, getTransferTimeout(maxConcurrentFetches*recordSize))
	defer cancel()
	request := &protocol.FetchNeedleRequest{ID: id, Class: ioscheduler.UrgentRepair}
	_, record, err := protocol.FetchNeedle.CallWithBody(ctx, s.node.Client, peer, request, transport.Body{})
	if err != nil {
		return err
	}
	defer record.Release()
	return s.reportAppend(r, r.log.AppendRecord(id, record.Bytes))
}
