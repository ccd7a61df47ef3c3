package replica

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestAcknowledgedUploadIsDurableOnEachReplica(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	photos := c.uploadPhotos(20)
	require.EqualValues(t, 20, c.getServer(0).TakeUploadCount())
	require.Zero(t, c.getServer(0).TakeUploadCount())
	for index := range clustermap.ReplicaCount {
		c.getServer(index).stop()
	}
	for index := range clustermap.ReplicaCount {
		c.startServer(index, c.snapshotDisk(index))
		c.requirePhotos(photos, index)
		c.getServer(index).stop()
	}
}

func TestInvalidUploadsStoreNothing(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	for name, test := range map[string]struct {
		content, contentType string
		serverIndex          int
		checksumError        uint32
		volumeError          clustermap.VolumeID
		expected             errcode.Code
	}{
		"empty":          {contentType: "image/png", expected: errcode.InvalidArgument},
		"oversized":      {content: strings.Repeat("x", testMaxPhotoSize+1), contentType: "image/png", expected: errcode.TooLarge},
		"no subtype":     {content: "x", contentType: "png", expected: errcode.InvalidArgument},
		"line break":     {content: "x", contentType: "image/png;\r\na=b", expected: errcode.InvalidArgument},
		"long type":      {content: "x", contentType: "image/" + strings.Repeat("x", 250), expected: errcode.InvalidArgument},
		"wrong checksum": {content: "x", contentType: "image/png", checksumError: 1, expected: errcode.Corrupt},
		"unknown volume": {content: "x", contentType: "image/png", volumeError: 1, expected: errcode.Moved},
		"secondary":      {content: "x", contentType: "image/png", serverIndex: 1, expected: errcode.Moved},
		"not a replica":  {content: "x", contentType: "image/png", serverIndex: 5, expected: errcode.Moved},
	} {
		request := buildUploadRequest(test.content)
		request.ContentType = test.contentType
		request.Checksum += test.checksumError
		request.Volume += test.volumeError
		_, err := c.sendUpload(test.serverIndex, request, []byte(test.content))
		require.ErrorIs(t, err, test.expected, name)
		require.Equal(t, test.volumeError == 0, errcode.Convert(err).Route != nil, name)
	}
	require.Zero(t, c.getReport(0).NeedleCount)
	require.Nil(t, c.getReport(5))
}

func TestFullVolumeRequestsSeal(t *testing.T) {
	c := startCluster(t, 10_000)
	require.False(t, c.getReport(0).NeedsSeal)
	changeCount := c.getServer(0).changeCount.Load()
	_, err := c.uploadPhoto(strings.Repeat("x", 20_000))
	require.NoError(t, err)
	require.True(t, c.getReport(0).NeedsSeal)
	require.Greater(t, c.getServer(0).changeCount.Load(), changeCount)
	_, err = c.uploadPhoto("x")
	require.ErrorIs(t, err, errcode.Conflict)
	require.ErrorIs(t, err, errcode.VolumeFull)
}

func TestFullVolumeRequestsNoSealDuringAnUpload(t *testing.T) {
	c := startCluster(t, 10_000)
	isBlocked, unblock := c.blockSyncs(2)
	waitForUpload := startCall(func() (photoid.ID, error) { return c.uploadPhoto(strings.Repeat("x", 20_000)) })
	c.waitUntil(func() bool { return isBlocked() && c.getReport(0).NeedleCount+c.getReport(1).NeedleCount == 2 })
	_, err := c.uploadPhoto("x")
	require.ErrorIs(t, err, errcode.Conflict)
	for index := range clustermap.ReplicaCount {
		require.False(t, c.getReport(index).NeedsSeal, "server %d", index)
	}
	unblock()
	_, err = waitForUpload()
	require.NoError(t, err)
	require.True(t, c.getReport(0).NeedsSeal)
}

func TestDiskErrorRequestsSeal(t *testing.T) {
	for _, index := range []int{0, 2} {
		for failure, expected := range map[error]errcode.Code{syscall.EIO: errcode.Unavailable, syscall.ENOSPC: errcode.OutOfSpace} {
			c := startCluster(t, largeSizeLimit)
			photos := c.uploadPhotos(2)
			c.interceptLog(index, memfs.Sync, func() error { return failure })
			_, err := c.uploadPhoto("x")
			require.ErrorIs(t, err, expected)
			require.True(t, c.getReport(index).NeedsSeal)
			c.requirePhotos(photos, index)
		}
	}
}

