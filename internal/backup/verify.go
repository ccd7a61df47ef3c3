package backup

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// verifier checks the objects of one sequence. It starts again with each later commit that replaces one of them.
type verifier struct {
	*Backup
	metadata.Verification
	// damage holds the result of each object that has been read, which is nil if it is intact.
	damage map[string]error
	// err is the first failure that proves no damage, or else fs.ErrNotExist if an object is newly missing.
	err error
}

func (b *Backup) newVerifier() *verifier { return &verifier{Backup: b, damage: map[string]error{}} }

func (v *verifier) startCommit() {
	v.Verification, v.err = metadata.Verification{Damage: map[string]string{}}, nil
}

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
		v.Damage[name] = damage.Error()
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
func (v *verifier) finish(err error) (metadata.Verification, error) {
	if !errors.Is(err, errcode.Corrupt) {
		return v.Verification, err
	}
	if len(v.Damage) == 0 {
		v.Damage = map[string]string{"": err.Error()}
	}
	return v.Verification, nil
}

// Summarize reads the newest checkpoint, and verifies both copies of the objects that belong to no volume.
func (b *Backup) Summarize(ctx context.Context) (*metadata.Summary, error) {
	checkpoint, err := b.ReadCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	summary := &metadata.Summary{
		URL: b.url, Checkpoint: b.GetCheckpointID(checkpoint), Owner: checkpoint.Owner, CoveredTime: checkpoint.GetCoveredTime(), Volumes: checkpoint.ListUnretiredVolumes(),
		HasFirstCopy: checkpoint.HasFirstCopy,
	}
	summary.Verification, err = b.verifyCheckpoint(ctx)
	return summary, err
}

func (b *Backup) verifyCheckpoint(ctx context.Context) (metadata.Verification, error) {
	v, checkpoints := b.newVerifier(), b.getCheckpoints()
	return v.finish(b.readCheckpointBody(ctx, func(number uint64, body *checkpointBody) error {
		// A writer removes the previous commit only after it has created both copies.
		_, names, err := checkpoints.findNewest(ctx)
		if err != nil {
			return err
		}
		needsCopy := number > 1 && !slices.ContainsFunc(names, func(name string) bool { return parseNumber(name) == number-1 })
		v.startCommit()
		v.checkCopies(ctx, markerName, true, b.newMarkerDecoder(new(marker)))
		v.checkCopies(ctx, checkpoints.getCommitName(number), needsCopy, b.newDecoder(checkpointFormat, checkpoints.getCommitName(number), nil))
		v.checkData(ctx, checkpoints, volumeListFormat, body.ListName)
		v.checkData(ctx, checkpoints, volumeListFormat, body.ChangesName)
		return v.err
	}))
}

// StepRunner calls step, which moves size bytes, and reports whether it has. It lets the caller pace the work, and end it.
type StepRunner func(size int64, step func()) bool

// RunEveryStep is a StepRunner without pacing or a time limit.
func RunEveryStep(_ int64, step func()) bool {
	step()
	return true
}

// VerifyVolume reads the objects of a volume, also while its owner writes. It continues previous, which is zero at first, and
// sets the cursor if runStep refuses a segment. An error means that it could not read an object.
func (b *Backup) VerifyVolume(ctx context.Context, record metadata.VolumeRecord, previous metadata.Verification, runStep StepRunner) (metadata.Verification, error) {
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
		v.checkSegments(ctx, current, previous, runStep)
		return v.err
	}))
}

// checkSegments takes the segments in the order of their names, in which those of a later commit follow any cursor.
func (v *verifier) checkSegments(ctx context.Context, current *snapshot, previous metadata.Verification, runStep StepRunner) {
	slices.SortFunc(current.segments, func(a, b segment) int { return strings.Compare(a.Name, b.Name) })
	cursor, isCounted := previous.Cursor, map[photoid.ID]bool{}
	for _, stored := range current.segments {
		name := current.sequence.getDataName(stored.Name)
		message, wasDamaged := previous.Damage[name]
		isIntact := !wasDamaged
		check := func() {
			isIntact = v.checkObject(ctx, name, func() error { return current.verifySegment(ctx, stored) })
		}
		switch {
		case wasDamaged:
			v.Damage[name] = message
		case stored.Name <= previous.Cursor:
		case !runStep(min(stored.getSize(), MaxSegmentSize), check):
			// The cursor is not empty, also if a later commit has replaced the segments that were read.
			v.Cursor = max(cursor, "0")
			return
		}
		cursor = max(cursor, stored.Name)
		for _, listed := range stored.Needles {
			if isIntact && !isCounted[listed.ID] && !current.tombstones.IsGarbage(listed.ID) {
				isCounted[listed.ID] = true
				v.PhotoCount++
				v.NeedleBytes += int64(listed.RecordSize)
			}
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
