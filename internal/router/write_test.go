package router_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

func (f *fixture) uploadPhoto() servicetest.Photo {
	f.t.Helper()
	id, err := f.reader.Upload(f.t.Context(), f.photos[0].Content, servicetest.ContentType)
	require.NoError(f.t, err)
	return servicetest.Photo{ID: id, Content: f.photos[0].Content}
}

func TestUploadWaitsForAnotherVolume(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*servicetest.Server){
		"dead":         func(primary *servicetest.Server) { primary.Proxy.RejectConnections() },
		"unresponsive": func(primary *servicetest.Server) { primary.Proxy.DiscardRequests() },
		"full": func(primary *servicetest.Server) {
			primary.UpdateState(func(state *servicetest.State) { state.UploadErr = errcode.Conflict })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
				f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
				require.EqualValues(t, 2, f.uploadPhoto().ID.Volume)
				injectFault(f.Servers[0])
				time.AfterFunc(200*time.Millisecond, func() { f.PublishPlacement(f.NewPlacement(3, 3, 4, 5), f.Servers) })
				photo := f.uploadPhoto()
				require.EqualValues(t, 3, photo.ID.Volume)
				f.requirePhotos(photo)
			})
		})
	}
}

func TestUploadWaitsWhileEveryVolumeIsFull(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		for volume := range clustermap.VolumeID(40) {
			f.PublishPlacement(f.NewPlacement(100+volume, 0, 1, 2), f.Servers)
		}
		f.Servers[0].UpdateState(func(state *servicetest.State) { state.UploadErr = errcode.Conflict })
		time.AfterFunc(time.Second, func() { f.PublishPlacement(f.NewPlacement(3, 3, 4, 5), f.Servers) })
		require.EqualValues(t, 3, f.uploadPhoto().ID.Volume)
	})
}

func TestUploadRetryAvoidsTheReplicasOfTheFailedAttempt(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		for volume := range clustermap.VolumeID(40) {
			f.PublishPlacement(f.NewPlacement(100+volume, int(volume%4), 4, 5), f.Servers)
		}
		f.PublishPlacement(f.NewPlacement(3, 6, 7, 8), f.Servers)
		updateStates(f.Servers[:4], func(state *servicetest.State) { state.UploadErr = errcode.Unavailable })
		const uploadCount = 5
		for range uploadCount {
			f.reader = f.NewReader()
			require.EqualValues(t, 3, f.uploadPhoto().ID.Volume)
		}
		attemptCount := 0
		for _, server := range f.Servers {
			attemptCount += server.GetState().UploadCount
		}
		require.LessOrEqual(t, attemptCount, 2*uploadCount)
	})
}

func TestFirstAttemptAvoidsTheReplicasOfARecentFailure(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
		f.PublishPlacement(f.NewPlacement(3, 3, 4, 5), f.Servers)
		f.PublishPlacement(f.NewPlacement(4, 0, 6, 7), f.Servers)
		f.Servers[0].UpdateState(func(state *servicetest.State) { state.UploadErr = errcode.Unavailable })
		// This server is the primary of volumes 2 and 4, and a failed attempt excludes only one of them.
		f.reader = f.Servers[0].Service.Reader()
		for range 2 {
			require.EqualValues(t, 3, f.uploadPhoto().ID.Volume)
		}
		require.Equal(t, 1, f.Servers[0].GetState().UploadCount)
	})
}

func TestServerPrefersItsOwnVolumeForUploads(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.PublishPlacement(f.NewPlacement(2, 0, 1, 3), f.Servers)
		f.PublishPlacement(f.NewPlacement(3, 3, 4, 5), f.Servers)
		f.reader = f.Servers[3].Service.Reader()
		for range 20 {
			require.EqualValues(t, 3, f.uploadPhoto().ID.Volume)
		}
	})
}

func TestUnsealedPhotoIsReadFromTheLastReplica(t *testing.T) {
	for name, lastReplica := range map[string]int{"member": 2, "former member": 14} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 15, photoSize, func(t *testing.T, f *fixture) {
				f.PublishPlacement(f.NewPlacement(2, 0, 1, lastReplica), f.Servers)
				photo := f.uploadPhoto()
				f.Servers[0].Proxy.DiscardRequests()
				f.Servers[1].Proxy.RejectConnections()
				f.requirePhotos(photo)
			})
		})
	}
}

func TestDeletePassesFailedAndFormerMembers(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 15, photoSize, func(t *testing.T, f *fixture) {
		ordered := f.listInAttemptOrder()
		f.MoveShard(ordered[0], f.Servers[14], f.Servers)
		f.Servers[14].Proxy.DiscardRequests()
		ordered[1].Proxy.RejectConnections()
		for range 2 {
			require.NoError(t, f.reader.Delete(t.Context(), f.photos[0].ID))
			require.ErrorIs(t, f.readFirstPhoto(), errcode.NotFound)
		}
		require.Zero(t, ordered[0].Service.TakeTraffic().DeleteCount)
	})
}

func TestSlowCoordinatorIsWaitedForUnlessTheBudgetAllowsAHedge(t *testing.T) {
	const deleteDelay = 4 * time.Second
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		first := f.listInAttemptOrder()[0]
		first.UpdateState(func(state *servicetest.State) { state.DeleteDelay = deleteDelay })
		startTime := time.Now()
		require.NoError(t, f.reader.Delete(t.Context(), f.photos[0].ID))
		require.Less(t, time.Since(startTime), 100*time.Millisecond)

		time.Sleep(2 * deleteDelay)
		first.Service.TakeTraffic()
		f.reader.DrainHedgeBudget()
		require.NoError(t, f.reader.Delete(t.Context(), f.photos[1].ID))
		require.EqualValues(t, 1, first.Service.TakeTraffic().DeleteCount)
	})
}

func TestDeletePassesAMemberThatFailsWithoutAReset(t *testing.T) {
	t.Parallel()
	f, dialer := newFixture(t, servicetest.Start(t, 14), photoSize), new(sockettest.Dialer)
	connections := transport.NewClient(transport.ClientConfig{DialContext: dialer.DialContext})
	defer connections.Close()
	f.reader = router.New(router.Config{Transport: connections, Bootstrap: f.ListMasters})
	owner := f.Servers[0]
	owner.UpdateState(func(state *servicetest.State) { state.DeleteDelay = time.Minute })
	f.requirePhotos(f.photos[0])
	time.AfterFunc(100*time.Millisecond, func() {
		dialer.DropPackets(t, owner.Proxy.Address)
		owner.Proxy.RejectConnections()
	})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.NoError(t, f.reader.Delete(ctx, f.photos[0].ID))
}

func TestPhotoThatWasNeverStored(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		wrongCookie := f.photos[0].ID
		wrongCookie.Cookie++
		for id, expected := range map[photoid.ID]errcode.Code{
			wrongCookie:                             errcode.NotFound,
			{}:                                      errcode.NotFound,
			{Volume: 99}:                            errcode.Unavailable,
			{Volume: 1, Key: photoid.NewKey(15, 0)}: errcode.InvalidArgument,
		} {
			_, err := f.reader.Read(t.Context(), id)
			require.ErrorIs(t, err, expected)
			require.ErrorIs(t, f.reader.Delete(t.Context(), id), expected)
		}
		require.Empty(t, f.Servers[0].GetState().Tombstones)
	})
}
