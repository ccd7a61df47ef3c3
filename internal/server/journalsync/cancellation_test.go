package journalsync

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestCancellationSpreadsAndMatchesOnlyItsCookieAndChecksum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 15, newMemoryFS)
	cancelUpload := func(table *Table, recordSize uint32) error {
		request := &protocol.CancelUploadRequest{ID: photoid.ID{Volume: testVolume, Cookie: 6, Checksum: 7}, RecordSize: recordSize}
		_, err := table.handleCancelUpload(t.Context(), nil, request)
		return err
	}
	require.ErrorIs(t, cancelUpload(c.tables[14], 100), errcode.Moved)
	require.ErrorIs(t, cancelUpload(c.tables[0], 0), errcode.InvalidArgument)
	require.ErrorIs(t, cancelUpload(c.tables[0], math.MaxUint32), errcode.InvalidArgument)
	require.NoError(t, cancelUpload(c.tables[0], 100))

	c.waitUntil(func() bool {
		return c.tables[1].WaitForFullSync(t.Context(), testVolume) == nil && c.tables[1].getStatus(testVolume).DeletedBytes == 100
	})
	isGarbage, _, _ := c.tables[1].SnapshotTombstones(testVolume)
	require.True(t, isGarbage(photoid.ID{Key: 5, Cookie: 6, Checksum: 7}))
	require.False(t, isGarbage(photoid.ID{Key: 5, Cookie: 6, Checksum: 8}))
	require.False(t, isGarbage(photoid.ID{Key: 5, Cookie: 8, Checksum: 7}))
}
