package sites

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListingHasEveryUploadOfThePeerSiteOrFails(t *testing.T) {
	t.Parallel()
	first, second := startMirroredSites(t)
	photos := first.UploadPhotos(20)
	first.DeletePhotos(photos[0])
	listing := second.RunCommand("list")
	require.NotContains(t, listing, photos[0].ID.String())
	for _, photo := range photos[1:] {
		require.Contains(t, listing, photo.ID.String())
	}

	heal := cutCalls(t, second)
	_, err := second.TryCommand("list", getVolume(photos[1]))
	require.ErrorContains(t, err, "unsealed mirror")
	first.SealAll()
	unmirrored := first.UploadPhotos(1)[0]
	_, err = second.Client.ListVolumes(t.Context())
	require.ErrorContains(t, err, "the peer site has not listed its volumes")

	heal()
	volumes, err := second.Client.ListVolumes(t.Context())
	require.NoError(t, err)
	require.Contains(t, volumes, getVolume(unmirrored))
}
