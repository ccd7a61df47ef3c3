package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

func cutFromQuorum(state *servicetest.State) {
	state.IsCutFromQuorum, state.BarrierErr, state.BarrierDelay = true, errcode.NotSynced, 750*time.Millisecond
}

func failDeletesAfterTimeout(reason errcode.Reason) func(*servicetest.State) {
	return func(state *servicetest.State) {
		state.DeleteDelay, state.DeleteErr = readbarrier.QuorumTimeout, &errcode.Error{Code: errcode.Unavailable, Reason: reason}
	}
}

func TestDeleteWithoutAQuorumFailsWithinFiveSeconds(t *testing.T) {
	for name, injectFault := range map[string]func(*servicetest.State){"unresponsive members": cutFromQuorum, "failed disks": failDeletesAfterTimeout(errcode.NoQuorum)} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
				updateStates(f.Servers, injectFault)
				startTime := time.Now()
				require.ErrorIs(t, f.reader.Delete(t.Context(), f.photos[0].ID), errcode.Unavailable)
				require.LessOrEqual(t, time.Since(startTime), 5*time.Second)
			})
		})
	}
}

func TestDeletePassesFourFaultyCoordinators(t *testing.T) {
	for name, injectFault := range map[string]func(*servicetest.State){"cut before": cutFromQuorum, "cut during the rounds": failDeletesAfterTimeout("")} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
				view := f.reader.Routes().GetView(servicetest.SealedVolume)
				for _, peer := range view.AppendCoordinators(view.AppendSources(nil, 0), photoid.Key(servicetest.SealedVolume))[:clustermap.ParityShardCount] {
					slot, _ := view.Placement.FindSlot(peer.ID)
					f.Servers[slot].UpdateState(injectFault)
				}
				require.NoError(t, f.reader.Delete(t.Context(), f.photos[0].ID))
			})
		})
	}
}

func TestDeletePassesCoordinatorsThatTurnUnresponsiveAfterTheRetryWindow(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		view := f.reader.Routes().GetView(servicetest.SealedVolume)
		for index, peer := range view.AppendCoordinators(view.AppendSources(nil, 0), photoid.Key(servicetest.SealedVolume))[:clustermap.ParityShardCount] {
			slot, _ := view.Placement.FindSlot(peer.ID)
			server := f.Servers[slot]
			if index == 0 {
				server.UpdateState(failDeletesAfterTimeout(""))
				continue
			}
			server.UpdateState(func(state *servicetest.State) { state.DeleteDelay = time.Minute })
			defer time.AfterFunc(readbarrier.QuorumTimeout+time.Duration(index)*3*time.Second, server.Proxy.DiscardRequests).Stop()
		}
		require.NoError(t, f.reader.Delete(t.Context(), f.photos[0].ID))
	})
}

func TestUploadIsSentToAFullVolumeOnce(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		const volumeCount = 10
		for volume := range clustermap.VolumeID(volumeCount) {
			f.PublishPlacement(f.NewPlacement(100+volume, 0, 1, 2), f.Servers)
		}
		f.Servers[0].UpdateState(func(state *servicetest.State) {
			state.UploadErr = &errcode.Error{Code: errcode.Conflict, Reason: errcode.VolumeFull}
		})
		for range 3 {
			_, err := f.reader.Upload(t.Context(), f.photos[0].Content, servicetest.ContentType)
			require.ErrorIs(t, err, errcode.Unavailable)
		}
		require.Equal(t, volumeCount, f.Servers[0].GetState().UploadCount)
	})
}

func TestRefusalsOutweighAnOldFailure(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.PublishPlacement(f.NewPlacement(3, 3, 4, 5), f.Servers)
		f.Servers[3].UpdateState(func(state *servicetest.State) { state.UploadErr = errcode.Unavailable })
		_, err := f.reader.Upload(t.Context(), f.photos[0].Content, servicetest.ContentType)
		require.ErrorIs(t, err, errcode.Unavailable)
		for volume := range clustermap.VolumeID(30) {
			f.PublishPlacement(f.NewPlacement(100+volume, 0, 1, 2), f.Servers)
		}
		f.uploadPhoto()
		time.Sleep(15 * time.Second)
		f.Servers[3].UpdateState(func(state *servicetest.State) { state.UploadErr = nil })
		f.Servers[0].UpdateState(func(state *servicetest.State) {
			state.UploadErr, state.UploadDelay = errcode.Conflict, 100*time.Millisecond
		})
		require.EqualValues(t, 3, f.uploadPhoto().ID.Volume)
	})
}

func failUploadsSlowly(state *servicetest.State) {
	state.UploadErr, state.UploadDelay = errcode.Unavailable, 3*time.Second
}

func TestUploadPassesFourServersThatFailSlowly(t *testing.T) {
	runWithFixture(t, 15, photoSize, func(t *testing.T, f *fixture) {
		for index := range clustermap.ParityShardCount {
			f.PublishPlacement(f.NewPlacement(clustermap.VolumeID(100+index), index, 4+index, 8+index), f.Servers)
			f.Servers[index].UpdateState(failUploadsSlowly)
		}
		// The working volume appears during the fourth attempt, so that it is the last choice.
		time.AfterFunc(10*time.Second, func() { f.PublishPlacement(f.NewPlacement(3, 12, 13, 14), f.Servers) })
		require.EqualValues(t, 3, f.uploadPhoto().ID.Volume)
	})
}

func TestUploadStopsOnceOverFourServersMustBeFaulty(t *testing.T) {
	const volumeCount = 7
	runWithFixture(t, volumeCount*clustermap.ReplicaCount, photoSize, func(t *testing.T, f *fixture) {
		for index := range volumeCount {
			f.PublishPlacement(f.NewPlacement(clustermap.VolumeID(100+index), index, volumeCount+index, 2*volumeCount+index), f.Servers)
		}
		updateStates(f.Servers, failUploadsSlowly)
		_, err := f.reader.Upload(t.Context(), f.photos[0].Content, servicetest.ContentType)
		require.ErrorIs(t, err, errcode.Unavailable)
		attemptCount := 0
		for _, server := range f.Servers {
			attemptCount += server.GetState().UploadCount
		}
		require.Equal(t, clustermap.ParityShardCount+1, attemptCount)
	})
}
