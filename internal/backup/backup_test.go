package backup

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
)

func TestInitializeChangesNoExistingData(t *testing.T) {
	f := newFixture(t)
	f.addPhotos(newPhotos(1)...)
	files := f.readFiles()
	require.NoError(t, Initialize(t.Context(), f.getLocation(), testCluster))
	assert.ErrorContains(t, Initialize(t.Context(), f.getLocation(), testCluster+1), "belongs to cluster 0000000000000009")
	assert.Equal(t, files, f.readFiles())

	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "checkpoints")))
	assert.ErrorIs(t, Initialize(t.Context(), f.getLocation(), testCluster), errcode.Corrupt)
	require.NoError(t, os.Remove(filepath.Join(f.directory, markerName)))
	require.NoError(t, os.Remove(filepath.Join(f.directory, markerName+copySuffix)))
	files = f.readFiles()
	assert.ErrorContains(t, Initialize(t.Context(), f.getLocation(), testCluster), "is not empty")
	assert.Equal(t, files, f.readFiles())
}

func TestInitializeResumesAfterTheMarker(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "checkpoints")))
	require.Error(t, Initialize(t.Context(), f.getLocation(), testCluster+1))
	require.NoError(t, Initialize(t.Context(), f.getLocation(), testCluster))
	assert.ErrorContains(t, CheckComplete("", f.readCheckpoint().HasFirstCopy), "is incomplete")
}

func TestOpenRefusesAMissingOrAnotherBackup(t *testing.T) {
	for _, directory := range []string{t.TempDir(), filepath.Join(t.TempDir(), "missing")} {
		_, err := Open(t.Context(), objectstore.Directory(directory), 0)
		assert.ErrorIs(t, err, ErrMissing)
	}
	f := newFixture(t)
	_, err := Open(t.Context(), f.getLocation(), f.ID+1)
	assert.ErrorIs(t, err, errcode.Conflict)
}

func TestGarbageRemovalErasesDeletedBytesAndThoseOfAnInterruptedJob(t *testing.T) {
	f, photos := newFixture(t), newPhotos(6)
	f.addPhotos(photos[:4]...)
	f.addPhotos(photos[4])
	f.writeSegment(f.openWriter(), photos[5])
	f.checkContents(photos[:5]...)

	f.erasePhotos(photos[1], photos[4], photos[5])
	f.checkContents(photos[0], photos[2], photos[3])
	for _, photo := range []testPhoto{photos[1], photos[4], photos[5]} {
		assert.Empty(t, f.findFiles(photo))
	}
	assert.Len(t, f.readFiles(), 11, "a segment, and two copies each of the marker, a checkpoint, a list, a catalog and an index")
}

func TestWriterStoresNoMarks(t *testing.T) {
	f, photo := newFixture(t), newPhotos(1)[0]
	expected := []tombstone.Tombstone{tombstone.New(photo.ID, photo.RecordSize), tombstone.NewCancellation(photo.ID, photo.RecordSize)}
	writer := f.openWriter()
	writer.AddTombstones(append([]tombstone.Tombstone{{}, {Key: 0xE0000000}}, expected...))
	f.commit(writer)
	assert.Equal(t, expected, f.openSource().ListTombstones())
}

// With two later commits, the name of the outdated writer's commit is free again.
func TestOutdatedWriterRemovesNothing(t *testing.T) {
	for laterCount := 1; laterCount <= 2; laterCount++ {
		f, photos := newFixture(t), newPhotos(4)
		f.addPhotos(photos[0])
		outdated := f.openWriter()
		f.writeSegment(outdated, photos[3])
		outdated.MarkCopied(1, true)
		for _, photo := range photos[1:][:laterCount] {
			f.addPhotos(photo)
		}
		_, err := outdated.Commit(t.Context())
		assert.ErrorIs(t, err, errcode.Conflict)
		f.checkContents(photos[:1+laterCount]...)
	}
}

