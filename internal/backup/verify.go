package backup

import (
	"context"
	"errors"
	"io/fs"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// maxConcurrentVerificationCount bounds the volumes that are read at once, each with one segment in memory.
const maxConcurrentVerificationCount = 16

// Verification is the result of VerifyVolume.
type Verification struct {
	// PhotoCount and NeedleBytes total the intact needles that are not deleted.
	PhotoCount, NeedleBytes int64
	// Damage has an errcode.Corrupt for each damaged object.
	Damage []error
}

// VerifyVolumes reads every object of checkpoint's volumes, and calls onVolume, concurrently, with the result of each.
func (b *Backup) VerifyVolumes(ctx context.Context, checkpoint *Checkpoint, onVolume func(Verification)) error {
	return parallel.RunUntilError(ctx, checkpoint.ListVolumes(), maxConcurrentVerificationCount, func(ctx context.Context, record metadata.VolumeRecord) error {
		result, err := b.VerifyVolume(ctx, record)
		if err == nil {
			onVolume(result)
		}
		return err
	})
}

// segmentCheck is the result of the read of one segment.
type segmentCheck struct {
	damage error
	// isMissing is set if the object did not exist, which is no damage once a later commit has replaced it.
	isMissing bool
}

// VerifyVolume reads every object of a volume, also while its owner writes. An error means that it could not finish.
func (b *Backup) VerifyVolume(ctx context.Context, record metadata.VolumeRecord) (result Verification, err error) {
	checks := map[string]segmentCheck{}
	err = b.readVolume(ctx, record, func(current *snapshot) error {
		result = Verification{}
		if err := current.readIndex(ctx); err != nil {
			return err
		}
		var missingErr error
		for _, stored := range current.segments {
			check, wasChecked := checks[stored.Name]
			if !wasChecked {
				var err error
				if check, err = current.checkSegment(ctx, stored); err != nil {
					return err
				}
				if checks[stored.Name] = check; check.isMissing {
					missingErr = fs.ErrNotExist
				}
			}
			result.addSegment(current, stored, check.damage)
		}
		return missingErr
	})
	if errors.Is(err, errcode.Corrupt) && len(result.Damage) == 0 {
		result.Damage = []error{err}
	}
	if errors.Is(err, errcode.Corrupt) {
		return result, nil
	}
	return result, err
}

func (v *Verification) addSegment(current *snapshot, stored segment, damage error) {
	if damage != nil {
		v.Damage = append(v.Damage, damage)
		return
	}
	for _, listed := range stored.Needles {
		if !current.tombstones.IsGarbage(listed.ID) {
			v.PhotoCount++
			v.NeedleBytes += int64(listed.RecordSize)
		}
	}
}

func (s *snapshot) checkSegment(ctx context.Context, stored segment) (segmentCheck, error) {
	if err := context.Cause(ctx); err != nil {
		return segmentCheck{}, err
	}
	name := s.sequence.getDataName(stored.Name)
	records, err := s.readSegment(ctx, stored)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return segmentCheck{damage: s.sequence.newDamageError(name, "is missing"), isMissing: true}, nil
	case errors.Is(err, errcode.Corrupt):
		return segmentCheck{damage: err}, nil
	case err != nil:
		return segmentCheck{}, err
	}
	for _, listed := range stored.Needles {
		if _, _, err := needle.Verify(listed.ID, records[:listed.RecordSize]); err != nil {
			return segmentCheck{damage: s.sequence.newDamageError(name, "is corrupt: %v", err)}, nil
		}
		records = records[listed.RecordSize:]
	}
	return segmentCheck{}, nil
}
