package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// appendNeedle adds the same needle at each call.
func (c *testCluster) appendNeedle(serverIndex int) photoid.ID {
	content := []byte("acknowledged after the snapshot")
	id := photoid.ID{Volume: testVolume, Key: photoid.NewKey(0, 100), Cookie: 1, Checksum: checksum.Compute(content)}
	header, err := buildHeader(id, "image/jpeg", content)
	require.NoError(c.t, err)
	require.NoError(c.t, c.getServer(serverIndex).getReplica(testVolume).log.Append(header, content))
	return id
}

// appendWithout leaves the caught-up log on server restoredIndex as a machine has it that was restored with its memory.
func (c *testCluster) appendWithout(restoredIndex int) (id photoid.ID) {
	for index := range clustermap.ReplicaCount {
		if index != restoredIndex {
			id = c.appendNeedle(index)
		}
	}
	return id
}

func TestRestoredReplicaDeniesNoPhotoOfAnother(t *testing.T) {
	for stoppedCount := range clustermap.ReplicaCount {
		c := startCluster(t, largeSizeLimit)
		c.uploadPhotos(1)
		restored, id := c.getServer(0), c.appendWithout(0)
		for index := range stoppedCount {
			c.getServer(1 + index).stop()
		}
		hasPeer := stoppedCount < clustermap.ReplicaCount-1

		absentID := id
		absentID.Cookie++
		_, err := restored.Find(absentID)
		require.Equal(t, hasPeer, errcode.Classify(err) == errcode.NotFound, "%d stopped replicas: %v", stoppedCount, err)
		ids, isComplete, isUnconfirmed := restored.ListIDsFrom(photoid.ID{Volume: testVolume}, 10)
		require.True(t, isComplete)
		require.Equal(t, hasPeer, !isUnconfirmed)
		require.Equal(t, hasPeer, len(ids) > 0 && ids[len(ids)-1] == id)
		require.False(t, c.getReport(0).NeedsSeal)

		restored.missingNeedleDelay = 0
		_, err = restored.Find(id)
		require.ErrorIs(t, err, errcode.Unavailable)
		c.waitUntil(func() bool { return c.getReport(0).NeedsSeal == hasPeer })
	}
}

func TestUploadInProgressSealsNoVolume(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	late, id := c.getServer(1), c.appendWithout(1)
	late.missingNeedleDelay = time.Second
	_, err := late.Find(id)
	require.ErrorIs(t, err, errcode.Unavailable)
	require.False(t, c.getReport(1).NeedsSeal)
	c.appendNeedle(1)
	c.waitUntil(func() bool { return !late.getReplica(testVolume).isNeedleAwaited.Load() })
	require.False(t, c.getReport(1).NeedsSeal)
}
