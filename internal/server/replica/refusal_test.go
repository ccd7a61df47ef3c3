package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

func TestSealMarkOfAnEarlierReleaseStopsUploads(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	c.uploadPhotos(1)
	mark := tombstone.NewSealMark()
	target := readbarrier.DeleteTarget{ID: photoid.ID{Volume: testVolume, Key: mark.Key}}
	require.NoError(t, c.getServer(0).members.Delete(t.Context(), testVolume, target))
	_, err := c.uploadPhoto("late")
	require.ErrorContains(t, err, "has a seal mark")
	require.True(t, c.getReport(0).NeedsSeal)
}

func TestUploadThatGetsAnAlreadyDeletedIDIsNotAcknowledged(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	request := buildUploadRequest("content")
	request.Cookie = 5
	var targets []readbarrier.DeleteTarget
	for shardIndex := range clustermap.DataShardCount {
		for sequence := range uint32(3) {
			id := photoid.ID{Volume: testVolume, Key: photoid.NewKey(shardIndex, sequence), Cookie: request.Cookie, Checksum: request.Checksum}
			targets = append(targets, readbarrier.DeleteTarget{ID: id, IsAbsent: true})
		}
	}
	require.NoError(t, c.getServer(0).members.Delete(t.Context(), testVolume, targets...))
	_, err := c.sendUpload(0, request, []byte("content"))
	require.ErrorIs(t, err, errcode.Unavailable)
	id, err := c.uploadPhoto("content")
	require.NoError(t, err)
	require.False(t, c.hasTombstone(0, id))
}

func TestPermitThatExpiresDuringTheSyncFailsTheUpload(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	c.uploadPhotos(1)
	for index := range clustermap.ReplicaCount {
		isBlocked, unblock := c.blockSyncs(index)
		getResult := startCall(func() (photoid.ID, error) { return c.uploadPhoto("late") })
		c.waitUntil(isBlocked)
		c.getServer(index).isPermitExpired.Store(true)
		unblock()
		_, err := getResult()
		require.ErrorContains(t, err, "has no upload permit", "replica %d", index)
		c.getServer(index).isPermitExpired.Store(false)
	}
}
