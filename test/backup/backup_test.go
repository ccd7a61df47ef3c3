package backup_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore/s3store/s3test"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

func (c cluster) findLeader() *localcluster.Node {
	leader := c.getStatus().Leader
	return c.Masters()[slices.IndexFunc(c.Masters(), func(node *localcluster.Node) bool { return node.Address == leader })]
}

func TestInterruptedAndConcurrentBackupsLoseNothing(t *testing.T) {
	t.Parallel()
	proxy := startProxy(t, s3test.Start(t))
	config := localcluster.Config{Environment: proxy.environment, MasterCount: 3}
	source := startCluster(t, bucketURL, config)
	photos := source.UploadPhotos(60)

	// Every node is killed after its segments, and before its catalog.
	release := proxy.holdRequests(t, http.MethodPut, "/catalogs/")
	source.RunCommand("backup", "--initialize")
	source.WaitUntil(proxy.checkIsHolding)
	source.destroy()
	source.checkCommandFails("is incomplete", "backup", "verify", "--backup-url", bucketURL)
	target := startCluster(t, bucketURL, localcluster.Config{Environment: proxy.environment})
	target.checkCommandFails("is incomplete", restoreArguments...)

	// The jobs of a second leader run beside those of a third, and then commit late too.
	killedCount := len(proxy.listHeldPaths())
	source.RestartNodes(source.listNodes()...)
	source.WaitUntil(func() error {
		if len(proxy.listHeldPaths()) == killedCount {
			return errNothingHeld
		}
		return nil
	})
	source.KillNodes(source.findLeader())
	proxy.stopHolding()
	for round := range 2 {
		source.UploadPhotos(20)
		source.DeletePhotos(photos[round])
		source.RunCommand("backup", "--wait")
	}
	release()
	source.SealAll()
	source.RunCommand("backup", "--wait")
	assert.Contains(t, source.RunCommand("backup", "verify"), "98 photos")
	source.destroy()
	target.restoreAll()
	target.checkPhotos(source.ListPhotos())
}

func TestCostFollowsTheChanges(t *testing.T) {
	t.Parallel()
	proxy := startProxy(t, s3test.Start(t))
	source, photos := startBackedUp(t, bucketURL, localcluster.Config{Environment: proxy.environment})
	unsealed := source.UploadPhotos(10)
	source.RunCommand("backup", "--wait")

	proxy.takeRequests("")
	source.RunCommand("backup", "--wait")
	source.KillNodes(source.Masters()...)
	source.RestartNodes(source.Masters()...)
	source.RunCommand("backup", "--wait")
	assert.Empty(t, proxy.takeRequests("volumes"), "neither time nor a new leader starts a job")

	source.DeletePhotos(photos[1])
	source.RunCommand("backup", "--wait")
	requests := proxy.takeRequests("volumes")
	assert.NotEmpty(t, requests)
	for _, request := range requests {
		assert.Contains(t, request, getVolume(photos[1]))
		assert.Contains(t, request, "catalogs", "a delete neither reads nor writes an index")
	}

	source.SealAll()
	source.RunCommand("compact", "--all", "--wait")
	source.RunCommand("backup", "--wait")
	assert.Empty(t, proxy.takeRequests(".segment"), "a seal and a compaction copy none of the %d photos again", len(photos)+len(unsealed))
}

