package index_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/s3/index/indextest"
)

func (f *fixture) requirePut(name index.Name) (photoID string, stored *index.Content) {
	photoID, err := f.putObject(f.Index, name)
	require.NoError(f.t, err)
	stored, err = f.other.GetObject(f.t.Context(), name)
	require.NoError(f.t, err)
	return photoID, stored
}

// recordCopy is recordContent for a copy of a new version of source.
func (f *fixture) recordCopy(source index.Name) (*index.Content, index.Write) {
	_, stored := f.requirePut(source)
	content, write := f.recordContent()
	write.Source = &index.Source{Name: source, Version: stored.GetVersion()}
	return content, write
}

func testChangedSource(t *testing.T, f *fixture) {
	ctx := t.Context()
	upload, _ := f.createUploadWithPart()
	commits := map[string]func(*index.Content, index.Write) error{"part": func(content *index.Content, write index.Write) error {
		return f.PutPart(ctx, upload, index.Part{Number: 1, Content: content}, write)
	}}
	for _, key := range []string{"a", objectName.Key, "z"} {
		commits[key] = func(content *index.Content, write index.Write) error {
			return f.PutObject(ctx, index.Name{Bucket: objectName.Bucket, Key: key}, content, write, allowAny)
		}
	}
	for target, commit := range commits {
		require.NoError(t, commit(f.recordCopy(objectName)), target)
		content, write := f.recordCopy(objectName)
		f.requirePut(objectName)
		require.ErrorIs(t, commit(content, write), index.ErrSourceChanged, target)
		content, write = f.recordCopy(objectName)
		require.NoError(t, f.other.DeleteObjects(ctx, objectName.Bucket, objectName.Key))
		require.ErrorIs(t, commit(content, write), index.ErrSourceChanged, target)
	}
}

// testOppositeCopies requires that one of the copies from A to B and from B to A sees the other, without a deadlock.
func testOppositeCopies(t *testing.T, f *fixture) {
	otherName := index.Name{Bucket: objectName.Bucket, Key: "other"}
	for range 20 {
		firstContent, firstWrite := f.recordCopy(objectName)
		secondContent, secondWrite := f.recordCopy(otherName)
		var firstErr, secondErr error
		runConcurrently(
			func() { firstErr = f.PutObject(t.Context(), otherName, firstContent, firstWrite, allowAny) },
			func() { secondErr = f.other.PutObject(t.Context(), objectName, secondContent, secondWrite, allowAny) })
		require.NotEqual(t, firstErr == nil, secondErr == nil, "errors: %v and %v", firstErr, secondErr)
		require.ErrorIs(t, errors.Join(firstErr, secondErr), index.ErrSourceChanged)
	}
}

func testRetention(t *testing.T, f *fixture) {
	readClock := func() time.Time {
		time.Sleep(2 * time.Millisecond) // The clock has a precision of 1 ms.
		_, now, err := new(index.ArchiveTracker).FetchArchivedTime(t.Context(), f.Index)
		require.NoError(t, err)
		time.Sleep(2 * time.Millisecond)
		return now
	}
	releasePhotos := func(coveredTime time.Time) []string {
		_, err := f.ReleaseReplaced(t.Context(), coveredTime, 10)
		require.NoError(t, err)
		return f.claimGarbage(time.Hour)
	}
	firstID, _ := f.requirePut(objectName)
	secondID, _ := f.requirePut(objectName)
	earlierTime := readClock()
	assert.Empty(t, releasePhotos(earlierTime.Add(time.Hour)), "the time of the overwrite is unknown")
	_, err := f.ObserveReplaced(t.Context(), 10)
	require.NoError(t, err)
	assert.Empty(t, releasePhotos(earlierTime))
	thirdID, _ := f.requirePut(objectName)
	assert.Equal(t, []string{firstID}, releasePhotos(readClock()))

	otherName := index.Name{Bucket: objectName.Bucket, Key: "other"}
	f.requirePut(otherName)
	f.requirePut(otherName)
	require.NoError(t, f.DeleteObjects(t.Context(), objectName.Bucket, objectName.Key))
	assert.ElementsMatch(t, []string{secondID, thirdID}, f.claimGarbage(time.Hour))
}

func testModificationTimes(t *testing.T, f *fixture) {
	const clockDifference = 30 * time.Second
	startTime := time.Now()
	content, write := f.recordContent()
	content.ModificationTime = startTime.Add(-clockDifference)
	require.NoError(t, f.PutObject(t.Context(), objectName, content, write, allowAny))
	first, err := f.GetObject(t.Context(), objectName)
	require.NoError(t, err)
	require.WithinRange(t, first.ModificationTime, startTime.Truncate(time.Second), time.Now(), "the gateway's clock is ignored")

	// The row now has the time of a clock that was ahead, such as that of a former primary.
	require.NoError(t, indextest.Execute(f.url, fmt.Sprint("UPDATE objects SET modification_time = modification_time + ", clockDifference.Milliseconds())))
	_, previous := f.requirePut(objectName)
	require.True(t, previous.ModificationTime.After(first.ModificationTime.Add(clockDifference)), "the time is %v", previous.ModificationTime)
	for range 20 {
		_, next := f.requirePut(objectName)
		require.False(t, next.ModificationTime.Before(previous.ModificationTime))
		previous = next
	}
	assert.LessOrEqual(t, time.Until(previous.ModificationTime), clockDifference+time.Second, "the lead does not grow")
}
