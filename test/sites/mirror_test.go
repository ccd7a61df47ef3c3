package sites

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func startMirroredSites(t testing.TB) (first, second *harness.Cluster) {
	first, second = harness.StartSites(t, smallSite)
	second.RunCommand("site", "attach", "--wait")
	return first, second
}

// waitForLocalCopies returns once site serves photos by itself. Its Client has no peer site.
func waitForLocalCopies(site *harness.Cluster, photos ...*harness.Photo) {
	site.T.Helper()
	for _, photo := range photos {
		site.WaitUntil(func() error { return site.CheckClientRead(site.Client, photo) })
	}
}

func waitUntilSealed(site *harness.Cluster, photos ...*harness.Photo) {
	site.T.Helper()
	for _, photo := range photos {
		site.WaitUntil(func() error {
			placement, err := site.Client.Locate(site.T.Context(), photo.ID)
			if err == nil && placement.State != "sealed" {
				err = fmt.Errorf("volume %s is %s, expected sealed", placement.Volume, placement.State)
			}
			return err
		})
	}
}

func requireHTTPReads(site *harness.Cluster, servers []*localcluster.Node, photos ...*harness.Photo) {
	site.T.Helper()
	for index, photo := range photos {
		require.NoError(site.T, site.CheckHTTPRead(servers[index%len(servers)], photo))
	}
}

func getVolume(photo *harness.Photo) string {
	id, _ := photoid.Parse(photo.ID.String())
	return id.Volume.String()
}

// getUnknownPath returns the path of an ID in the volume of photo that no upload has returned.
func getUnknownPath(photo *harness.Photo) string {
	id, _ := photoid.Parse(photo.ID.String())
	id.Cookie++
	return "/v1/photos/" + id.String()
}

func getHTTPStatus(site *harness.Cluster, server *localcluster.Node, path string) int {
	status, _, err := site.SendRequest(server, http.MethodGet, path, nil)
	require.NoError(site.T, err)
	return status
}

func listNodes(site *harness.Cluster) []*localcluster.Node {
	return append(site.Masters(), site.Servers()...)
}

func listReplicas(site *harness.Cluster, photo *harness.Photo) (replicas []*localcluster.Node) {
	for _, address := range site.Locate(photo).Replicas {
		for _, server := range site.Servers() {
			if server.Address == address {
				replicas = append(replicas, server)
			}
		}
	}
	return replicas
}

// uploadToBothSites returns nil and the status unless that is 201.
func uploadToBothSites(site *harness.Cluster, server *localcluster.Node, size int) (*harness.Photo, int) {
	content := harness.GenerateContent(size)
	status, body, err := site.SendRequest(server, http.MethodPost, "/v1/photos?durability=both-sites", content)
	var response struct{ ID client.ID }
	if err != nil || status != http.StatusCreated || json.Unmarshal(body, &response) != nil {
		return nil, status
	}
	return site.RecordPhoto(response.ID, content), status
}

func TestBothSitesServeEveryPhotoThroughItsLifecycle(t *testing.T) {
	t.Parallel()
	first, second := harness.StartSites(t, smallSite)
	photos := first.UploadPhotos(20)
	first.DeletePhotos(photos[0])
	first.SealAll()
	photos = append(photos, first.UploadPhotos(20)...)
	first.DeletePhotos(photos[20])
	second.RunCommand("site", "attach", "--wait")
	requireHTTPReads(second, second.Servers(), photos...)

	photos = append(photos, first.UploadPhotos(20)...)
	photos = append(photos, second.UploadPhotos(20)...)
	for index, site := range []*harness.Cluster{first, second} {
		requireHTTPReads(site, site.Servers(), photos...)
		site.DeletePhotos(photos[1+index], photos[41+index], photos[61+index])
		require.Equal(t, http.StatusNotFound, getHTTPStatus(site, site.Servers()[0], getUnknownPath(photos[45])))
	}
	for _, site := range []*harness.Cluster{first, second} {
		waitForLocalCopies(site, photos[1:20]...)
		waitForLocalCopies(site, photos[21:]...)
	}
	peerToken := second.PeerTokenPath() + ".admin"
	require.NoError(t, os.WriteFile(peerToken, []byte(first.Token), 0o600))
	listing := second.RunCommand("list", "--peer-site-endpoints", first.Masters()[0].Address, "--peer-site-token-file", peerToken)
	for _, photo := range []*harness.Photo{photos[5], photos[25], photos[45], photos[65]} {
		require.Contains(t, listing, photo.ID.String())
	}
	require.ElementsMatch(t, strings.Split(listing, "\n"), strings.Split(second.RunCommand("list"), "\n"))

	first.SealAll()
	second.SealAll()
	waitUntilSealed(first, photos...)
	waitUntilSealed(second, photos...)
	first.KillNodes(listNodes(first)...)
	requireHTTPReads(second, second.Servers(), photos...)
	require.Equal(t, http.StatusNotFound, getHTTPStatus(second, second.Servers()[0], getUnknownPath(photos[45])), "a sealed mirror proves absence")

	require.NoError(t, os.WriteFile(peerToken, []byte(second.Token), 0o600))
	content := first.RunCommand("get", photos[5].ID.String(), "--peer-site-endpoints", second.Masters()[0].Address, "--peer-site-token-file", peerToken)
	require.Equal(t, photos[5].Content, []byte(content), "a client of the lost site reads at its peer")
}

