package index_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
)

const pageSize = 4096

func (f *fixture) getPath() string { return strings.TrimPrefix(f.url, "sqlite://") }

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// writeImage returns the path of a new database with its log, as a killed process leaves them.
func writeImage(t *testing.T, database, log []byte) string {
	path := filepath.Join(t.TempDir(), "index.db")
	require.NoError(t, os.WriteFile(path, database, 0o600))
	require.NoError(t, os.WriteFile(path+"-wal", log, 0o600))
	return path
}

// checkpointLog lets the next commit start a new log. It returns the file before and after.
func (f *fixture) checkpointLog() (previous, current []byte) {
	previous = readFile(f.t, f.getPath())
	require.NoError(f.t, indextest.Execute(f.url, "PRAGMA wal_checkpoint(RESTART)"))
	return previous, readFile(f.t, f.getPath())
}

func (f *fixture) createSnapshot() []byte {
	path := filepath.Join(f.t.TempDir(), "snapshot.db")
	require.NoError(f.t, indextest.Execute(f.url, "VACUUM INTO '"+path+"'"))
	return readFile(f.t, path)
}

// putEmptyObjects changes each row in place if it exists, so that any mixture of old and new pages is a valid tree.
func (f *fixture) putEmptyObjects(firstNumber, endNumber int, etag string) {
	for number := firstNumber; number < endNumber; number++ {
		content := &index.Content{ETag: strings.Repeat(etag, 500)}
		require.NoError(f.t, f.PutObject(f.t.Context(), index.Name{Bucket: objectName.Bucket, Key: fmt.Sprint(number)}, content, index.Write{}, allowAny))
	}
}

func TestSQLiteRefusesTheLogOfAnotherFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, indextest.NewSQLiteURL(t))
	f.putEmptyObjects(0, 30, "a")
	_, olderCopy := f.checkpointLog()
	f.putEmptyObjects(0, 30, "b")
	f.checkpointLog()
	f.putEmptyObjects(0, 3, "c")
	log := readFile(t, f.getPath()+"-wal")
	for name, backup := range map[string][]byte{"an older copy": olderCopy, "VACUUM INTO": f.createSnapshot()} {
		path := writeImage(t, backup, log)
		_, err := index.Open(t.Context(), "sqlite://"+path)
		require.ErrorContains(t, err, "delete "+path+"-wal", name)
		require.True(t, bytes.Equal(backup, readFile(t, path)), "%s is unchanged", name)
		require.NoError(t, os.Remove(path+"-wal"))
		assert.EqualValues(t, 30, indextest.QueryNumber(t, newFixture(t, "sqlite://"+path).url, "SELECT count(*) FROM objects"), name)
	}
}

func TestSQLiteRefusesTheLogOfAnotherRestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, indextest.NewSQLiteURL(t))
	var snapshots [2][]byte
	for position := range snapshots {
		f.putEmptyObjects(position, position+1, "a")
		snapshots[position] = f.createSnapshot()
	}
	restored := newFixture(t, "sqlite://"+writeImage(t, snapshots[0], nil))
	restored.putEmptyObjects(10, 20, "b")
	_, err := index.Open(t.Context(), "sqlite://"+writeImage(t, snapshots[1], readFile(t, restored.getPath()+"-wal")))
	require.ErrorContains(t, err, "belongs to another state")
}

func TestSQLiteAcceptsItsOwnLogAfterACrash(t *testing.T) {
	t.Parallel()
	f := newFixture(t, indextest.NewSQLiteURL(t))
	requireObjectCount := func(expected int, database, log []byte) {
		url := "sqlite://" + writeImage(t, database, log)
		opened, err := index.Open(t.Context(), url)
		require.NoError(t, err)
		require.NoError(t, opened.Close())
		require.EqualValues(t, expected, indextest.QueryNumber(t, url, "SELECT count(*) FROM objects"))
	}
	for count := 10; count <= 30; count += 10 {
		f.putEmptyObjects(count-10, count, "a")
		log := readFile(t, f.getPath()+"-wal")
		previous, current := f.checkpointLog()
		requireObjectCount(count, previous, log)
		requireObjectCount(count, current, log)
		// The checkpoint has written only page 1.
		requireObjectCount(count, append(current[:pageSize:pageSize], previous[pageSize:]...), log)
	}
	// The first frame of a new log has its header, and the bytes of an earlier page.
	f.putEmptyObjects(30, 31, "a")
	log := readFile(t, f.getPath()+"-wal")
	copy(log[32+24:], bytes.Repeat([]byte{7}, pageSize))
	requireObjectCount(30, readFile(t, f.getPath()), log)
}

func TestSQLiteRefusesADamagedFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, indextest.NewSQLiteURL(t))
	f.putEmptyObjects(100, 130, "a")
	_, database := f.checkpointLog()
	damaged := bytes.ReplaceAll(database, []byte("bucket115"), []byte("bucket915"))
	_, err := index.Open(t.Context(), "sqlite://"+writeImage(t, damaged, nil))
	require.ErrorContains(t, err, "is damaged")
}

func TestSQLiteStopsWhenItsFileIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, indextest.NewSQLiteURL(t))
	f.requirePut(objectName)
	_, database := f.checkpointLog()
	require.NoError(t, os.Rename(writeImage(t, database, nil), f.getPath()))
	require.ErrorContains(t, f.Verify(t.Context()), "no longer the file")
	requireUnavailable(t, f.CreateBucket(t.Context(), "other"))
	requireUnavailable(t, f.getObjectError())
}

func TestLookupNeverReturnsTheRowOfAnotherName(t *testing.T) {
	t.Parallel()
	f := newFixture(t, indextest.NewSQLiteURL(t))
	// With this collation, a lookup finds a row that differs from its key, as it can in a damaged tree.
	require.NoError(t, indextest.Execute(f.url, `DROP TABLE objects;
		CREATE TABLE objects (bucket TEXT COLLATE NOCASE, key, size, etag, modification_time, photos, attributes);
		INSERT INTO objects VALUES ('BUCKET', CAST('key' AS BLOB), 0, '', 0, '', '{}')`))
	require.ErrorContains(t, f.getObjectError(), "the row of another key")
}
