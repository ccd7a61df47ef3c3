package index_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

const clusterID = "00000000000000aa"

var (
	photoCount atomic.Uint64
	objectName = index.Name{Bucket: "bucket", Key: "key"}
)

// fixture is an index with one bucket, and a second connection to it that stands for another gateway.
type fixture struct {
	*index.Index
	t     *testing.T
	other *index.Index
	url   string
}

func TestIndex(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) func(testing.TB) string{
		"sqlite":   func(*testing.T) func(testing.TB) string { return indextest.NewSQLiteURL },
		"postgres": func(t *testing.T) func(testing.TB) string { return indextest.StartPostgres(t).CreateDatabase },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			createDatabase := start(t)
			for caseName, run := range map[string]func(*testing.T, *fixture){
				"concurrent writes": testConcurrentWrites, "commit or expiry": testCommitOrExpiry, "idle time": testIdleTime, "bucket deletion": testBucketDeletion,
				"competing creations": testCompetingCreations, "queue": testQueue, "upload expiry": testUploadExpiry, "restore": testRestore, "listings": testListings,
				"changed source": testChangedSource, "opposite copies": testOppositeCopies, "retention": testRetention, "times": testModificationTimes,
			} {
				t.Run(caseName, func(t *testing.T) { run(t, newFixture(t, createDatabase(t))) })
			}
		})
	}
}

func newFixture(t *testing.T, url string) *fixture {
	f := &fixture{t: t, url: url}
	var opens sync.WaitGroup
	for _, target := range []**index.Index{&f.Index, &f.other} {
		opens.Go(func() {
			opened, err := index.Open(t.Context(), url)
			if *target = opened; assert.NoError(t, err) {
				t.Cleanup(func() { assert.NoError(t, opened.Close()) })
				assert.NoError(t, opened.BindCluster(t.Context(), clusterID))
			}
		})
	}
	if opens.Wait(); t.Failed() {
		t.FailNow()
	}
	require.NoError(t, f.CreateBucket(t.Context(), objectName.Bucket))
	return f
}

// recordContent returns a content of one new photo, whose attempt has the text of its ID.
func (f *fixture) recordContent() (*index.Content, index.Write) {
	id, err := client.ParseID(photoid.ID{Volume: 1, Cookie: photoCount.Add(1)}.String())
	assert.NoError(f.t, err)
	write := index.Write{ID: id.String(), Attempts: []client.Attempt{client.Attempt(id.String())}}
	assert.NoError(f.t, f.RecordAttempt(f.t.Context(), write.ID, write.Attempts[0]))
	return &index.Content{Size: 1, Photos: []index.Photo{{ID: id, Size: 1}}}, write
}

func allowAny(*index.Content) error { return nil }

func (f *fixture) putObject(through *index.Index, name index.Name) (photoID string, err error) {
	content, write := f.recordContent()
	return write.ID, through.PutObject(f.t.Context(), name, content, write, allowAny)
}

func (f *fixture) claimGarbage(retryDelay time.Duration) (ids []string) {
	claimed, err := f.ClaimGarbage(f.t.Context(), 1000, retryDelay)
	require.NoError(f.t, err)
	for _, garbage := range claimed {
		ids = append(ids, garbage.ID)
	}
	return ids
}

func runConcurrently(functions ...func()) {
	var group sync.WaitGroup
	for _, function := range functions {
		group.Go(function)
	}
	group.Wait()
}

func testConcurrentWrites(t *testing.T, f *fixture) {
	photoIDs := make([]string, 200)
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			through := []*index.Index{f.Index, f.other}[writer%2]
			for position := writer; position < len(photoIDs); position += 8 {
				var err error
				photoIDs[position], err = f.putObject(through, objectName)
				assert.NoError(t, err)
				assert.NoError(t, through.DeleteObjects(t.Context(), objectName.Bucket, objectName.Key))
			}
		})
	}
	writers.Wait()
	assert.ElementsMatch(t, photoIDs, f.claimGarbage(time.Hour))
}

// testCompetingCreations also mixes failed and successful writes in the groups of SQLite.
func testCompetingCreations(t *testing.T, f *fixture) {
	requireAbsence := func(current *index.Content) error {
		if current != nil {
			return s3error.PreconditionFailed
		}
		return nil
	}
	for round := range 20 {
		name := index.Name{Bucket: objectName.Bucket, Key: fmt.Sprint(round)}
		writeIDs, errs := make([]string, 8), make([]error, 8)
		var puts []func()
		for position := range writeIDs {
			content, write := f.recordContent()
			writeIDs[position] = write.ID
			puts = append(puts, func() { errs[position] = f.PutObject(t.Context(), name, content, write, requireAbsence) })
		}
		runConcurrently(puts...)
		stored, err := f.other.GetObject(t.Context(), name)
		require.NoError(t, err)
		winner := slices.Index(writeIDs, stored.Photos[0].ID.String())
		require.NoError(t, errs[winner])
		for _, err := range slices.Delete(errs, winner, winner+1) {
			require.ErrorIs(t, err, s3error.PreconditionFailed)
		}
		_, err = f.ExpireWrites(t.Context(), 0)
		require.NoError(t, err)
		require.ElementsMatch(t, slices.Delete(writeIDs, winner, winner+1), f.claimGarbage(time.Hour))
	}
}