func TestStalledSecondaryFailsTheUpload(t *testing.T) {
	t.Parallel()
	c := startCluster(t, largeSizeLimit)
	_, unblock := c.blockSyncs(1)
	_, err := c.uploadPhoto("x")
	require.ErrorIs(t, err, errcode.Unavailable)
	stalledAppendCount := &c.getServer(1).getReplica(testVolume).stalledAppendCount
	c.waitUntil(func() bool { return stalledAppendCount.Load() == 1 })
	unblock()
	// The log refuses uploads until the unblocked append has returned.
	c.waitUntil(func() bool { return stalledAppendCount.Load() == 0 })
	c.waitUntilCaughtUp()
	c.requirePhotos(c.uploadPhotos(1), 0, 1, 2)
}

func TestStalledPrimaryFailsTheUpload(t *testing.T) {
	t.Parallel()
	c := startCluster(t, largeSizeLimit)
	writes, resumeWrites := context.WithTimeout(t.Context(), time.Minute)
	defer resumeWrites()
	c.interceptLog(0, memfs.Write, func() error {
		<-writes.Done()
		return nil
	})
	_, err := c.uploadPhoto("stalled")
	require.ErrorIs(t, err, errcode.Unavailable)
	require.True(t, errcode.Convert(err).MayHaveWritten)

	// These requests would reuse the buffer of the stalled one, if the reply had released it.
	for range 20 {
		_, err = c.sendUpload(1, buildUploadRequest("refused"), []byte("refused"))
		require.ErrorIs(t, err, errcode.Moved)
	}
	resumeWrites()
	c.waitUntil(func() bool { return c.getReport(0).NeedleCount == 1 })
	listing, err := c.listNeedles(0)
	require.NoError(t, err)
	c.requirePhotos(photoSet{listing.Needles[0].ID: "stalled"}, 0)
}

func TestNeedleOfAFailedUploadIsDeleted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, largeSizeLimit)
	acknowledgedID, err := c.uploadPhoto("acknowledged")
	require.NoError(t, err)
	_, unblock := c.blockSyncs(1)
	_, err = c.uploadPhoto("failed")
	unblock()
	require.ErrorIs(t, err, errcode.Unavailable)
	listing, err := c.listNeedles(0)
	require.NoError(t, err)
	require.Len(t, listing.Needles, 2)
	c.waitUntil(func() bool { return c.hasTombstone(3, listing.Needles[1].ID) })
	require.False(t, c.hasTombstone(3, acknowledgedID))
}

func TestLiveSecondaryThatCountsAsUnresponsiveFailsNoUpload(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	for range 10 {
		c.getServer(0).node.Client.Peers.MarkFailed(c.getPeer(2).Address)
		_, err := c.uploadPhoto("x")
		require.NoError(t, err)
	}
}

func TestUnresponsiveSecondaryFailsTheUploadBeforeAnyWrite(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	c.getServer(2).stop()
	c.getServer(0).node.Client.Peers.MarkFailed(c.getPeer(2).Address)
	c.waitUntil(func() bool {
		needleCount := c.getReport(0).NeedleCount
		_, err := c.uploadPhoto("x")
		assert.ErrorIs(t, err, errcode.Unavailable)
		return c.getReport(0).NeedleCount == needleCount
	})
}