func TestOutdatedCheckpointIsRefused(t *testing.T) {
	f := newFixture(t)
	outdated := f.readCheckpoint()
	for range 2 {
		require.NoError(t, f.CommitCheckpoint(t.Context(), f.readCheckpoint()))
		assert.ErrorIs(t, f.CommitCheckpoint(t.Context(), outdated), errcode.Conflict)
	}
}

func TestCostOfCheckpointsFollowsTheChanges(t *testing.T) {
	const volumeCount, commitCount = 5000, 20
	f := newFixture(t)
	checkpoint := f.readCheckpoint()
	for volume := range clustermap.VolumeID(volumeCount) {
		checkpoint.SetVolume(metadata.VolumeRecord{Volume: volume + 1, Origin: testCluster})
	}
	require.NoError(t, f.CommitCheckpoint(t.Context(), checkpoint))
	previous, writtenSize := f.readFiles(), 0
	for volume := range clustermap.VolumeID(commitCount) {
		checkpoint.SetVolume(metadata.VolumeRecord{Volume: volume + 1, Origin: testCluster, CatalogNumber: 1})
		require.NoError(t, f.CommitCheckpoint(t.Context(), checkpoint))
		for path, contents := range f.readFiles() {
			if previous[path] == nil {
				writtenSize += len(contents)
			}
		}
	}
	assert.Less(t, writtenSize, 2*commitCount*500, "one copy of the whole list has 35,000 bytes")
	assert.Equal(t, checkpoint.ListVolumes(), f.readCheckpoint().ListVolumes())
}

func TestCopyOfTheBackupIsNotTakenForIt(t *testing.T) {
	f, photos := newFixture(t), newPhotos(2)
	f.addPhotos(photos[0])
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(f.directory)))
	outdated, err := Open(t.Context(), objectstore.Directory(copyDirectory), f.ID)
	require.NoError(t, err)
	defer outdated.Close()
	f.addPhotos(photos[1])
	current := f.GetCheckpointID(f.readCheckpoint())

	assert.NoError(t, f.CheckWriter(t.Context(), current))
	assert.ErrorIs(t, outdated.CheckWriter(t.Context(), current), errcode.Conflict)
	assert.NoError(t, f.CheckCatalog(t.Context(), f.record))
	assert.ErrorIs(t, outdated.CheckCatalog(t.Context(), f.record), errcode.Conflict)
	_, err = Source{Location: objectstore.Directory(copyDirectory), Checkpoint: current}.OpenVolume(t.Context(), testVolume, testCluster)
	assert.ErrorIs(t, err, errcode.Conflict)

	other := newFixture(t)
	other.addPhotos(photos[0])
	_, err = Source{Location: f.getLocation(), Checkpoint: other.GetCheckpointID(other.readCheckpoint())}.OpenVolume(t.Context(), testVolume, testCluster)
	assert.ErrorIs(t, err, errcode.Conflict, "another backup of the same cluster, with a later checkpoint")

	// Another leader continues the copy.
	continued, err := outdated.ReadCheckpoint(t.Context())
	require.NoError(t, err)
	continued.Session++
	require.NoError(t, outdated.CommitCheckpoint(t.Context(), continued))
	assert.ErrorIs(t, outdated.CheckWriter(t.Context(), current), errcode.Conflict)
}

func TestSourceFollowsAGarbageRemoval(t *testing.T) {
	f, photos := newFixture(t), newPhotos(4)
	f.addPhotos(photos...)
	volume := f.openSource()
	f.erasePhotos(photos[0])
	reader := volume.NewReader(nil)
	f.checkRead(reader, photos[0], volumesource.ErrDeleted)
	assert.Equal(t, []tombstone.Tombstone{tombstone.New(photos[0].ID, photos[0].RecordSize)}, volume.ListTombstones())
	for _, photo := range photos[1:] {
		f.checkRead(reader, photo, nil)
	}
}

