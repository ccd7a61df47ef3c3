package backup

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
)

const (
	testCluster clustermap.ClusterID = 9
	testVolume  clustermap.VolumeID  = 7
)

type testPhoto struct {
	volumesource.Needle
	record []byte
}

func newPhoto(shardIndex int, sequence uint32, content []byte) testPhoto {
	id := photoid.ID{Volume: testVolume, Key: photoid.NewKey(shardIndex, sequence), Cookie: 0x1122334455667788, Checksum: checksum.Compute(content)}
	record := append(needle.Header{ID: id, ContentSize: uint32(len(content)), ContentType: "image/png"}.Append(nil), content...)
	return testPhoto{volumesource.Needle{ID: id, RecordSize: uint32(len(record))}, record}
}

// newPhotos returns photos of two data shards, whose contents are distinct.
func newPhotos(count int) (photos []testPhoto) {
	for index := range count {
		photos = append(photos, newPhoto(2*index/count, uint32(index+1), bytes.Repeat([]byte{byte('A' + index)}, 40+index)))
	}
	return photos
}

// fixture is an initialized backup in a directory, with one volume.
type fixture struct {
	*Backup
	t         *testing.T
	directory string
	record    metadata.VolumeRecord
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, directory: t.TempDir(), record: metadata.VolumeRecord{Volume: testVolume, Origin: testCluster}}
	require.NoError(t, Initialize(t.Context(), f.getLocation(), testCluster))
	var err error
	f.Backup, err = Open(t.Context(), f.getLocation(), 0)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, f.Close()) })
	return f
}

func (f *fixture) getLocation() objectstore.Location { return objectstore.Directory(f.directory) }

func (f *fixture) openWriter() *Writer {
	writer, err := f.OpenWriter(f.t.Context(), f.record, func(clustermap.Generation) bool { return true })
	require.NoError(f.t, err)
	return writer
}

func (f *fixture) writeSegment(writer *Writer, photos ...testPhoto) {
	var needles []volumesource.Needle
	var records []byte
	for _, photo := range photos {
		needles, records = append(needles, photo.Needle), append(records, photo.record...)
	}
	require.NoError(f.t, writer.WriteSegment(f.t.Context(), needles, records))
}

// commit also commits a checkpoint.
func (f *fixture) commit(writer *Writer) {
	var err error
	f.record, err = writer.Commit(f.t.Context())
	require.NoError(f.t, err)
	checkpoint := f.readCheckpoint()
	checkpoint.SetVolume(f.record)
	checkpoint.CoveredTime = time.UnixMilli(1_800_000_000_000)
	require.NoError(f.t, f.CommitCheckpoint(f.t.Context(), checkpoint))
}

func (f *fixture) readCheckpoint() *Checkpoint {
	checkpoint, err := f.ReadCheckpoint(f.t.Context())
	require.NoError(f.t, err)
	return checkpoint
}

func (f *fixture) addPhotos(photos ...testPhoto) {
	writer := f.openWriter()
	f.writeSegment(writer, photos...)
	f.commit(writer)
}

func (f *fixture) erasePhotos(photos ...testPhoto) {
	writer := f.openWriter()
	for _, photo := range photos {
		writer.AddTombstones([]tombstone.Tombstone{tombstone.New(photo.ID, photo.RecordSize)})
	}
	isDone, err := writer.RemoveGarbage(f.t.Context(), RunEveryStep)
	require.NoError(f.t, err)
	require.True(f.t, isDone)
	f.commit(writer)
}

func (f *fixture) getSource() Source {
	return Source{Location: f.getLocation(), Checkpoint: metadata.CheckpointID{Backup: f.ID, Number: 1}}
}

func (f *fixture) openSource() volumesource.Volume {
	volume, err := f.getSource().OpenVolume(f.t.Context(), testVolume, testCluster)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { assert.NoError(f.t, volume.Close()) })
	return volume
}

func (f *fixture) checkRead(reader volumesource.Reader, photo testPhoto, expectedErr error) {
	f.t.Helper()
	record := make([]byte, photo.RecordSize)
	if assert.ErrorIs(f.t, reader.ReadRange(f.t.Context(), photo.ID, 0, record), expectedErr) && expectedErr == nil {
		assert.Equal(f.t, photo.record, record)
	}
}

func (f *fixture) checkContents(photos ...testPhoto) {
	f.t.Helper()
	volume := f.openSource()
	needles, _ := volume.ListNeedles()
	assert.Len(f.t, needles, len(photos))
	reader := volume.NewReader(nil)
	for _, photo := range photos {
		f.checkRead(reader, photo, nil)
	}
	result, err := f.VerifyVolume(f.t.Context(), f.record, metadata.Verification{}, RunEveryStep)
	require.NoError(f.t, err)
	assert.Empty(f.t, result.Damage)
	assert.EqualValues(f.t, len(photos), result.PhotoCount)
}

// readFiles returns the contents of each file by its path.
func (f *fixture) readFiles() map[string][]byte {
	files := map[string][]byte{}
	require.NoError(f.t, filepath.WalkDir(f.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

// findFiles returns the paths of the files that hold the record of photo.
func (f *fixture) findFiles(photo testPhoto) (paths []string) {
	for path, contents := range f.readFiles() {
		if bytes.Contains(contents, photo.record) {
			paths = append(paths, path)
		}
	}
	return paths
}
