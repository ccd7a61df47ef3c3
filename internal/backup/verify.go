package backup

import (
	"context"
	"errors"
	"io/fs"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// maxConcurrentVerificationCount bounds the volumes that are read at once, each with one segment in memory.
const maxConcurrentVerificationCount = 16

// Verification describes a volume, or the objects that belong to none.
type Verification struct {
	// PhotoCount and NeedleBytes total the undeleted needles of the intact segments.
	PhotoCount, NeedleBytes int64
	// Damage has an errcode.Corrupt for each damaged object.
	Damage []error
}

// verifier checks the objects of one sequence. It starts again with each later commit that replaces one of them.
type verifier struct {
	*Backup
	Verification
	// damage holds the result of each object that has been read, which is nil if it is intact.
	damage map[string]error
	// err is the first failure that proves no damage, or else fs.ErrNotExist if an object is newly missing.
	err error
}

func (b *Backup) newVerifier() *verifier { return &verifier{Backup: b, damage: map[string]error{}} }

func (v *verifier) startCommit() { v.Verification, v.err = Verification{}, nil }

// checkObject calls read unless the object has been read before, and reports whether it is intact.
func (v *verifier) checkObject(ctx context.Context, name string, read func() error) bool {
	damage, wasRead := v.damage[name]
	if !wasRead {
		if v.err != nil && !errors.Is(v.err, fs.ErrNotExist) {
			return false
		}
		switch damage = errors.Join(context.Cause(ctx), read()); {
		case errors.Is(damage, fs.ErrNotExist):
			damage, v.err = v.newDamageError(name, "is missing"), fs.ErrNotExist
		case damage != nil && !errors.Is(damage, errcode.Corrupt):
			v.err = damage
			return false
		}
		v.damage[name] = damage
	}
	if damage != nil {
		v.Damage = append(v.Damage, damage)
	}
	return damage == nil
}

// checkCopies accepts a missing second copy unless needsCopy is set, because a writer may have stopped before it.
func (v *verifier) checkCopies(ctx context.Context, name string, needsCopy bool, decode decoder) {
	v.checkObject(ctx, name, func() error { return v.readCopy(ctx, name, decode) })
	v.checkObject(ctx, name+copySuffix, func() error {
		if err := v.readCopy(ctx, name+copySuffix, decode); needsCopy || !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func (v *verifier) checkData(ctx context.Context, owner sequence, format fileheader.Format, baseName string) {
	if name := owner.getDataName(baseName); baseName != "" {
		v.checkCopies(ctx, name, true, v.newDecoder(format, name, nil))
	}
}

// finish takes the result of the read of the sequence.
func (v *verifier) finish(err error) (Verification, error) {
	if !errors.Is(err, errcode.Corrupt) {
		return v.Verification, err
	}
	if len(v.Damage) == 0 {
		v.Damage = []error{err}
	}
	return v.Verification, nil
}

// VerifyCheckpoint reads both copies of the marker, of the newest checkpoint and of its lists. An error means that it could not finish.
func (b *Backup) VerifyCheckpoint(ctx context.Context) (Verification, error) {
	v, checkpoints := b.newVerifier(), b.getCheckpoints()
	return v.finish(b.readCheckpointBody(ctx, func(number uint64, body *checkpointBody) error {
		v.startCommit()
		v.checkCopies(ctx, markerName, true, b.newMarkerDecoder(new(marker)))
		v.checkCopies(ctx, checkpoints.getCommitName(number), false, b.newDecoder(checkpointFormat, checkpoints.getCommitName(number), nil))
		v.checkData(ctx, checkpoints, volumeListFormat, body.ListName)
		v.checkData(ctx, checkpoints, volumeListFormat, body.ChangesName)
		return v.err
	}))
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

// VerifyVolume reads every object of a volume, also while its owner writes. An error means that it could not finish.
func (b *Backup) VerifyVolume(ctx context.Context, record metadata.VolumeRecord) (Verification, error) {
	v := b.newVerifier()
	return v.finish(b.readVolume(ctx, record, func(current *snapshot) error {
		if v.startCommit(); current.number == 0 {
			return nil
		}
		if err := current.readIndex(ctx); err != nil {
			return err
		}
		name := current.sequence.getCommitName(current.number)
		v.checkCopies(ctx, name, current.number == record.CatalogNumber, b.newDecoder(catalogFormat, name, nil))
		v.checkData(ctx, current.sequence, indexFormat, current.IndexName)
		for _, stored := range current.segments {
			if v.checkObject(ctx, current.sequence.getDataName(stored.Name), func() error { return current.verifySegment(ctx, stored) }) {
				v.countNeedles(current, stored)
			}
		}
		return v.err
	}))
}

func (v *Verification) countNeedles(current *snapshot, stored segment) {
	for _, listed := range stored.Needles {
		if !current.tombstones.IsGarbage(listed.ID) {
			v.PhotoCount++
			v.NeedleBytes += int64(listed.RecordSize)
		}
	}
}

func (s *snapshot) verifySegment(ctx context.Context, stored segment) error {
	records, err := s.readSegment(ctx, stored)
	if err != nil {
		return err
	}
	for _, listed := range stored.Needles {
		if _, _, err := needle.Verify(listed.ID, records[:listed.RecordSize]); err != nil {
			return s.sequence.newDamageError(s.sequence.getDataName(stored.Name), "is corrupt: %v", err)
		}
		records = records[listed.RecordSize:]
	}
	return nil
}
