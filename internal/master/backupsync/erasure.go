package backupsync

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// erasure removes the needles of retired volumes. No server has such a volume, and no byte is copied, so the leader does it.
type erasure struct {
	volumes   []clustermap.VolumeID
	startTime time.Time
	// done is closed once erased and err are final.
	done   chan struct{}
	erased []metadata.VolumeRecord
	err    error
}

func (e *erasure) hasVolume(id clustermap.VolumeID) bool {
	return e != nil && slices.Contains(e.volumes, id)
}

// retireVolume makes every needle of a listed volume garbage.
func (s *session) retireVolume(record metadata.VolumeRecord) {
	if record.Volume == 0 || record.IsRetired {
		return
	}
	if record.IsRetired, record.Version = true, (metadata.Version{}); record.GarbageTime == 0 {
		record.GarbageTime = time.Now().Unix()
	}
	s.checkpoint.SetVolume(record)
	s.garbageCheckTime = getEarlier(s.garbageCheckTime, s.getGarbageExpiryTime(record))
}

// startErasure takes records that a committed checkpoint has as retired, so that no restore misses their objects.
func (s *session) startErasure(ctx context.Context, records []metadata.VolumeRecord) {
	if len(records) == 0 || s.erasure != nil {
		return
	}
	started, checkpoint := &erasure{startTime: time.Now(), done: make(chan struct{})}, s.getCheckpointID()
	for _, record := range records {
		started.volumes = append(started.volumes, record.Volume)
	}
	s.erasure = started
	s.jobs.Go(func() {
		defer close(started.done)
		for _, record := range records {
			var erased metadata.VolumeRecord
			if err := s.useBackup(ctx, s.backupID, func(ctx context.Context, opened *backup.Backup) (err error) {
				if err = opened.CheckWriter(ctx, checkpoint); err == nil {
					erased, err = opened.EraseVolume(ctx, record)
				}
				return err
			}); err != nil {
				started.err = fmt.Errorf("erase retired volume %s: %w", record.Volume, err)
			} else {
				started.erased = append(started.erased, erased)
			}
		}
	})
}

func (s *session) recordFinishedErasure() {
	if s.erasure == nil {
		return
	}
	select {
	case <-s.erasure.done:
	default:
		return
	}
	for _, erased := range s.erasure.erased {
		erased.GarbageTime, erased.IsRetired = 0, s.checkpoint.GetVolume(erased.Volume).IsRetired
		s.checkpoint.SetVolume(erased)
	}
	if err := s.erasure.err; err != nil {
		s.erasureFailure.recordAttempt(s.erasure.startTime, err.Error(), false)
	} else {
		s.erasureFailure = failure{}
	}
	s.erasure, s.garbageCheckTime = nil, time.Time{}
}