func testCommitOrExpiry(t *testing.T, f *fixture) {
	for round := range 40 {
		name := index.Name{Bucket: objectName.Bucket, Key: fmt.Sprint(round)}
		content, write := f.recordContent()
		var commitErr error
		commit := func() { commitErr = f.PutObject(t.Context(), name, content, write, allowAny) }
		expire := func() {
			_, err := f.other.ExpireWrites(t.Context(), 0)
			assert.NoError(t, err)
		}
		switch round {
		case 0:
			expire()
			commit()
			require.Error(t, commitErr)
		case 1:
			commit()
			require.NoError(t, errors.Join(commitErr, f.AbandonWrite(t.Context(), write.ID)))
		default:
			runConcurrently(commit, expire)
		}
		if _, err := f.GetObject(t.Context(), name); commitErr == nil {
			require.NoError(t, err)
			require.Empty(t, f.claimGarbage(time.Hour))
		} else {
			require.ErrorIs(t, commitErr, index.ErrWriteAbandoned)
			require.ErrorIs(t, err, s3error.NoSuchKey)
			require.Equal(t, []string{write.ID}, f.claimGarbage(time.Hour))
		}
	}
}

func testIdleTime(t *testing.T, f *fixture) {
	_, idleWrite := f.recordContent()
	_, activeWrite := f.recordContent()
	time.Sleep(time.Second)
	require.NoError(t, f.RecordAttempt(t.Context(), activeWrite.ID, "second photo"))
	_, err := f.ExpireWrites(t.Context(), time.Second)
	require.NoError(t, err)
	assert.Equal(t, []string{idleWrite.ID}, f.claimGarbage(time.Hour))
}

func testBucketDeletion(t *testing.T, f *fixture) {
	for round := range 40 {
		name := index.Name{Bucket: fmt.Sprint("bucket-", round), Key: "key"}
		require.NoError(t, f.CreateBucket(t.Context(), name.Bucket))
		content, write := f.recordContent()
		var putErr, deleteErr error
		runConcurrently(
			func() { putErr = f.PutObject(t.Context(), name, content, write, allowAny) },
			func() { deleteErr = f.other.DeleteBucket(t.Context(), name.Bucket) })
		require.True(t, putErr == nil && errors.Is(deleteErr, s3error.BucketNotEmpty) || deleteErr == nil && errors.Is(putErr, s3error.NoSuchBucket),
			"put: %v, delete: %v", putErr, deleteErr)
	}
}

func testQueue(t *testing.T, f *fixture) {
	photoID, err := f.putObject(f.Index, objectName)
	require.NoError(t, err)
	content, err := f.GetObject(t.Context(), objectName)
	require.NoError(t, err)
	require.NoError(t, f.DeleteObjects(t.Context(), objectName.Bucket, objectName.Key))
	for range 2 {
		require.Equal(t, []string{photoID}, f.claimGarbage(0))
	}
	require.NoError(t, f.PostponeDeletion(t.Context(), content))
	require.Empty(t, f.claimGarbage(0))
	require.NoError(t, f.RemoveGarbage(t.Context(), []string{photoID}))
	_, garbageCount, err := f.CountBacklog(t.Context())
	require.NoError(t, err)
	require.Zero(t, garbageCount)
}

func (f *fixture) createUploadWithPart() (upload index.Upload, photoID string) {
	upload, err := f.CreateUpload(f.t.Context(), objectName, index.Attributes{})
	require.NoError(f.t, err)
	content, write := f.recordContent()
	require.NoError(f.t, f.PutPart(f.t.Context(), upload, index.Part{Number: 1, Content: content}, write))
	return upload, write.ID
}

func testUploadExpiry(t *testing.T, f *fixture) {
	upload, photoID := f.createUploadWithPart()
	for expectedCount, maxIdleTime := range []time.Duration{time.Hour, 0} {
		uploadCount, err := f.ExpireUploads(t.Context(), maxIdleTime)
		require.NoError(t, err)
		require.Equal(t, expectedCount, uploadCount)
	}
	_, err := f.GetUpload(t.Context(), upload)
	assert.ErrorIs(t, err, s3error.NoSuchUpload)
	assert.Equal(t, []string{photoID}, f.claimGarbage(0))
}

