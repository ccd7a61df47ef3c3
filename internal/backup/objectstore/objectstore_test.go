package objectstore_test

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore/s3store"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore/s3store/s3test"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
)

func openStore(t *testing.T, location objectstore.Location) objectstore.Store {
	require.NoError(t, location.Prepare(t.Context()))
	store, err := location.Open(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, store.Close()) })
	return store
}

func TestDirectory(t *testing.T) {
	checkStore(t, openStore(t, objectstore.Directory(filepath.Join(t.TempDir(), "new"))))
}

func TestBucket(t *testing.T) {
	for _, assignment := range s3test.Start(t) {
		name, value, _ := strings.Cut(assignment, "=")
		t.Setenv(name, value)
	}
	for _, prefix := range []string{"", "/a/b c/"} {
		bucket, err := s3store.New(s3test.Bucket, prefix)
		require.NoError(t, err)
		checkStore(t, openStore(t, bucket))
	}

	bucket, err := s3store.New("missing", "")
	require.NoError(t, err)
	_, err = bucket.Read(t.Context(), "name")
	require.ErrorContains(t, err, "bucket does not exist")
	assert.NotErrorIs(t, err, fs.ErrNotExist)
	_, err = bucket.List(t.Context(), ".")
	assert.Error(t, err)
}

func checkStore(t *testing.T, store objectstore.Store) {
	ctx := t.Context()
	checkNames := func(directory string, expected ...string) {
		names, err := store.List(ctx, directory)
		require.NoError(t, err)
		assert.ElementsMatch(t, expected, names)
	}
	checkNames(".")
	checkNames("x/y")
	_, err := store.Read(ctx, "x/y/1")
	assert.ErrorIs(t, err, fs.ErrNotExist)
	assert.ErrorIs(t, store.ReadRange(ctx, "x/y/1", 0, make([]byte, 1)), fs.ErrNotExist)

	candidates, winners := []string{"0-first", "1-other", "2-third", "3-later"}, []string{}
	for index, err := range parallel.Map(candidates, func(contents string) error { return store.Create(ctx, "x/y/1", []byte(contents)) }) {
		if err == nil {
			winners = append(winners, candidates[index])
		} else {
			assert.ErrorIs(t, err, fs.ErrExist)
		}
	}
	require.Len(t, winners, 1)
	contents, err := store.Read(ctx, "x/y/1")
	require.NoError(t, err)
	assert.Equal(t, winners[0], string(contents))
	checkNames(".", "x")
	checkNames("x/y", "1")

	part := make([]byte, 3)
	require.NoError(t, store.ReadRange(ctx, "x/y/1", 4, part))
	assert.Equal(t, winners[0][4:], string(part))
	assert.ErrorIs(t, store.ReadRange(ctx, "x/y/1", 5, part), io.ErrUnexpectedEOF)
	assert.ErrorIs(t, store.ReadRange(ctx, "x/y/1", 7, part), io.ErrUnexpectedEOF)

	for range 2 {
		require.NoError(t, store.Remove(ctx, "x/y/1"))
	}
	checkNames("x/y")
}

func TestOpenDirectoryWritesNothingUnderAFormerMountPoint(t *testing.T) {
	mountPoint, moved := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	store := openStore(t, objectstore.Directory(mountPoint))
	require.NoError(t, os.Rename(mountPoint, moved))
	require.NoError(t, os.Mkdir(mountPoint, 0o700))

	require.NoError(t, store.Create(t.Context(), "x/1", []byte("contents")))
	assert.FileExists(t, filepath.Join(moved, "x/1"))
	assert.NoDirExists(t, filepath.Join(mountPoint, "x"))
}
