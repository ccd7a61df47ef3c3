package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore/s3store/s3test"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
	"github.com/bellhaven-photos/bellstore/internal/wait"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// historyEntry is an acknowledged upload. deleteTime is zero unless a delete was acknowledged.
type historyEntry struct {
	*harness.Photo
	contentType            string
	uploadTime, deleteTime time.Time
	isDeleteInvoked        bool
}

// runLoad uploads photos, and deletes some of any age, until ctx ends.
func (c cluster) runLoad(ctx context.Context) (history []*historyEntry) {
	for index := 0; wait.Sleep(ctx, 20*time.Millisecond); index++ {
		content, contentType := harness.GenerateContent(1+index*7919%60_000), fmt.Sprintf("image/x-%d; q=%d", index%3, index)
		if id, err := c.Client.Put(ctx, content, contentType); err == nil {
			history = append(history, &historyEntry{Photo: &harness.Photo{ID: id, Content: content}, contentType: contentType, uploadTime: time.Now()})
		}
		if index%8 != 7 || len(history) == 0 {
			continue
		}
		if entry := history[index*31%len(history)]; !entry.isDeleteInvoked {
			if entry.isDeleteInvoked = true; c.Client.Delete(ctx, entry.ID) == nil {
				entry.deleteTime = time.Now()
			}
		}
	}
	return history
}

// checkEntry allows errcode.Unavailable only for an upload after coveredTime, or during the restore.
func (c cluster) checkEntry(entry *historyEntry, coveredTime time.Time, isRestoring bool) error {
	photo, err := c.Client.Get(c.T.Context(), entry.ID)
	switch isDeleted := !entry.deleteTime.IsZero() && entry.deleteTime.Before(coveredTime); {
	case errors.Is(err, client.ErrNotFound) && entry.isDeleteInvoked:
	case errors.Is(err, client.ErrUnavailable) && (isRestoring || entry.uploadTime.After(coveredTime)):
	case err != nil:
		return fmt.Errorf("photo %s: %w", entry.ID.Redacted(), err)
	case isDeleted:
		return fmt.Errorf("the deleted photo %s has returned", entry.ID.Redacted())
	case !bytes.Equal(photo.Content, entry.Content) || photo.ContentType != entry.contentType:
		return fmt.Errorf("photo %s has other bytes, or the content type %q", entry.ID.Redacted(), photo.ContentType)
	}
	return nil
}

func TestRestoreOfAClusterThatIsDestroyedUnderLoad(t *testing.T) {
	t.Parallel()
	url := "file://" + filepath.Join(t.TempDir(), "new")
	source := startCluster(t, url, localcluster.Config{})
	source.UploadPhotos(40)
	source.SealAll()
	source.RunCommand("backup", "--initialize")
	loadCtx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	histories := make(chan []*historyEntry, 1)
	go func() { histories <- source.runLoad(loadCtx) }()
	// No command asks for the photos of these seconds.
	time.Sleep(3 * time.Second)
	source.SealAll()
	time.Sleep(time.Second)
	requiredTime := time.Now()
	for source.getStatus().Backup.CoveredTime.Before(requiredTime) {
		require.Less(t, time.Since(requiredTime), time.Minute)
		time.Sleep(250 * time.Millisecond)
	}
	time.Sleep(time.Second)
	source.destroy()
	stopLoad()
	history := <-histories

	target := startCluster(t, url, localcluster.Config{ServerCount: 16})
	readCtx, stopReads := context.WithCancel(t.Context())
	var reads sync.WaitGroup
	reads.Go(func() {
		for index := 0; wait.Sleep(readCtx, 5*time.Millisecond); index++ {
			assert.NoError(t, target.checkEntry(history[index*17%len(history)], requiredTime, true))
		}
	})
	coveredTime := target.restoreAll()
	stopReads()
	reads.Wait()
	require.False(t, coveredTime.Before(requiredTime))
	target.checkPhotos(source.ListPhotos())
	// A read of a photo that may be lost retries for seconds.
	for _, entry := range history {
		reads.Go(func() { assert.NoError(t, target.checkEntry(entry, coveredTime, false)) })
		time.Sleep(time.Millisecond)
	}
	reads.Wait()
	require.True(t, slices.ContainsFunc(history, func(entry *historyEntry) bool {
		return !entry.deleteTime.IsZero() && entry.deleteTime.Before(coveredTime)
	}))
	require.True(t, history[len(history)-1].uploadTime.After(coveredTime))

	assert.Equal(t, protocol.Incomplete, target.getStatus().Health, "the volumes that were writable may lack photos")
	target.RunCommand("acknowledge", "--all")
	assert.Contains(t, target.RunCommand("list"), source.ListPhotos()[0].ID.String())

	// The restored cluster continues the backup.
	photos := slices.Concat(source.ListPhotos(), target.UploadPhotos(5))
	target.DeletePhotos(photos[0], photos[len(photos)-1])
	target.RunCommand("backup", "--wait")
	assert.True(t, coveredTime.Equal(target.restoreAll()), "a repeated restore covers no later time")
	target.destroy()
	third := startCluster(t, url, localcluster.Config{})
	third.restoreAll()
	third.checkPhotos(photos)
}

