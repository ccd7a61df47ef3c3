package router_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

func TestListingDoesNotWaitForEachUnresponsiveFormerMember(t *testing.T) {
	runWithFixture(t, 2*clustermap.ShardCount, 100, func(t *testing.T, f *fixture) {
		placement := *f.Master.Map.GetPlacement(servicetest.SealedVolume)
		placement.Epoch.Counter++
		for slot, member := range f.Servers[clustermap.ShardCount:] {
			placement.Members[slot] = member.Node.ID
			protocol.ListPhotos.Handle(member.Node.Server, func(_ context.Context, _ *transport.Call, request *protocol.ListPhotosRequest) (*protocol.ListPhotosResponse, error) {
				photo := protocol.ListedPhoto{ID: f.photos[request.Start.Key.ShardIndex()].ID, ContentSize: 1}
				return &protocol.ListPhotosResponse{IsComplete: true, Photos: []protocol.ListedPhoto{photo}}, nil
			})
			f.Servers[slot].Proxy.DiscardRequests()
		}
		f.PublishPlacement(placement, f.Servers)

		startTime, listedCount := time.Now(), 0
		for photo, err := range f.reader.ListPhotos(t.Context(), servicetest.SealedVolume) {
			require.NoError(t, err)
			require.Equal(t, f.photos[listedCount].ID, photo.ID)
			listedCount++
		}
		require.Equal(t, clustermap.DataShardCount, listedCount)
		require.Less(t, time.Since(startTime), 10*time.Second)
	})
}

func TestMissingUploadMarkProvesEmptinessOnlyIfItPrecedesUploads(t *testing.T) {
	for _, marksBeforeUpload := range []bool{false, true} {
		t.Run(strconv.FormatBool(marksBeforeUpload), func(t *testing.T) {
			runWithFixture(t, clustermap.ShardCount, 100, func(t *testing.T, f *fixture) {
				placement := f.NewPlacement(1000, 0, 1, 2)
				placement.MarksBeforeUpload = marksBeforeUpload
				for _, member := range f.Servers {
					protocol.ListPhotos.Handle(member.Node.Server, func(context.Context, *transport.Call, *protocol.ListPhotosRequest) (*protocol.ListPhotosResponse, error) {
						return &protocol.ListPhotosResponse{}, nil
					})
				}
				f.PublishPlacement(placement, f.Servers)
				var listErr error
				for _, listErr = range f.reader.ListPhotos(t.Context(), placement.Volume) {
					require.ErrorContains(t, listErr, "photos may be missing")
				}
				require.Equal(t, marksBeforeUpload, listErr == nil)
			})
		})
	}
}