func TestServersWithAnOutdatedCopyOfTheBackupChangeNoResult(t *testing.T) {
	t.Parallel()
	directory, copyDirectory := t.TempDir(), t.TempDir()
	source, photos := startBackedUp(t, "file://"+directory, localcluster.Config{})
	source.destroy()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	listCopiedObjects := func() []string {
		paths, err := filepath.Glob(filepath.Join(copyDirectory, "volumes", "*", "*", "*"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		return paths
	}
	copiedObjects := listCopiedObjects()
	var startCount atomic.Int32
	config := localcluster.Config{GetServerArguments: func(*localcluster.Node) []string {
		if startCount.Add(1)%3 == 0 {
			return []string{"--backup-url=file://" + copyDirectory}
		}
		return nil
	}}

	second := startCluster(t, "file://"+directory, config)
	second.restoreAll()
	second.RunCommand("backup", "--wait")
	second.DeletePhotos(photos[1:30]...)
	photos = append(photos, second.UploadPhotos(40)...)
	second.RunCommand("backup", "--wait")
	second.destroy()
	assert.Contains(t, second.RunCommand("backup", "verify", "--backup-url", "file://"+directory), "71 photos")
	assert.Equal(t, copiedObjects, listCopiedObjects(), "no server writes to the copy")

	third := startCluster(t, "file://"+directory, config)
	third.restoreAll()
	third.checkPhotos(photos)
}

func TestUnmountedBackupIsNotTakenForEmpty(t *testing.T) {
	t.Parallel()
	mountPoint, unmounted := t.TempDir(), filepath.Join(t.TempDir(), "unmounted")
	source := startCluster(t, "file://"+mountPoint, localcluster.Config{})
	source.checkCommandFails("not initialized", "backup", "--wait")
	source.checkCommandFails("not mounted", restoreArguments...)
	photos := source.UploadPhotos(10)
	source.RunCommand("backup", "--initialize", "--wait")

	require.NoError(t, os.Rename(mountPoint, unmounted))
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	unmountTime := time.Now()
	source.UploadPhotos(10)
	source.DeletePhotos(photos[0])
	source.checkCommandFails("not mounted", "backup", "--wait")
	source.checkCommandFails("mount it", "backup", "--initialize")
	source.checkCommandFails("not mounted", "backup", "verify")
	status := source.getStatus().Backup
	assert.Contains(t, status.Failure, "not mounted")
	assert.True(t, status.CoveredTime.Before(unmountTime))
	assert.Positive(t, status.AgeSeconds)

	require.NoError(t, os.Remove(mountPoint), "the mount point is empty")
	require.NoError(t, os.Rename(unmounted, mountPoint))
	assert.NotContains(t, source.RunCommand("backup", "--wait"), "FAILING")
	assert.Contains(t, source.RunCommand("backup", "verify"), "19 photos")

	// A catalog whose copies are both damaged stays as it is, and stops the covered time, until its repair.
	catalogs, err := filepath.Glob(filepath.Join(mountPoint, "volumes", getVolume(photos[1]), "catalogs", "*"))
	require.NoError(t, err)
	require.Len(t, catalogs, 2)
	for _, path := range catalogs {
		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	source.DeletePhotos(photos[1])
	source.checkCommandFails("is damaged", "backup", "--wait")
	contents, err := os.ReadFile(catalogs[0])
	require.NoError(t, err)
	assert.Equal(t, "damaged", string(contents))

	// A server names the masters.
	serverEndpoint := "--endpoints=" + source.Servers()[0].Address
	assert.Contains(t, source.RunCommand("backup", "verify", "--repair", serverEndpoint), "18 photos")
	assert.NotContains(t, source.RunCommand("backup", "--initialize", "--wait", serverEndpoint), "FAILING")

	require.NoError(t, os.Rename(mountPoint, unmounted))
	source.RunCommand("backup", "--initialize", "--previous-is-lost", "--wait")
	assert.Contains(t, source.RunCommand("backup", "verify"), "18 photos")
}

func TestDeletedBytesLeaveTheBackupByTheMaximumAge(t *testing.T) {
	t.Parallel()
	const maxGarbageAge = 16 * time.Second
	directory := t.TempDir()
	source, photos := startBackedUp(t, "file://"+directory, localcluster.Config{MasterArguments: []string{fmt.Sprint("--max-garbage-age=", maxGarbageAge)}})
	deleted := append(source.UploadPhotos(2)[:1], photos[30], photos[60])
	source.RunCommand("backup", "--wait")
	for _, photo := range deleted {
		require.Len(t, findFiles(t, directory, photo), 1)
	}
	source.DeletePhotos(deleted...)
	time.Sleep(maxGarbageAge)
	for _, photo := range deleted {
		assert.Empty(t, findFiles(t, directory, photo))
	}
	assert.Contains(t, source.RunCommand("backup", "verify"), "59 photos")

	_, metrics, err := source.SendRequest(source.Masters()[0], http.MethodGet, "/metrics", nil)
	require.NoError(t, err)
	alerts, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`bellstore_master_backup_\w+`).FindAllString(string(alerts), -1) {
		assert.Regexp(t, `(?m)^`+name+` \d\d?$`, string(metrics))
	}
	assert.Contains(t, source.RunCommand("status"), "file://"+directory+" covers everything before")
}

func TestLongCopyIsCommittedInParts(t *testing.T) {
	t.Parallel()
	proxy := startProxy(t, s3test.Start(t))
	source := startCluster(t, bucketURL, localcluster.Config{Environment: proxy.environment, VolumeSize: 1 << 30})
	// Each is a segment, and one of the 7 writable volumes gets at least 3.
	const photoCount = 15
	for range photoCount {
		_, err := source.TryUpload(backup.MaxSegmentSize)
		require.NoError(t, err)
	}
	source.SealAll()
	release := proxy.holdRequests(t, http.MethodPut, ".segment")
	source.RunCommand("backup", "--initialize")
	source.WaitUntil(proxy.checkIsHolding)
	time.Sleep(11 * time.Second)
	release()
	source.RunCommand("backup", "--wait")
	requests := proxy.takeRequests("PUT ")
	assert.True(t, slices.ContainsFunc(requests, func(request string) bool { return strings.HasSuffix(request, "/catalogs/0000000000000002") }))
	assert.Len(t, slices.DeleteFunc(requests, func(request string) bool { return !strings.HasSuffix(request, ".segment") }), photoCount)
	assert.Contains(t, source.RunCommand("backup", "verify"), "15 photos")
}
