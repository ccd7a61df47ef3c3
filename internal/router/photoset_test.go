package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func TestCoordinatorsFormATreeAndKeepNoPhotoPopular(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		photos, id := new(photoSet), photoid.ID{Volume: 1}
		require.Zero(t, photos.addCoordinator(id, 9))
		require.False(t, photos.hasPhoto(id))

		photos.addPhoto(id)
		time.Sleep(photoSetLifetime / 2)
		for index, expectedParent := range []clustermap.ServerID{0, 1, 1, 2, 2, 3} {
			require.Equal(t, expectedParent, photos.addCoordinator(id, clustermap.ServerID(index+1)))
		}
		photos.removeCoordinator(id, 1)
		require.EqualValues(t, 2, photos.addCoordinator(id, 3))

		// A photo that no cache retains would otherwise be reconstructed for as long as it is read.
		time.Sleep(photoSetLifetime / 2)
		require.False(t, photos.hasPhoto(id))
	})
}