func TestFrozenListingWaitsForAppendsAndEndsThem(t *testing.T) {
	for index := range 2 {
		c := startCluster(t, largeSizeLimit)
		_, err := c.uploadPhoto("stores the upload mark")
		require.NoError(t, err)
		isBlocked, unblock := c.blockSyncs(index)
		waitForUpload := startCall(func() (photoid.ID, error) { return c.uploadPhoto("in flight") })
		c.waitUntil(func() bool { return isBlocked() && c.getReport(1-index).NeedleCount+c.getReport(2).NeedleCount == 4 })

		c.issueEpoch(clustermap.Sealing, c.placement.Replicas)
		waitForListing := startCall(func() (*protocol.ListNeedlesResponse, error) { return c.listNeedles(index) })
		c.waitUntilListingBlocks(index)
		unblock()
		id, err := waitForUpload()
		require.NoError(t, err)
		listing, err := waitForListing()
		require.NoError(t, err)
		require.True(t, listing.IsCaughtUp)
		require.Len(t, listing.Needles, 2)
		require.Equal(t, id, listing.Needles[1].ID)

		_, err = c.uploadPhoto("late")
		require.ErrorIs(t, err, errcode.Conflict)
		require.Equal(t, clustermap.Sealing, c.getServer(0).members.GetPlacement(testVolume).State)
	}
}

func (c *testCluster) waitUntilListingBlocks(index int) {
	barrier := &c.getServer(index).getReplica(testVolume).barrier
	c.waitUntil(func() bool {
		if !barrier.TryRLock() {
			return true
		}
		barrier.RUnlock()
		return false
	})
}

// BenchmarkUpload reports the CPU time of the client and all three replicas for a 300 KB photo.
func BenchmarkUpload(b *testing.B) {
	getCPUMicroseconds := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
	}
	content := []byte(strings.Repeat("photo", 60_000))
	request := buildUploadRequest(string(content))
	for _, clientCount := range []int{1, 16} {
		b.Run(fmt.Sprint("clients=", clientCount), func(b *testing.B) {
			c := startClusterOn(b, largeSizeLimit, func() vfs.FS { return vfs.OS })
			b.SetBytes(int64(len(content)))
			b.ResetTimer()
			startCPU := getCPUMicroseconds()
			var uploadCount atomic.Int64
			var clients sync.WaitGroup
			for range clientCount {
				clients.Go(func() {
					for uploadCount.Add(1) <= int64(b.N) {
						_, err := c.sendUpload(0, request, content)
						assert.NoError(b, err)
					}
				})
			}
			clients.Wait()
			b.StopTimer()
			b.ReportMetric((getCPUMicroseconds()-startCPU)/float64(b.N), "cpu-µs/op")
		})
	}
}

func TestFirstUploadWaitsForAMemberWithASlowDisk(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	syncs, resumeSyncs := context.WithCancel(t.Context())
	c.getServer(clustermap.ShardCount - 1).disk.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Sync {
			<-syncs.Done()
		}
		return nil
	})
	c.issueEpoch(clustermap.Writable, c.placement.Replicas)
	primary := c.getServer(0).members
	require.NoError(t, primary.ApplyRoute(c.clusterMap.BuildRoute(c.placement)))
	c.waitUntil(func() bool { return primary.MustDelayFirstUpload(testVolume) })
	_, err := c.uploadPhoto("early")
	require.ErrorContains(t, err, "a member has not caught up")
	require.ErrorIs(t, err, errcode.Conflict, "an uploader charges other classes to the replicas")
	resumeSyncs()
	c.waitUntilCaughtUp()
	c.uploadPhotos(1)
}

// A listing takes a volume without the mark for empty if no replica answers.
func TestUploadIsAcknowledgedOnlyAfterAQuorumHasTheUploadMark(t *testing.T) {
	t.Parallel()
	c := startCluster(t, largeSizeLimit)
	for index := clustermap.QuorumSize - 1; index < clustermap.ShardCount; index++ {
		c.getServer(index).disk.SetCapacity(0)
	}
	// The second attempt finds the mark in the primary's own journal, which proves nothing.
	for range 2 {
		_, err := c.uploadPhoto("refused")
		require.ErrorIs(t, err, errcode.Unavailable)
	}
	c.getServer(clustermap.QuorumSize - 1).disk.SetCapacity(memfs.DefaultCapacity)
	c.waitUntil(func() bool {
		_, err := c.uploadPhoto("acknowledged")
		return err == nil
	})
	for index := range clustermap.QuorumSize {
		require.True(t, c.getServer(index).members.HasUploadMark(testVolume), "server %d", index)
	}
}

func (c *testCluster) hasTombstone(serverIndex int, id photoid.ID) bool {
	isDeleted, err := c.getServer(serverIndex).members.IsDeleted(id)
	assert.NoError(c.t, err)
	return isDeleted
}