// Fault schedule 6. A mirror takes no needles while its replicas are down.
func TestUnmirroredPhotoIsReadAndDeletedAtTheOtherSite(t *testing.T) {
	t.Parallel()
	first, second := startMirroredSites(t)
	mirrored := first.UploadPhotos(1)[0]
	waitForLocalCopies(second, mirrored)
	replicas := listReplicas(second, mirrored)
	second.KillNodes(replicas...)
	var photos []*harness.Photo
	for len(photos) < 3 {
		if photo := first.UploadPhotos(1)[0]; getVolume(photo) == getVolume(mirrored) {
			photos = append(photos, photo)
		}
	}
	servers := second.ListServersExcept(replicas...)
	require.ErrorIs(t, second.CheckClientRead(second.Client, photos[0]), client.ErrUnavailable)
	requireHTTPReads(second, servers, photos...)
	second.DeletePhotos(photos[0])
	first.DeletePhotos(photos[1])
	requireHTTPReads(second, servers, photos...)
	requireHTTPReads(first, first.Servers(), photos...)

	second.RestartNodes(replicas...)
	waitForLocalCopies(second, photos...)
}

// Fault schedule 7.
func TestMirrorSurvivesRestartsAndTheLossOfAReplica(t *testing.T) {
	t.Parallel()
	config := smallSite
	config.ServerCount, config.RepairDelay = 15, 3*time.Second
	first, second := harness.StartSites(t, config)
	second.RunCommand("site", "attach", "--wait")
	second.KillNodes(second.Servers()...)
	second.RestartNodes(second.Servers()...)
	photos := first.UploadPhotos(30)
	waitForLocalCopies(second, photos...)

	lost := listReplicas(second, photos[0])[1]
	second.KillNodes(lost)
	first.WaitUntil(func() error {
		photos = append(photos, first.UploadPhotos(1)...)
		if state := first.Locate(photos[0]).State; state == "writable" {
			return errors.New("the origin has not followed the freeze of its mirror")
		}
		return nil
	})
	waitForLocalCopies(second, photos...)
	second.WaitUntil(func() error {
		id, _ := client.ParseID(strings.TrimPrefix(getUnknownPath(photos[0]), "/v1/photos/"))
		if _, err := second.Client.Get(t.Context(), id); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("the index of the mirror is not complete: %w", err)
		}
		return nil
	})
}

func TestLostVolumeIsReadFromThePeerAndRestored(t *testing.T) {
	t.Parallel()
	// The spare servers join after the loss, because an automatic rebalance could otherwise move a shard off a lost member.
	first, second := startMirroredSites(t)
	photos := first.UploadPhotos(60)
	first.SealAll()
	waitUntilSealed(second, photos...)
	volume := getVolume(photos[0])
	photos = slices.DeleteFunc(photos, func(photo *harness.Photo) bool { return getVolume(photo) != volume })
	second.DeletePhotos(photos[0])

	lost := first.ListMembers(photos[0])[:5]
	first.KillNodes(lost...)
	requireHTTPReads(first, first.ListServersExcept(lost...), photos...)
	require.Positive(t, first.SumCounter("bellstore_peer_site_reads_total", first.ListServersExcept(lost...)...))

	for _, server := range lost {
		_, err := first.AddServer(t.Context(), server.Rack)
		require.NoError(t, err)
	}
	first.WaitUntil(func() error {
		_, err := first.TryCommand("restore", "--from", "peer", volume, "--wait")
		return err
	})
	second.KillNodes(listNodes(second)...)
	waitForLocalCopies(first, photos...)
}

// Fault schedule 13.
func TestBothSitesUploadsSurviveTheLossOfTheirSite(t *testing.T) {
	t.Parallel()
	first, second := startMirroredSites(t)
	sealed := first.UploadPhotos(20)
	first.SealAll()
	waitUntilSealed(second, sealed...)
	second.DeletePhotos(sealed[0])
	var uploaders sync.WaitGroup
	for _, server := range first.Servers()[:8] {
		uploaders.Go(func() {
			for status := http.StatusCreated; status == http.StatusCreated; {
				_, status = uploadToBothSites(first, server, 20_000)
			}
		})
	}
	first.WaitUntil(func() error {
		if count := len(first.ListPhotos()); count < 120 {
			return fmt.Errorf("%d uploads are acknowledged", count)
		}
		return nil
	})
	first.KillNodes(listNodes(first)...)
	uploaders.Wait()
	photos := first.ListPhotos()
	requireHTTPReads(second, second.Servers(), photos...)
	require.Equal(t, http.StatusServiceUnavailable, getHTTPStatus(second, second.Servers()[0], getUnknownPath(photos[30])))
	_, status := uploadToBothSites(second, second.Servers()[0], 100)
	require.Equal(t, http.StatusServiceUnavailable, status, "an upload never downgrades")

	second.RunCommand("site", "detach", "--peer-is-stopped")
	second.WaitUntil(func() error { return second.TryDelete(photos[30]) })
	replacement := harness.ReplacePeerSite(second, smallSite)
	replacement.RunCommand("site", "attach")
	replacement.WaitUntil(func() error {
		_, err := replacement.Client.Locate(t.Context(), photos[1].ID)
		return err
	})
	replacement.KillNodes(replacement.Masters()...)
	requireHTTPReads(replacement, replacement.Servers(), photos...)
	replacement.RestartNodes(replacement.Masters()...)
	replacement.WaitUntil(func() error {
		_, err := replacement.TryCommand("restore", "--from", "peer", "--all", "--wait")
		return err
	})
	waitForLocalCopies(replacement, photos[1:]...)
	second.KillNodes(listNodes(second)...)
	requireHTTPReads(replacement, replacement.Servers(), photos...)
}