func TestDamagedSegmentCostsOnlyItsLostNeedles(t *testing.T) {
	f, photos := newFixture(t), newPhotos(8)
	f.addPhotos(photos[:3]...)
	f.addPhotos(photos[3])
	f.addPhotos(photos[4:]...)
	require.NoError(t, os.Truncate(f.findFiles(photos[0])[0], int64(photos[0].RecordSize)+1))
	require.NoError(t, os.Remove(f.findFiles(photos[3])[0]))
	reader := f.openSource().NewReader(nil)
	for index, expectedErr := range []error{nil, errcode.Corrupt, errcode.Corrupt, errcode.Corrupt, nil} {
		f.checkRead(reader, photos[index], expectedErr)
	}

	writer := f.openWriter()
	writer.AddTombstones([]tombstone.Tombstone{tombstone.New(photos[1].ID, 2), tombstone.New(photos[4].ID, 2)})
	isDone, err := writer.RemoveGarbage(t.Context(), RunEveryStep)
	assert.False(t, isDone)
	assert.ErrorIs(t, err, errcode.Corrupt)
	f.commit(writer)
	assert.Empty(t, f.findFiles(photos[4]))
}

// findDamage reads every object of the backup.
func (f *fixture) findDamage() error {
	b, err := Open(f.t.Context(), f.getLocation(), 0)
	if err != nil {
		return err
	}
	defer b.Close()
	summary, err := b.Summarize(f.t.Context())
	if err != nil {
		return err
	}
	result, err := b.VerifyVolume(f.t.Context(), summary.Volumes[0], metadata.Verification{}, RunEveryStep)
	require.NoError(f.t, err)
	if messages := slices.AppendSeq(slices.Collect(maps.Values(result.Damage)), maps.Values(summary.Verification.Damage)); len(messages) > 0 {
		return errcode.Corrupt.Errorf("%q", messages)
	}
	return nil
}

func TestEveryDamageIsDetectedAndOnlyThatOfASegmentLosesPhotos(t *testing.T) {
	f, photos := newFixture(t), newPhotos(3)
	f.addPhotos(photos...)
	f.erasePhotos(photos[0])
	for path, contents := range f.readFiles() {
		require.NoError(t, f.findDamage())
		variants := [][]byte{nil, contents[:len(contents)-1], append(slices.Clone(contents), 0)}
		for offset := range contents {
			variants = append(variants, slices.Clone(contents))
			variants[len(variants)-1][offset] ^= 1
		}
		for index, variant := range variants {
			require.NoError(t, os.WriteFile(path, variant, 0o600))
			require.ErrorIs(t, f.findDamage(), errcode.Corrupt, "variant %d of %s", index, path)
		}
		if !strings.HasSuffix(path, ".segment") {
			f.checkRead(f.openSource().NewReader(nil), photos[1], nil)
		}
		require.NoError(t, os.Remove(path))
		require.ErrorContains(t, f.findDamage(), "missing", path)
		if !strings.HasSuffix(path, ".segment") {
			f.checkRead(f.openSource().NewReader(nil), photos[1], nil)
		}
		require.NoError(t, os.WriteFile(path, contents, 0o600))
	}
}

func TestMissingOrOutdatedCatalogIsNotTakenForCurrent(t *testing.T) {
	f, photos := newFixture(t), newPhotos(2)
	f.addPhotos(photos...)
	oldFiles := f.readFiles()
	f.erasePhotos(photos[0])
	volumeDirectory := filepath.Join(f.directory, volumesDirectory, testVolume.String())
	checkRefusals := func() {
		_, err := f.OpenWriter(t.Context(), f.record, func(clustermap.Generation) bool { return true })
		assert.ErrorIs(t, err, errcode.Corrupt)
		_, err = f.getSource().OpenVolume(t.Context(), testVolume, testCluster)
		assert.ErrorIs(t, err, errcode.Corrupt)
	}
	oldPath, newPath := filepath.Join(volumeDirectory, "catalogs", formatNumber(1)), filepath.Join(volumeDirectory, "catalogs", formatNumber(2))
	require.NoError(t, os.Remove(newPath+copySuffix))
	require.NoError(t, os.WriteFile(newPath, oldFiles[oldPath], 0o600))
	checkRefusals()
	require.NoError(t, os.Rename(newPath, oldPath))
	checkRefusals()
	require.NoError(t, os.RemoveAll(volumeDirectory))
	checkRefusals()
}
