package faults

import (
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestInterruptedSealNeverMixesGenerations(t *testing.T) {
	t.Parallel()
	c, proxies := startProxiedCluster(t, localcluster.Config{})
	v := c.fillVolume()
	members := v.listMembers()
	targets := excludeNodes(members, v.listReplicas()...)
	offlineTarget, failingTarget := targets[0], targets[1]

	// One target cannot commit, so the first generation is installed on the others and then abandoned.
	waitForSeal := proxies.startStalledCommand(c, v.buildCommand("seal"))
	require.NoError(t, os.Remove(v.listPartialShards(failingTarget)[0]))
	c.KillNodes(c.Masters()...)
	proxies.resumeTransfers()
	c.waitForCondition("the first generation is installed", func() bool { return len(v.listFiles(offlineTarget, datadir.Shards)) > 0 })
	abandonedPath := v.listFiles(offlineTarget, datadir.Shards)[0]
	c.Apply(c.Kill, offlineTarget)
	// The deletes give every other needle another offset in the second generation.
	c.DeletePhotos(v.photos[:deletedCount]...)
	c.RestartNodes(c.Masters()...)
	waitForSeal()
	require.NotContains(t, abandonedPath, v.getPlacement().Generation.String())

	// The abandoned file becomes the only reachable one with its shard index.
	replacement := v.listMembers()[slices.Index(members, offlineTarget)]
	stoppedNodes := slices.Concat(c.Masters(), excludeNodes(v.listMembers(), replacement)[:3], []*localcluster.Node{replacement})
	c.KillNodes(stoppedNodes...)
	c.RestartNodes(offlineTarget)
	c.VerifyPhotos(offlineTarget)
	require.FileExists(t, abandonedPath)
	require.Positive(t, c.countReconstructions())
	c.RestartNodes(stoppedNodes...)
	c.verifyRecovery()
}

func TestFreezeSurvivesReplicaRestarts(t *testing.T) {
	t.Parallel()
	c, proxies := startProxiedCluster(t, localcluster.Config{})
	v := c.fillVolume()
	replicas := v.listReplicas()
	c.UploadPhotos(photoCount)
	c.Apply(c.Kill, replicas[0])
	restoreWritableDisk := c.SnapshotDisk(replicas[0])
	c.RestartNodes(replicas[0])
	waitForSeal := proxies.startStalledCommand(c, v.buildCommand("seal"))
	c.KillNodes(c.Masters()...)
	c.KillNodes(c.Servers()...)
	proxies.resumeTransfers()
	c.RestartNodes(c.Servers()...)

	// The client's map still lists the volume as writable.
	stopUploads := c.startLoad(5*requestInterval, func(int) error {
		_, err := c.TryUpload(photoSize)
		return err
	})
	for _, replica := range replicas {
		c.RestartNodes(replica)
		require.ErrorIs(t, v.tryUpload(replicas[0], photoSize), errcode.Conflict)
	}
	restoreWritableDisk()
	c.RestartNodes(replicas[0])
	require.ErrorIs(t, v.tryUpload(replicas[0], photoSize), errcode.Conflict)
	c.RestartNodes(c.Masters()...)
	waitForSeal()
	stopUploads()
	c.verifyRecovery()
}

func TestSealAtBlockBoundariesAndWithFewPhotos(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	sealPhotos := func(count, size int) {
		v := c.selectEmptyVolume()
		v.uploadPhotos(count, size)
		v.runOperation("seal")
		file, err := shard.Open(vfs.OS, v.listFiles(v.listMembers()[0], datadir.Shards)[0])
		require.NoError(t, err)
		defer file.Close()
		require.EqualValues(t, count, file.Header.Index.EntryCount)
	}
	headerSize := needle.Header{ContentType: photoType}.Size()
	for _, boundary := range []int{shard.BlockSize, 2 * shard.BlockSize, shard.ChunkSize} {
		for _, difference := range []int{-1, 0, 1} {
			sealPhotos(2, boundary+difference-headerSize)
		}
	}
	for _, count := range []int{0, 1, 9, 10, 11} {
		sealPhotos(count, 1)
	}
	c.verifyReconstruction()
	c.verifyRecovery()
}

func TestLossOfAllThreeLogsIsNeverNotFound(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	unreadable, removed, removedWithJournals := c.fillVolume(), c.fillVolume(), c.fillVolume()
	listPaths := func(v *volume, subdirectory datadir.Subdirectory) (paths []string) {
		for _, replica := range v.listReplicas() {
			paths = append(paths, v.listFiles(replica, subdirectory)...)
		}
		return paths
	}
	unreadablePaths := listPaths(unreadable, datadir.Replicas)
	removedPaths := slices.Concat(listPaths(removed, datadir.Replicas), listPaths(removedWithJournals, datadir.Replicas), listPaths(removedWithJournals, datadir.Journals))
	// A delete that starts after the upload mark also ends after it.
	c.DeletePhotos(removedWithJournals.photos[1])
	c.KillNodes(c.Servers()...)
	for _, path := range unreadablePaths {
		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	for _, path := range removedPaths {
		require.NoError(t, os.Remove(path))
	}
	c.RestartNodes(c.Servers()...)

	lostPhotos := []*harness.Photo{unreadable.photos[0], removed.photos[0], removedWithJournals.photos[0]}
	c.requireUnavailable(lostPhotos...)
	c.waitForCondition("the logs that cannot catch up are sealed", func() bool { return c.getStatus().VolumeCounts.Incomplete == len(lostPhotos) })
	c.requireUnavailable(lostPhotos...)
	output, err := c.TryCommand("status")
	require.Error(t, err)
	require.Contains(t, output, "incomplete")
	require.NoError(t, c.CheckClientRead(c.Client, c.UploadPhotos(1)[0]))
	for _, path := range unreadablePaths {
		require.FileExists(t, path)
	}
}

// requireUnavailable requires that reads of photos end in a retryable error.
func (c *cluster) requireUnavailable(photos ...*harness.Photo) {
	gateway := c.listRunningServers()[0]
	var reads sync.WaitGroup
	for _, photo := range photos {
		reads.Go(func() { assert.ErrorIs(c.T, c.CheckClientRead(c.Client, photo), client.ErrUnavailable) })
		reads.Go(func() { assert.ErrorIs(c.T, c.CheckHTTPRead(gateway, photo), client.ErrUnavailable) })
	}
	reads.Wait()
	require.False(c.T, c.T.Failed())
}

func TestSealOmitsAMemberThatOnlySendsHeartbeats(t *testing.T) {
	t.Parallel()
	c, proxies := startProxiedCluster(t, localcluster.Config{})
	v := c.fillVolume()
	unreachable := excludeNodes(v.listMembers(), v.listReplicas()...)[0]
	proxies.setUnreachable(unreachable)
	waitForSeal := v.startCommand(v.buildCommand("seal")...)
	v.waitForCondition("14 shards have replaced the logs", func() bool { return len(v.listReplicas()) == 0 })
	require.NotContains(t, v.listMembers(), unreachable)

	// The operation also waits until the former member has dropped its journal.
	proxies.setUnreachable()
	waitForSeal()
	v.verifyRecovery()
}
