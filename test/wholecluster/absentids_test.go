package wholecluster

import (
	"bytes"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

func init() {
	scenarios["absent-ids-are-no-garbage"] = (*cluster).deleteAbsentIDs
	scenarios["absent-id-that-an-encode-restores"] = (*cluster).eraseRestoredPhotoOfAbsentID
}

// deleteAbsentIDs mistypes the checksum of real photos, which is the closest that two IDs can be.
func (c *cluster) deleteAbsentIDs(writable, sealed roles) {
	require.NoError(c.t, c.runOnVolume(protocol.OperationCompact, sealed.volume))
	before, err := c.fetchPlacement(sealed.volume)
	require.NoError(c.t, err)
	for _, target := range []roles{writable, sealed} {
		expected := c.fetchVolumeStatus(target.volume)
		var existing *photo
		c.runLocked(func() { existing = c.listLivePhotos(target.volume)[0] })
		mistyped := existing.id
		mistyped.Checksum++
		for range 2 {
			require.ErrorIs(c.t, c.reader.Delete(c.ctx, mistyped), errcode.NotFound)
		}
		time.Sleep(observationDuration)
		c.requireReadableAndListed(existing)
		status := c.fetchVolumeStatus(target.volume)
		require.Equal(c.t, []int64{expected.GarbageBytes, expected.GarbageCount}, []int64{status.GarbageBytes, status.GarbageCount})
	}
	require.NoError(c.t, c.runOnVolume(protocol.OperationCompact, sealed.volume))
	after, err := c.fetchPlacement(sealed.volume)
	require.NoError(c.t, err)
	require.Equal(c.t, before.Placement.Generation, after.Placement.Generation)
}

// eraseRestoredPhotoOfAbsentID builds the state after a delete has missed a photo that a concurrent encode took from a late log.
func (c *cluster) eraseRestoredPhotoOfAbsentID(writable, _ roles) {
	// The volumes of the image have deleted bytes, which start the same check.
	pool, err := leaderclient.Call(c.ctx, c.leader, protocol.Lookup, &protocol.LookupRequest{Writable: true})
	require.NoError(c.t, err)
	index := slices.IndexFunc(pool.Placements, func(placement *clustermap.Placement) bool { return placement.Volume != writable.volume })
	writable = c.fetchRoles(pool.Placements[index].Volume)
	c.waitForUpload(writable.volume)
	restored := c.photos[len(c.photos)-1]
	require.NoError(c.t, c.runOnVolume(protocol.OperationSeal, writable.volume))
	route, err := c.fetchPlacement(writable.volume)
	require.NoError(c.t, err)
	c.runLocked(func() { restored.isDeleteInvoked = true })
	requests := []protocol.TombstoneRequest{{Route: route, Tombstones: tombstone.EncodeList([]tombstone.Tombstone{tombstone.NewAbsent(restored.id)})}}
	for _, member := range writable.members {
		_, err := protocol.StoreTombstones.Call(c.ctx, c.connections, transport.Peer{Address: member.address}, &requests)
		require.NoError(c.t, err)
	}
	time.Sleep(observationDuration)
	require.NoError(c.t, c.runOnVolume(protocol.OperationCompact, writable.volume))
	c.runLocked(func() { require.False(c.t, bytes.Contains(c.readStoredBytes(), restored.content)) })
}
