package fallback_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/router/fallback"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

type site []*servicetest.Server

// fixture has two sets of servers with the same sealed volume. Each reader has the map of one set.
type fixture struct {
	local, peer site
	reader      fallback.Reader
	photo       servicetest.Photo
}

func runWithFixture(t *testing.T, photoSize int, test func(*testing.T, *fixture)) {
	servicetest.Run(t, 2*clustermap.ShardCount, func(t *testing.T, cluster *servicetest.Cluster) {
		f := &fixture{local: cluster.Servers[:clustermap.ShardCount], peer: cluster.Servers[clustermap.ShardCount:]}
		var configs []router.Config
		for _, cluster.Servers = range []site{f.local, f.peer} {
			f.photo = cluster.CreateSealedVolume(photoSize)[0]
			configs = append(configs, router.Config{Transport: cluster.NewClient(transport.ClientConfig{}), Bootstrap: cluster.ListMasters, Map: cluster.Servers[0].Node.Map})
		}
		f.reader = fallback.Reader{Router: router.New(configs[0]), Peer: fallback.NewPeer(configs[1])}
		test(t, f)
	})
}

func (s site) updateStates(update func(*servicetest.State)) {
	for _, server := range s {
		server.UpdateState(update)
	}
}

func (s site) countBarriers() (count int) {
	s.updateStates(func(state *servicetest.State) { count += state.BarrierCount })
	return count
}

func (s site) discardRequests() {
	for _, server := range s {
		server.Proxy.DiscardRequests()
	}
}

func (f *fixture) readPhoto(t *testing.T) (time.Duration, error) {
	startTime := time.Now()
	photo, err := f.reader.Read(t.Context(), f.photo.ID)
	if err == nil {
		require.Equal(t, f.photo.Content, photo.Content)
	}
	return time.Since(startTime), err
}

func TestLocalAnswerIsFinal(t *testing.T) {
	for _, refusal := range []error{nil, errcode.NotFound, errcode.Overloaded, errcode.Unauthorized} {
		runWithFixture(t, 1000, func(t *testing.T, f *fixture) {
			f.local.updateStates(func(state *servicetest.State) { state.BarrierErr = refusal })
			_, err := f.readPhoto(t)
			require.ErrorIs(t, err, refusal)
			require.Zero(t, f.peer.countBarriers(), "after %v", refusal)
		})
	}
}

func TestMissingNeedleOfAMirrorIsReadFromThePeerAtOnce(t *testing.T) {
	runWithFixture(t, 1000, func(t *testing.T, f *fixture) {
		f.local.updateStates(func(state *servicetest.State) {
			state.BarrierErr = &errcode.Error{Code: errcode.Unavailable, Reason: errcode.NotImported}
		})
		duration, err := f.readPhoto(t)
		require.NoError(t, err)
		require.Less(t, duration, 50*time.Millisecond)

		f.peer.discardRequests()
		_, err = f.readPhoto(t)
		require.ErrorIs(t, err, errcode.Unavailable)
	})
}

func TestUnresponsiveSiteIsHedged(t *testing.T) {
	runWithFixture(t, 1000, func(t *testing.T, f *fixture) {
		f.local.discardRequests()
		duration, err := f.readPhoto(t)
		require.NoError(t, err)
		require.InDelta(t, 0.5, duration.Seconds(), 0.05)
		header, err := f.reader.ReadHeader(t.Context(), f.photo.ID)
		require.NoError(t, err)
		require.EqualValues(t, len(f.photo.Content), header.ContentSize)

		f.peer.updateStates(func(state *servicetest.State) { state.Tombstones[f.photo.ID] = true })
		_, err = f.readPhoto(t)
		require.ErrorIs(t, err, errcode.NotFound)
	})
}

func TestServerReadsNoVolumeOfADetachedPeer(t *testing.T) {
	runWithFixture(t, 1000, func(t *testing.T, f *fixture) {
		f.reader.Peer.IsRouteCurrent = true
		f.local.discardRequests()
		_, err := f.readPhoto(t)
		require.ErrorIs(t, err, errcode.Unavailable)
		require.Zero(t, f.peer.countBarriers())
	})
}

func TestSlowTransferIsNotHedged(t *testing.T) {
	runWithFixture(t, 4<<20, func(t *testing.T, f *fixture) {
		f.local[0].UpdateState(func(state *servicetest.State) { state.DiskRate = 4 << 20 })
		f.local[1:].discardRequests()
		duration, err := f.readPhoto(t)
		require.NoError(t, err)
		require.Greater(t, duration, 900*time.Millisecond)
		require.Zero(t, f.peer.countBarriers())
	})
}

func TestUnmergedRestoreAtThePeerIsNoSource(t *testing.T) {
	runWithFixture(t, 1000, func(t *testing.T, f *fixture) {
		f.local.updateStates(func(state *servicetest.State) {
			state.BarrierErr = &errcode.Error{Code: errcode.Unavailable, Reason: errcode.NotImported}
		})
		peerMap := f.peer[0].Node.Map
		for _, merged := range []clustermap.Attachment{0, 3} {
			restored := *peerMap.GetPlacement(f.photo.ID.Volume)
			restored.Epoch.Counter, restored.Origin, restored.MergedAttachment = restored.Epoch.Counter+1, 9, merged
			for _, server := range f.peer {
				server.Node.Map.MergeRoute(&clustermap.Route{Placement: &restored})
			}
			_, err := f.readPhoto(t)
			require.Equal(t, merged == 0, err != nil, "error %v", err)
		}
	})
}