// startBackedUp returns a cluster whose backup has 60 sealed photos, of which the first is deleted, and one of 5 MB.
func startBackedUp(t *testing.T, url string, config localcluster.Config) (cluster, []*harness.Photo) {
	source := startCluster(t, url, config)
	photos := source.UploadPhotos(60)
	large, err := source.TryUpload(5_000_000)
	require.NoError(t, err)
	source.SealAll()
	source.RunCommand("backup", "--initialize", "--wait")
	source.DeletePhotos(photos[0])
	source.RunCommand("backup", "--wait")
	return source, append(photos, large)
}

func TestRestoreResumesAndTakesDeletesMeanwhile(t *testing.T) {
	t.Parallel()
	proxy := startProxy(t, s3test.Start(t))
	config := localcluster.Config{Environment: proxy.environment}
	source, photos := startBackedUp(t, bucketURL, config)
	source.checkCommandFails("needs an empty one", restoreArguments...)
	source.destroy()

	target := startCluster(t, bucketURL, config)
	target.checkCommandFails("belongs to cluster", "backup", "--initialize")
	target.checkCommandFails("belongs to cluster", "backup", "--wait")
	release := proxy.holdRequests(t, http.MethodGet, ".segment")
	assert.Contains(t, target.RunCommand("restore", "--from", "backup", "--all"), "Started restore")
	target.WaitUntil(proxy.checkIsHolding)
	assert.Equal(t, http.StatusServiceUnavailable, target.getReadStatus(photos[1]))
	target.DeletePhotos(photos[2])
	operations := target.getStatus().Operations
	require.Len(t, operations, 1)
	assert.Equal(t, protocol.OperationRestore, operations[0].Kind)
	assert.Less(t, operations[0].DoneCount, operations[0].TotalCount)

	target.destroy()
	release()
	target.RestartNodes(target.listNodes()...)
	target.WaitUntil(func() error {
		if status := target.getStatus(); len(status.Operations) > 0 {
			return fmt.Errorf("the restore has finished %d volumes", status.Operations[0].DoneCount)
		}
		return nil
	})
	target.checkPhotos(photos)
	neverStored, err := photoid.Parse(photos[1].ID.String())
	require.NoError(t, err)
	neverStored.Cookie++
	status, _, err := target.SendRequest(target.Servers()[0], http.MethodGet, "/v1/photos/"+neverStored.String(), nil)
	require.NoError(t, err)
	assert.Equal(t, http.StatusNotFound, status, "a volume that was sealed proves absence")
}

