package wholecluster

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func (c *cluster) countPhotosAfterCancellations(writable, sealed roles) {
	content := []byte("abandoned")
	cancelUpload := func(roles roles, cookie uint64) {
		request := &protocol.CancelUploadRequest{ID: photoid.ID{Volume: roles.volume, Cookie: cookie, Checksum: checksum.Compute(content)}, RecordSize: 100}
		for _, member := range roles.members {
			_, err := protocol.CancelUpload.Call(c.ctx, c.connections, transport.Peer{Address: member.address}, request)
			require.NoError(c.t, err)
		}
	}
	abandonUpload := func() photoid.ID {
		request := &protocol.UploadRequest{Volume: writable.volume, ContentType: photoType, Checksum: checksum.Compute(content)}
		response, reply, err := protocol.Upload.CallWithBody(c.ctx, c.connections, transport.Peer{Address: writable.members[0].address}, request, transport.Body{Parts: [][]byte{content}})
		require.NoError(c.t, err)
		reply.Release()
		cancelUpload(writable, response.ID.Cookie)
		return response.ID
	}
	requireExactCount := func(step string) {
		time.Sleep(5 * time.Second)
		var expectedCount int
		c.runLocked(func() { expectedCount = len(c.listLivePhotos(writable.volume)) + len(c.listLivePhotos(sealed.volume)) })
		status, err := c.fetchStatus()
		require.NoError(c.t, err)
		require.EqualValues(c.t, expectedCount, status.PhotoCount, step)
		require.False(c.t, status.IsPhotoCountEstimated, step)
	}
	cancelUpload(writable, 1)
	cancelUpload(sealed, 2)
	requireExactCount("cancellations without a needle")
	abandonUpload()
	abandoned := abandonUpload()
	requireExactCount("cancellations with a needle")
	require.NoError(c.t, c.reader.Delete(c.ctx, abandoned))
	requireExactCount("two tombstones of one needle")
	require.NoError(c.t, c.deletePhotos())
	requireExactCount("deletes of photos")
	require.NoError(c.t, c.runOnVolume(protocol.OperationSeal, writable.volume))
	require.NoError(c.t, c.deletePhotos())
	requireExactCount("deletes after the seal")
}
