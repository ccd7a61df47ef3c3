package sites

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestUploadsStrandedOnAReturningSiteAreImported(t *testing.T) {
	t.Parallel()
	first, second := startMirroredSites(t)
	mirrored := first.UploadPhotos(10)
	waitForLocalCopies(second, mirrored...)
	second.KillNodes(listNodes(second)...)
	first.UploadPhotos(10)
	first.SealAll()
	first.UploadPhotos(10)
	first.KillNodes(listNodes(first)...)

	second.RestartNodes(listNodes(second)...)
	second.WaitUntil(func() error {
		_, err := second.TryCommand("site", "detach", "--peer-is-stopped", "--accept-missed-deletes")
		return err
	})
	waitUntilSealed(second, mirrored...)
	second.DeletePhotos(mirrored[0])
	require.Equal(t, http.StatusServiceUnavailable, getHTTPStatus(second, second.Servers()[0], first.ListPhotos()[10].Path()))

	first.RestartNodes(listNodes(first)...)
	first.WaitUntil(func() error {
		_, err := first.TryCommand("site", "attach", "--wait")
		return err
	})
	first.KillNodes(listNodes(first)...)
	for _, photo := range first.ListPhotos() {
		require.NoError(t, second.CheckClientRead(second.Client, photo))
	}
	require.Equal(t, http.StatusNotFound, getHTTPStatus(second, second.Servers()[0], getUnknownPath(mirrored[1])))
}

func TestVolumeWithoutReplicasIsRestoredFromItsWritableMirror(t *testing.T) {
	t.Parallel()
	config := smallSite
	config.ServerCount, config.RepairDelay = 17, time.Second
	first, second := harness.StartSites(t, config)
	second.RunCommand("site", "attach", "--wait")
	photos := first.UploadPhotos(40)
	waitForLocalCopies(second, photos...)
	volume, lost := getVolume(photos[0]), listReplicas(first, photos[0])
	photos = slices.DeleteFunc(photos, func(photo *harness.Photo) bool { return getVolume(photo) != volume })
	first.KillNodes(lost...)
	requireHTTPReads(first, first.ListServersExcept(lost...), photos...)
	first.WaitUntil(func() error {
		_, err := first.TryCommand("restore", "--from", "peer", volume, "--wait")
		require.Error(t, err, "a writable mirror cannot prove that it has every upload")
		if strings.Contains(err.Error(), "may not have received every photo") {
			return nil
		}
		return err
	})
	waitForLocalCopies(first, photos...)
	waitUntilSealed(second, photos...)
	require.Equal(t, http.StatusServiceUnavailable, getHTTPStatus(second, second.Servers()[0], getUnknownPath(photos[0])), "neither copy can prove absence")
}

func TestBackupOfASiteHasItsWritableMirrors(t *testing.T) {
	t.Parallel()
	config := smallSite
	config.MasterArguments = []string{"--backup-url", "file://" + t.TempDir()}
	config.ServerArguments = config.MasterArguments
	first, second := harness.StartSites(t, config)
	second.RunCommand("site", "attach", "--wait")
	photos := first.UploadPhotos(30)
	waitForLocalCopies(second, photos...)
	first.DeletePhotos(photos[0])
	second.RunCommand("backup", "--initialize", "--wait")
	require.Contains(t, second.RunCommand("backup", "verify"), " 29 photos")
}
