package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

func TestFirstReadOfAReopenedVolumeSucceeds(t *testing.T) {
	t.Parallel()
	runWithFixture(t, clustermap.ShardCount, photoSize, func(t *testing.T, f *fixture) {
		placement := *f.Master.Map.GetPlacement(servicetest.SealedVolume)
		placement.Epoch.Counter, placement.State = placement.Epoch.Counter+1, clustermap.Retired
		f.PublishPlacement(placement, f.Servers)
		_, err := f.reader.Locate(t.Context(), f.photos[0].ID)
		require.NoError(t, err)
		_, err = f.reader.Read(t.Context(), f.photos[0].ID)
		require.ErrorContains(t, err, "is retired")

		placement.Epoch.Counter, placement.State = placement.Epoch.Counter+1, clustermap.Sealed
		f.PublishPlacement(placement, f.Servers)
		// Until then, a read shares the result of the last search.
		time.Sleep(2 * resolver.RetryInterval)
		photo, err := f.reader.Read(t.Context(), f.photos[0].ID)
		require.NoError(t, err)
		require.Equal(t, f.photos[0].Content, photo.Content)
	})
}
