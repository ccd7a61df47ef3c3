package router_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

const (
	// readDeadline is the promised bound of a read with 10 reachable shards.
	readDeadline = 2 * time.Second
	photoSize    = 3000
)

// fixture is a sealed volume and a reader that has cached its route.
type fixture struct {
	*servicetest.Cluster
	t      testing.TB
	photos []servicetest.Photo
	reader *router.Router
}

// runWithFixture runs test under a fake clock, so the speed of the machine causes no hedge and no timeout.
func runWithFixture(t *testing.T, serverCount, size int, test func(*testing.T, *fixture)) {
	servicetest.Run(t, serverCount, func(t *testing.T, cluster *servicetest.Cluster) { test(t, newFixture(t, cluster, size)) })
}

func newFixture(t testing.TB, cluster *servicetest.Cluster, size int) *fixture {
	f := &fixture{Cluster: cluster, t: t, photos: cluster.CreateSealedVolume(size), reader: cluster.NewReader()}
	_, err := f.reader.Locate(t.Context(), f.photos[0].ID)
	require.NoError(t, err)
	f.MasterLookupCount.Store(0)
	return f
}

func (f *fixture) requirePhotos(photos ...servicetest.Photo) {
	f.t.Helper()
	for _, expected := range photos {
		ctx, cancel := context.WithTimeout(f.t.Context(), readDeadline)
		photo, err := f.reader.Read(ctx, expected.ID)
		cancel()
		require.NoError(f.t, err)
		require.True(f.t, bytes.Equal(expected.Content, photo.Content), "content of photo %s", expected.ID.Redacted())
		require.Equal(f.t, servicetest.ContentType, photo.ContentType)
		photo.Release()
	}
}

// requireDirectReads requires that each photo soon costs one request to its owner and nothing else.
func (f *fixture) requireDirectReads(owners []*servicetest.Server) {
	f.t.Helper()
	deadline := time.Now().Add(readDeadline)
	for index := 0; index < len(f.photos); {
		require.True(f.t, time.Now().Before(deadline), "photo %d is not read directly", index)
		owners[index].Service.TakeTraffic()
		before := f.reader.GetCounters().RequestCount
		f.requirePhotos(f.photos[index])
		if f.reader.GetCounters().RequestCount == before+1 && owners[index].Service.TakeTraffic().ReadCount == 1 {
			index++
		}
	}
}

func (f *fixture) readFirstPhoto() error {
	_, err := f.reader.Read(f.t.Context(), f.photos[0].ID)
	return err
}

// listInAttemptOrder returns the members in the order in which a read of the first photo asks them.
func (f *fixture) listInAttemptOrder() []*servicetest.Server {
	ordered := []*servicetest.Server{f.Servers[0]}
	view := f.reader.Routes().GetView(servicetest.SealedVolume)
	for _, peer := range view.RankCoordinators(f.photos[0].ID.Key) {
		if slot, _ := view.Placement.FindSlot(peer.ID); slot != 0 {
			ordered = append(ordered, f.Servers[slot])
		}
	}
	return ordered
}

// injectRoute caches the true route as changed by corrupt, at a higher epoch and higher versions.
func (f *fixture) injectRoute(corrupt func(*clustermap.Route)) {
	route := f.Master.Map.GetRoute(servicetest.SealedVolume)
	route.Placement = new(*route.Placement)
	route.Placement.Epoch.Incarnation += 100
	for index := range route.Servers {
		route.Servers[index].Version += 100
	}
	corrupt(route)
	f.reader.Routes().OverwriteRoute(route)
}

func updateStates(servers []*servicetest.Server, update func(*servicetest.State)) {
	for _, server := range servers {
		server.UpdateState(update)
	}
}
