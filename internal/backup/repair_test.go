package backup

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
)

func (f *fixture) verifyVolume() metadata.Verification {
	result, err := f.VerifyVolume(f.t.Context(), f.record, metadata.Verification{}, RunEveryStep)
	require.NoError(f.t, err)
	return result
}

// repairVolume does what a job does whose cluster lists listed, and which has the time to copy only copied.
func (f *fixture) repairVolume(listed, copied []testPhoto) {
	writer, err := f.OpenRepairWriter(f.t.Context(), f.record, slices.Collect(maps.Keys(f.verifyVolume().Damage)))
	require.NoError(f.t, err)
	var needles []volumesource.Needle
	for _, photo := range listed {
		needles = append(needles, photo.Needle)
	}
	writer.ExpectNeedles(needles)
	isIntact := writer.CollectIntactNeedles()
	f.writeSegment(writer, slices.DeleteFunc(slices.Clone(copied), func(photo testPhoto) bool { return isIntact[photo.ID] })...)
	f.commit(writer)
}

func TestRepairReplacesEveryDamagedOrMissingObject(t *testing.T) {
	photos := newPhotos(4)
	for _, pattern := range []string{"bellstore-backup", "*.copy", "lists/*.copy", "volumes/*/catalogs/*.copy", "volumes/*/catalogs/*", "volumes/*/data/*.index", "volumes/*/data/*.index*", "volumes/*/data/*.segment", "volumes/*/*/*"} {
		for _, damage := range []func(string) error{os.Remove, func(path string) error { return os.WriteFile(path, []byte("damaged"), 0o600) }} {
			f := newFixture(t)
			f.addPhotos(photos[:2]...)
			f.addPhotos(photos[2:]...)
			paths, err := filepath.Glob(filepath.Join(f.directory, pattern))
			require.NoError(t, err)
			for _, path := range paths {
				require.NoError(t, damage(path))
			}
			require.Error(t, f.findDamage(), pattern)

			checkpoint := f.readCheckpoint()
			require.NoError(t, f.RepairCommonObjects(t.Context(), checkpoint))
			require.NoError(t, f.CommitCheckpoint(t.Context(), checkpoint))
			f.repairVolume(photos, photos)
			require.NoError(t, f.findDamage(), pattern)
			f.checkContents(photos...)
			for path, contents := range f.readFiles() {
				assert.NotEqual(t, "damaged", string(contents), path)
			}
		}
	}
}

func TestPartialRepairHidesNoMissingNeedle(t *testing.T) {
	for _, pattern := range []string{"volumes/*/data/*.segment", "volumes/*/catalogs/*"} {
		f, photos := newFixture(t), newPhotos(3)
		f.addPhotos(photos...)
		paths, err := filepath.Glob(filepath.Join(f.directory, pattern))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		f.repairVolume(photos, photos[:1])
		f.erasePhotos(photos[2])
		assert.Len(t, f.verifyVolume().Damage, 1, pattern)
		volume := f.openSource()
		needles, _ := volume.ListNeedles()
		assert.Len(t, needles, len(photos))
		f.checkRead(volume.NewReader(nil), photos[0], nil)
		f.checkRead(volume.NewReader(nil), photos[1], errcode.Corrupt)

		f.addPhotos(photos[1])
		f.checkContents(photos[:2]...)
	}
}

func TestLostIndexIsNotReplacedByAnEmptyOne(t *testing.T) {
	f := newFixture(t)
	f.addPhotos(newPhotos(1)...)
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, volumesDirectory, testVolume.String(), "catalogs")))
	files := f.readFiles()
	writer, err := f.OpenRepairWriter(t.Context(), f.record, nil)
	require.NoError(t, err)
	_, err = writer.Commit(t.Context())
	require.Error(t, err)
	assert.Equal(t, files, f.readFiles())
}

func TestVerificationContinuesAcrossAGarbageRemoval(t *testing.T) {
	f, photos := newFixture(t), newPhotos(6)
	for pair := range slices.Chunk(photos, 2) {
		f.addPhotos(pair...)
	}
	require.NoError(t, os.Truncate(f.findFiles(photos[2])[0], 1))
	var result metadata.Verification
	partCount := 0
	for partCount == 0 || result.Cursor != "" {
		hasRead := false
		var err error
		result, err = f.VerifyVolume(t.Context(), f.record, result, func(size int64, step func()) bool {
			defer func() { hasRead = true }()
			return !hasRead && RunEveryStep(size, step)
		})
		require.NoError(t, err)
		if partCount++; partCount == 1 {
			f.erasePhotos(photos[0])
		}
	}
	assert.Equal(t, 4, partCount, "each segment is read once")
	assert.Equal(t, f.verifyVolume(), result)
	assert.EqualValues(t, 3, result.PhotoCount)
	assert.Len(t, result.Damage, 1)
}

func TestCheckpointOfAnInterruptedLeaderIsNoDamage(t *testing.T) {
	f := newFixture(t)
	f.addPhotos(newPhotos(1)...)
	name := f.getCheckpoints().getCommitName(f.readCheckpoint().Number + 1)
	require.NoError(t, f.readCheckpointBody(t.Context(), func(_ uint64, body *checkpointBody) error {
		return f.createObject(t.Context(), checkpointFormat, name, body)
	}))
	require.NoError(t, f.store.Remove(t.Context(), name+copySuffix))
	assert.NoError(t, f.findDamage())
}

func TestPausedWriterLeavesNoDeletedNeedle(t *testing.T) {
	for name, erase := range map[string]func(*fixture, testPhoto){
		"garbage removal": func(f *fixture, photo testPhoto) { f.erasePhotos(photo) },
		"retirement": func(f *fixture, _ testPhoto) {
			_, err := f.EraseVolume(t.Context(), f.record)
			require.NoError(t, err)
		},
	} {
		f, photos := newFixture(t), newPhotos(2)
		f.addPhotos(photos[0])
		paused := f.openWriter()
		erase(f, photos[1])
		f.writeSegment(paused, photos[1])
		_, err := paused.Commit(t.Context())
		require.ErrorIs(t, err, errcode.Conflict, name)
		require.NoError(t, f.RemoveOrphans(t.Context(), f.record))
		assert.Empty(t, f.findFiles(photos[1]), name)
		assert.Equal(t, name == "retirement", len(f.findFiles(photos[0])) == 0, name)
	}
}

func TestTruncatedSegmentThatNoRepairReplacesLosesItsDeletedNeedles(t *testing.T) {
	f, photos := newFixture(t), newPhotos(3)
	f.addPhotos(photos...)
	require.NoError(t, os.Truncate(f.findFiles(photos[0])[0], int64(photos[0].RecordSize+photos[1].RecordSize)))
	f.repairVolume(nil, nil)
	f.erasePhotos(photos[0])
	require.Empty(t, f.findFiles(photos[0]))
	require.Len(t, f.findFiles(photos[1]), 1)
	require.NotEmpty(t, f.verifyVolume().Damage, "the last photo is still missing")
}