func TestRestoreFinishesWhileTheSourceDeletesAndCompacts(t *testing.T) {
	t.Parallel()
	environment := s3test.Start(t)
	sourceProxy, targetProxy := startProxy(t, environment), startProxy(t, environment)
	source, photos := startBackedUp(t, bucketURL, localcluster.Config{Environment: sourceProxy.environment, MasterArguments: []string{"--max-garbage-age=1s"}})
	target := startCluster(t, bucketURL, localcluster.Config{Environment: targetProxy.environment})
	release := targetProxy.holdRequests(t, http.MethodGet, ".segment")
	target.RunCommand("restore", "--from", "backup", "--all")
	startTime := time.Now()
	target.WaitUntil(targetProxy.checkIsHolding)

	// The imports have fixed their layouts, and their segments are replaced before they can read them.
	erased, continued, kept := append(slices.Clone(photos[:20]), photos[60]), photos[20:40], photos[40:60]
	source.DeletePhotos(erased...)
	var removals []string
	source.WaitUntil(func() error {
		source.RunCommand("backup", "--wait")
		removals = append(removals, sourceProxy.takeRequests("DELETE ")...)
		if !slices.ContainsFunc(targetProxy.listHeldPaths(), func(path string) bool { return slices.Contains(removals, "DELETE "+path) }) {
			return errors.New("no segment that an import reads is removed")
		}
		return nil
	})
	var deletes sync.WaitGroup
	deletes.Go(func() {
		for _, photo := range continued {
			assert.NoError(t, source.TryDelete(photo))
			time.Sleep(50 * time.Millisecond)
		}
	})
	release()
	assert.True(t, target.restoreAll().Before(startTime))
	deletes.Wait()

	masterLog, err := os.ReadFile(target.LogPath(target.Masters()[0]))
	require.NoError(t, err)
	assert.NotContains(t, string(masterLog), volumesource.ErrDeleted.Error(), "no import has started again")
	target.checkPhotos(kept)
	statuses := map[int]int{}
	for _, photo := range slices.Concat(erased[1:], continued) {
		statuses[target.getReadStatus(photo)]++
	}
	assert.Positive(t, statuses[http.StatusNotFound])
	assert.Equal(t, len(erased[1:])+len(continued), statuses[http.StatusOK]+statuses[http.StatusNotFound])
	assert.Contains(t, target.RunCommand("scrub", "--all", "--wait"), "0 corrupt files")

	// A drill leaves the backup to its running owner.
	target.checkCommandFails("the owner has written to it", "backup", "--wait")
	assert.Zero(t, target.getStatus().Backup.CoveredTime)
	source.RunCommand("backup", "--wait")
	assert.Empty(t, targetProxy.takeRequests("PUT "))
}

func TestRestoreOfADamagedBackup(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	source, photos := startBackedUp(t, "file://"+directory, localcluster.Config{})
	assert.Contains(t, source.RunCommand("backup", "verify"), "60 photos")
	source.destroy()

	damaged := photos[30]
	path, original := corruptPhoto(t, directory, damaged)
	source.checkCommandFails(filepath.Base(path)+" is corrupt", "backup", "verify")

	target := startCluster(t, "file://"+directory, localcluster.Config{})
	target.checkCommandFails("1 photos are damaged or missing in the backup", restoreArguments...)
	target.checkPhotos(slices.DeleteFunc(slices.Clone(photos), func(photo *harness.Photo) bool { return photo == damaged }))
	assert.Equal(t, http.StatusServiceUnavailable, target.getReadStatus(damaged))

	require.NoError(t, os.WriteFile(path, original, 0o600))
	target.restoreAll()
	target.checkPhotos(photos)
}

func TestRestoreFailsForAMissingVolume(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	source, photos := startBackedUp(t, "file://"+directory, localcluster.Config{})
	source.destroy()
	volume := getVolume(photos[1])
	volumeDirectory, moved := filepath.Join(directory, "volumes", volume), filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(volumeDirectory, moved))
	source.checkCommandFails("is missing", "backup", "verify")

	target := startCluster(t, "file://"+directory, localcluster.Config{})
	target.checkCommandFails("volume "+volume, restoreArguments...)
	assert.Equal(t, http.StatusServiceUnavailable, target.getReadStatus(photos[1]))
	target.checkPhotos(slices.DeleteFunc(slices.Clone(photos), func(photo *harness.Photo) bool { return getVolume(photo) == volume }))
	assert.NoDirExists(t, volumeDirectory)
	assert.Zero(t, target.getStatus().VolumeCounts.UnreadableEmpty)
	// The cluster keeps trying, and its failures must not count against the next command.
	target.WaitUntil(func() error {
		if masterLog, err := os.ReadFile(target.LogPath(target.Masters()[0])); bytes.Count(masterLog, []byte(`"job failed"`)) < 8 {
			return errors.Join(err, errors.New("the import has not been tried again"))
		}
		return nil
	})

	require.NoError(t, os.Rename(moved, volumeDirectory))
	target.restoreAll()
	target.checkPhotos(photos)
}

func TestRestoreJustAfterTheDeleteOfATestUpload(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	source, photos := startBackedUp(t, url, localcluster.Config{})
	source.destroy()

	target := startCluster(t, url, localcluster.Config{})
	uploads := target.UploadPhotos(20)
	target.WaitUntil(func() error {
		if count := target.getStatus().PhotoCount; count != int64(len(uploads)) {
			return fmt.Errorf("the leader counts %d photos, expected %d", count, len(uploads))
		}
		return nil
	})
	target.DeletePhotos(uploads...)
	target.restoreAll()
	target.checkPhotos(photos)
}
