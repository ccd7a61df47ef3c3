package index_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
)

func TestIndexOfTheFirstReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	for name, createDatabase := range map[string]func(testing.TB) string{
		"sqlite":   indextest.NewSQLiteURL,
		"postgres": func(t testing.TB) string { return indextest.StartPostgres(t).CreateDatabase(t) },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, url := t.Context(), createDatabase(t)
			require.NoError(t, indextest.Execute(url, string(readFile(t, "testdata/8072b2b-"+name+".sql"))))
			opened, err := index.Open(ctx, url)
			require.NoError(t, err)
			defer opened.Close()
			require.NoError(t, opened.BindCluster(ctx, opened.GetClusterID()))
			f := &fixture{Index: opened, t: t, other: opened, url: url}
			assert.Empty(t, f.GetID(), "a backup from before the upgrade is the same index")
			assert.EqualValues(t, 1, indextest.QueryNumber(t, url, "SELECT schema_version FROM settings"), "an earlier gateway can restart")

			bucket, err := f.GetBucket(ctx, objectName.Bucket)
			require.NoError(t, err)
			assert.Contains(t, bucket.CORS, "GET")
			for key, size := range map[string]int64{"key": 5, "empty": 0, "large é": 9 << 20} {
				content, err := f.GetObject(ctx, index.Name{Bucket: objectName.Bucket, Key: key})
				require.NoError(t, err)
				assert.Equal(t, size, content.Size)
				assert.Equal(t, map[string]string{"Content-Type": "image/png", "x-amz-meta-owner": "a"}, content.Headers)
			}
			uploads, err := f.ListUploads(ctx, index.ListQuery{Bucket: objectName.Bucket, MaxEntryCount: 10})
			require.NoError(t, err)
			require.Len(t, uploads.Entries, 1)
			upload := index.Upload{Name: index.Name{Bucket: objectName.Bucket, Key: "pending"}, ID: uploads.Entries[0].UploadID}
			completed, err := f.CompleteUpload(ctx, upload, func(_ index.Attributes, parts map[int]*index.Content) (*index.Content, error) {
				defer delete(parts, 1)
				return parts[1], nil
			}, allowAny)
			require.NoError(t, err)
			assert.EqualValues(t, 4, completed.Size)
			f.requirePut(objectName)
			assert.EqualValues(t, 1, indextest.QueryNumber(t, url, "SELECT count(*) FROM replaced"))
			assert.EqualValues(t, 1, indextest.QueryNumber(t, url, "SELECT count(*) FROM garbage"))
		})
	}
}

func TestSnapshotOfTheFirstReleaseRefusesALaterLog(t *testing.T) {
	t.Parallel()
	upgraded := &fixture{t: t, url: indextest.NewSQLiteURL(t)}
	require.NoError(t, indextest.Execute(upgraded.url, string(readFile(t, "testdata/8072b2b-sqlite.sql"))))
	snapshot := upgraded.createSnapshot()
	var err error
	upgraded.Index, err = index.Open(t.Context(), upgraded.url)
	require.NoError(t, err)
	defer upgraded.Close()
	require.NoError(t, upgraded.BindCluster(t.Context(), upgraded.GetClusterID()))
	for name, f := range map[string]*fixture{"upgraded index": upgraded, "new index": newFixture(t, indextest.NewSQLiteURL(t))} {
		f.putEmptyObjects(0, 1, "a")
		_, err := index.Open(t.Context(), "sqlite://"+writeImage(t, snapshot, readFile(t, f.getPath()+"-wal")))
		assert.ErrorContains(t, err, "belongs to another state", name)
	}
}
