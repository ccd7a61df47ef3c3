package faults

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// countStoredPhotos returns how many of photos have the start of their content in a log or a shard.
func (c *cluster) countStoredPhotos(photos []*harness.Photo) int {
	absentPhotos := slices.Clone(photos)
	for _, running := range c.listDisks() {
		for _, path := range slices.Concat(running.listFiles(datadir.Replicas, "*"), running.listFiles(datadir.Shards, "*")) {
			contents, _ := vfs.ReadFile(running.fs, path) // A file may be dropped after the listing.
			absentPhotos = slices.DeleteFunc(absentPhotos, func(photo *harness.Photo) bool { return bytes.Contains(contents, photo.Content[:32]) })
		}
	}
	return len(photos) - len(absentPhotos)
}

// verifyErasure waits until no disk holds the content of photos.
func (c *cluster) verifyErasure(photos []*harness.Photo) {
	c.T.Helper()
	c.waitForCondition("the deleted photos are erased", func() bool { return c.countStoredPhotos(photos) == 0 })
	// Parity of an earlier generation would be an obsolete file.
	c.verifyRecovery()
}

func TestCompactionStartsAtTheGarbageThreshold(t *testing.T) {
	t.Parallel()
	// compactionDelay is the time for which the garbage must exceed the threshold.
	const compactionDelay = 2 * time.Minute
	c := startCluster(t, localcluster.Config{})
	above := c.createSealedVolume()
	c.DeletePhotos(above.photos[:2*deletedCount]...)
	dueTime := time.Now().Add(compactionDelay)
	below := c.createSealedVolume()
	require.Equal(t, photoCount, c.countStoredPhotos(above.photos))
	// A parallel subtest queues behind the other tests, so they run during the delay.
	t.Run("after the delay", func(t *testing.T) {
		t.Parallel()
		c.T = t
		time.Sleep(time.Until(dueTime))
		c.verifyErasure(above.photos[:2*deletedCount])
		require.Equal(t, photoCount, c.countStoredPhotos(below.photos))
	})
}

func TestDeletedBytesAreErasedAtTheMaximumAge(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MasterArguments: []string{"--max-garbage-age=3s"}})
	writable, sealed := c.fillVolume(), c.fillVolume()
	sealed.runOperation("seal")
	photos := []*harness.Photo{writable.photos[0], sealed.photos[0]}
	require.Equal(t, len(photos), c.countStoredPhotos(photos))
	c.DeletePhotos(photos...)
	c.verifyErasure(photos)
}

func TestReadsAndDeletesContinueDuringCompaction(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{}).createSealedVolume()
	stopReads := v.startReads(v.listMembers()[0])
	deletedPhotos := v.photos[:3*deletedCount]
	for photos := range slices.Chunk(deletedPhotos[deletedCount:], deletedCount) {
		previousGeneration := v.getPlacement().Generation
		stopDeletes := v.startDeletes(photos)
		v.runOperation("compact")
		stopDeletes()
		require.NotEqual(t, previousGeneration, v.getPlacement().Generation)
		v.DeletePhotos(photos...)
	}
	v.runOperation("compact")
	stopReads()
	require.Zero(t, v.countStoredPhotos(deletedPhotos))
	v.DeletePhotos(deletedPhotos...)
	v.verifyReconstruction()
	v.verifyRecovery()
}
