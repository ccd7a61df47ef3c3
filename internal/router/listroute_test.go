package router_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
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

// buildReplicaPage gives server 0 one photo, as if it were restored with its memory and cut off, and the other replicas two.
func buildReplicaPage(serverIndex int, other *protocol.ListPhotosResponse, start photoid.ID) (*protocol.ListPhotosResponse, error) {
	page, photoCount := &protocol.ListPhotosResponse{IsComplete: true, IsUnconfirmed: true}, uint64(1)
	if serverIndex > 0 {
		if serverIndex >= clustermap.ReplicaCount || other == nil {
			return nil, errcode.NotSynced
		}
		page, photoCount = new(*other), 2
	}
	for cookie := uint64(1); cookie <= photoCount && start.Key.ShardIndex() == 0; cookie++ {
		page.Photos = append(page.Photos, protocol.ListedPhoto{ID: photoid.ID{Volume: start.Volume, Cookie: cookie}, ContentSize: 1})
	}
	return page, nil
}

func TestUnconfirmedPageNeedsThePhotosOfTheOtherReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		other         *protocol.ListPhotosResponse
		expectedCount int
		isFailure     bool
	}{
		"the others fail":           {nil, 1, false},
		"another is complete":       {&protocol.ListPhotosResponse{IsComplete: true}, 2, false},
		"another is unconfirmed":    {&protocol.ListPhotosResponse{IsComplete: true, IsUnconfirmed: true}, 2, false},
		"another has not caught up": {&protocol.ListPhotosResponse{}, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, clustermap.ShardCount, 100, func(t *testing.T, f *fixture) {
				placement := f.NewPlacement(1000, 0, 1, 2)
				for index, member := range f.Servers {
					protocol.ListPhotos.Handle(member.Node.Server, func(_ context.Context, _ *transport.Call, request *protocol.ListPhotosRequest) (*protocol.ListPhotosResponse, error) {
						return buildReplicaPage(index, test.other, request.Start)
					})
				}
				f.PublishPlacement(placement, f.Servers)
				listedCount, isFailure := 0, false
				for _, err := range f.reader.ListPhotos(t.Context(), placement.Volume) {
					if isFailure = err != nil; !isFailure {
						listedCount++
					}
				}
				require.Equal(t, test.expectedCount, listedCount)
				require.Equal(t, test.isFailure, isFailure)
			})
		})
	}
}