func testRestore(t *testing.T, f *fixture) {
	const newClusterID = "00000000000000bb"
	f.createUploadWithPart()
	content, write := f.recordContent()
	require.ErrorContains(t, f.other.BindCluster(t.Context(), newClusterID), "belongs to cluster "+clusterID)
	require.NoError(t, f.other.ConfirmRestore(t.Context(), newClusterID))
	attemptCount, writeErr := f.other.ExpireWrites(t.Context(), 0)
	uploadCount, uploadErr := f.other.ExpireUploads(t.Context(), 0)
	require.NoError(t, errors.Join(writeErr, uploadErr, f.other.Verify(t.Context())))
	assert.Zero(t, attemptCount+uploadCount)

	// A gateway of the old cluster can neither add its photos nor take deletions.
	assert.ErrorIs(t, f.PutObject(t.Context(), objectName, content, write, allowAny), index.ErrWriteAbandoned)
	assert.ErrorContains(t, f.RecordAttempt(t.Context(), "write", "attempt"), "belongs to cluster "+newClusterID)
	_, err := f.ClaimGarbage(t.Context(), 1, 0)
	assert.ErrorContains(t, err, "belongs to cluster "+newClusterID)
}

func testListings(t *testing.T, f *fixture) {
	alphabet := []rune("aB/\x00é")
	drawText := func(maxLength int) *rapid.Generator[string] {
		return rapid.StringOfN(rapid.RuneFrom(alphabet), 0, maxLength, -1)
	}
	keys := map[string]bool{}
	for seed := range 150 {
		if name := (index.Name{Bucket: objectName.Bucket, Key: drawText(4).Example(seed)}); name.Key != "" && !keys[name.Key] {
			keys[name.Key] = true
			_, err := f.CreateUpload(t.Context(), name, index.Attributes{})
			require.NoError(t, errors.Join(err, f.PutObject(t.Context(), name, &index.Content{}, index.Write{}, allowAny)))
		}
	}
	for seed := range 300 {
		query := rapid.Custom(func(t *rapid.T) index.ListQuery {
			return index.ListQuery{
				Bucket: objectName.Bucket, Prefix: drawText(2).Draw(t, "prefix"), Delimiter: drawText(2).Draw(t, "delimiter"),
				AfterKey: drawText(3).Draw(t, "after"), MaxEntryCount: rapid.IntRange(1, 20).Draw(t, "count"),
			}
		}).Example(seed)
		var expected []string
		for _, key := range slices.Sorted(maps.Keys(keys)) {
			remainder, hasPrefix := strings.CutPrefix(key, query.Prefix)
			if query.Delimiter != "" {
				key = query.Prefix + strings.SplitAfterN(remainder, query.Delimiter, 2)[0]
			}
			if hasPrefix && key > query.AfterKey {
				expected = append(expected, key)
			}
		}
		list := f.ListObjects
		if seed%2 == 1 {
			list = f.ListUploads
		}
		var actual []string
		for next, isTruncated := query, true; isTruncated; {
			page, err := list(t.Context(), next)
			require.NoError(t, err)
			isTruncated = page.IsTruncated
			require.True(t, len(page.Entries) == query.MaxEntryCount || !isTruncated)
			for _, entry := range page.Entries {
				actual, next.AfterKey, next.AfterUploadID = append(actual, entry.Key), entry.Key, entry.UploadID
			}
		}
		require.Equal(t, slices.Compact(expected), actual, "%#v", query)
	}
}

func TestOpenRefusesAnUnsafeDatabase(t *testing.T) {
	t.Parallel()
	server := indextest.StartPostgres(t)
	url := server.CreateDatabase(t)
	requireRefusal := func(url, expectedText string) {
		_, err := index.Open(t.Context(), url)
		require.ErrorContains(t, err, expectedText)
	}
	requireRefusal("sqlite://:memory:", "expected sqlite:///PATH")
	requireRefusal("index.db", "neither sqlite:/// nor postgres://")
	requireRefusal(url+"&synchronous_commit=off", "synchronous_commit = off")
	requireRefusal(indextest.StartPostgres(t, "-c", "fsync=off").CreateDatabase(t), "fsync = off")
	newFixture(t, url)
	require.NoError(t, indextest.Execute(url, "UPDATE settings SET schema_version = 2"))
	requireRefusal(url, "version 2, expected 1")
	server.RestartAsStandby()
	requireRefusal(url, "standby")
}
