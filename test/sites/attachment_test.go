package sites

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// startSitesWithPhotos returns attached sites, each of which has a copy of photos. Half of them are sealed, and half are from each site.
func startSitesWithPhotos(t *testing.T, photoCount int) (first, second *harness.Cluster, photos []*harness.Photo) {
	t.Parallel()
	first, second = harness.StartSites(t, smallSite)
	sealed := first.UploadPhotos(photoCount / 2)
	first.SealAll()
	writable := second.UploadPhotos(photoCount / 2)
	first.RunCommand("site", "attach", "--wait")
	for index := range sealed {
		photos = append(photos, sealed[index], writable[index])
	}
	return first, second, photos
}

func waitForSiteStatus(site *harness.Cluster, isExpected func(*protocol.SiteStatus) bool) {
	site.T.Helper()
	site.WaitUntil(func() error {
		var status protocol.SiteStatus
		output, err := site.TryCommand("site", "status", "--json")
		if err == nil {
			err = json.Unmarshal([]byte(output), &status)
		}
		if err == nil && !isExpected(&status) {
			err = fmt.Errorf("unexpected status %s", output)
		}
		return err
	})
}

func waitForPhase(site *harness.Cluster, phase protocol.SitePhase) {
	site.T.Helper()
	waitForSiteStatus(site, func(status *protocol.SiteStatus) bool { return status.Phase == phase })
}

// issueForeignToken returns a token of a key that neither site has.
func issueForeignToken(t *testing.T) []byte {
	keyFile := filepath.Join(t.TempDir(), "other.key")
	require.NoError(t, auth.GenerateKeyFile(keyFile))
	keyring, err := auth.LoadKeyring(keyFile)
	require.NoError(t, err)
	foreignToken, err := keyring.IssueToken(0, auth.ScopeAdmin, time.Hour)
	require.NoError(t, err)
	return []byte(foreignToken)
}

// cutCalls makes every call of sites to their peer fail, with a token of another key. The nodes load it within 2 seconds, or at their start.
func cutCalls(t *testing.T, sites ...*harness.Cluster) (heal func()) {
	var err error
	tokens := map[string][]byte{}
	for _, site := range sites {
		tokens[site.PeerTokenPath()], err = os.ReadFile(site.PeerTokenPath())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(site.PeerTokenPath(), issueForeignToken(t), 0o600))
	}
	time.Sleep(2 * time.Second)
	return func() {
		for path, token := range tokens {
			require.NoError(t, os.WriteFile(path, token, 0o600))
		}
	}
}

// detachFromPausedPeer is a wrong detach, which no check can notice.
func detachFromPausedPeer(site, peer *harness.Cluster) error {
	peer.Apply(peer.Pause, listNodes(peer)...)
	defer peer.Apply(peer.Resume, listNodes(peer)...)
	_, err := site.TryCommand("site", "detach", "--peer-is-stopped")
	return err
}

// requireLocalReads uses a client that cannot ask the peer site.
func requireLocalReads(site *harness.Cluster, photos ...*harness.Photo) {
	site.T.Helper()
	for _, photo := range photos {
		require.NoError(site.T, site.CheckClientRead(site.Client, photo))
	}
}

// requireNoAnswers reads through every interface at once, because each read fails only after its retries.
func requireNoAnswers(site *harness.Cluster, photos ...*harness.Photo) {
	var reads sync.WaitGroup
	for index, photo := range photos {
		reads.Go(func() { assert.ErrorIs(site.T, site.CheckClientRead(site.Client, photo), client.ErrUnavailable) })
		reads.Go(func() {
			assert.ErrorIs(site.T, site.CheckHTTPRead(site.Servers()[index], photo), client.ErrUnavailable)
		})
	}
	reads.Go(func() {
		ctx, cancel := context.WithTimeout(site.T.Context(), time.Second)
		defer cancel()
		id, _ := photoid.Parse(photos[0].ID.String())
		for _, err := range site.Client.List(ctx, id.Volume.String()) {
			assert.Error(site.T, err, "the site has listed a photo")
		}
	})
	reads.Wait()
	require.False(site.T, site.T.Failed())
}

func sendDelete(site *harness.Cluster, server *localcluster.Node, photo *harness.Photo) error {
	return photo.RecordDelete(func() error {
		status, body, err := site.SendRequest(server, http.MethodDelete, photo.Path(), nil)
		if err == nil && status != http.StatusNoContent {
			err = fmt.Errorf("status %d: %s", status, body)
		}
		return err
	})
}

func waitUntilDeleted(site *harness.Cluster, photos ...*harness.Photo) {
	site.T.Helper()
	for _, photo := range photos {
		site.WaitUntil(func() error {
			if _, err := site.Client.Get(site.T.Context(), photo.ID); !errors.Is(err, client.ErrNotFound) {
				return errors.Join(fmt.Errorf("photo %s has no tombstone", photo.ID.Redacted()), err)
			}
			return nil
		})
	}
}

func TestDeleteNeedsAQuorumAtBothSites(t *testing.T) {
	first, second, photos := startSitesWithPhotos(t, 24)
	for index, photo := range photos[:8] {
		sites := []*harness.Cluster{first, second}
		sites[index/4].DeletePhotos(photo)
		requireLocalReads(sites[1-index/4], photo)
	}
	requireExportedMetrics(t, first)
	_, err := first.TryCommand("site", "detach", "--peer-is-stopped")
	require.ErrorContains(t, err, "the leader of the peer site answers")

	// The largest batch must fit the message of a site token.
	absentIDs := make([]client.ID, protocol.MaxDeleteBatchSize)
	absentID, err := photoid.Parse(photos[8].ID.String())
	require.NoError(t, err)
	for index := range absentIDs {
		absentID.Cookie++
		absentIDs[index], err = client.ParseID(absentID.String())
		require.NoError(t, err)
	}
	for _, err := range first.Client.DeleteBatch(t.Context(), absentIDs) {
		require.ErrorIs(t, err, client.ErrNotFound)
	}

	stopped := first.Servers()[:5]
	first.KillNodes(stopped...)
	var deletes sync.WaitGroup
	deletes.Go(func() { assert.ErrorContains(t, sendDelete(first, first.Servers()[5], photos[8]), "status 503") })
	deletes.Go(func() {
		startTime := time.Now()
		assert.ErrorContains(t, sendDelete(second, second.Servers()[0], photos[9]), `status 503: {"code":"peer_unconfirmed"`)
		assert.Less(t, time.Since(startTime), 5*time.Second)
	})
	for index, photo := range photos {
		assert.NoError(t, first.CheckHTTPRead(first.Servers()[5+index%9], photo))
	}
	deletes.Wait()

	first.RestartNodes(stopped...)
	waitUntilDeleted(first, photos[9])
	first.DeletePhotos(photos[8])
	requireLocalReads(second, photos...)
}

func TestJournalsConvergeAfterAPartitionAndRestarts(t *testing.T) {
	first, second, photos := startSitesWithPhotos(t, 12)
	heal := cutCalls(t, first, second)
	var deletes sync.WaitGroup
	for index, photo := range photos[:4] {
		site := []*harness.Cluster{first, second}[index/2]
		deletes.Go(func() { assert.ErrorContains(t, sendDelete(site, site.Servers()[index], photo), "peer_unconfirmed") })
	}
	deletes.Wait()

	// The other servers confirm the attachment to those that restart.
	for servers := range slices.Chunk(first.Servers(), 4) {
		first.RestartNodes(servers...)
	}
	first.WaitUntil(func() error { return first.CheckClientRead(first.Client, photos[4]) })
	requireLocalReads(first, photos...)
	second.KillNodes(second.Servers()...)
	second.RestartNodes(second.Servers()...)
	requireNoAnswers(second, photos[4:8]...)
	waitForSiteStatus(second, func(status *protocol.SiteStatus) bool { return status.UnconfirmedServerCount == len(second.Servers()) })
	for _, arguments := range [][]string{{"status"}, {"check-stop", second.Servers()[0].Address}} {
		_, err := second.TryCommand(arguments...)
		require.ErrorContains(t, err, "exit status 4", "no volume is readable")
	}

	heal()
	for _, site := range []*harness.Cluster{first, second} {
		waitUntilDeleted(site, photos[:4]...)
		waitForSiteStatus(site, (*protocol.SiteStatus).IsComplete)
		requireLocalReads(site, photos...)
	}
}

func TestDetachedSiteServesNothingUntilItHasTheDeletes(t *testing.T) {
	first, second, photos := startSitesWithPhotos(t, 40)
	master := first.Masters()[0]
	first.KillNodes(master)
	restoreMaster := first.SnapshotDisk(master)
	first.RestartNodes(master)

	second.KillNodes(listNodes(second)...)
	requireLocalReads(first, photos...)
	first.RunCommand("site", "detach", "--peer-is-stopped")
	waitForPhase(first, protocol.SiteDetached)
	first.DeletePhotos(photos[:4]...)
	photos = append(photos, first.UploadPhotos(4)...)

	heal := cutCalls(t, second)
	second.RestartNodes(listNodes(second)...)
	requireNoAnswers(second, photos[:8]...)
	_, err := second.TryCommand("site", "detach", "--peer-is-stopped", "--accept-missed-deletes")
	require.ErrorContains(t, err, "of the peer site answers", "a refusal of the token is an answer")

	restoreMaster()
	heal()
	first.RecoverMasters()
	waitForPhase(second, protocol.SiteDetachedByPeer)
	assert.ErrorIs(t, second.CheckClientRead(second.Client, photos[0]), client.ErrUnavailable)
	require.ErrorContains(t, detachFromPausedPeer(second, first), "--accept-missed-deletes")
	waitForSiteStatus(second, func(status *protocol.SiteStatus) bool { return status.PeerFailure == "" })

	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() {
		for _, photo := range photos[4:36] {
			assert.NoError(t, first.CheckClientRead(first.Client, photos[39]), "the survivor serves without interruption")
			if first.TryDelete(photo) == nil {
				work.Go(func() {
					_, err := second.Client.Get(t.Context(), photo.ID)
					assert.Error(t, err, "the returning site has returned a deleted photo")
				})
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
	second.RunCommand("site", "attach", "--wait")
	work.Wait()
	requireLocalReads(second, photos...)
	requireLocalReads(first, photos...)
}

func TestDeleteThatSpansAnAttachReachesBothSites(t *testing.T) {
	t.Parallel()
	first, second := harness.StartSites(t, smallSite)
	photos := first.UploadPhotos(60)
	first.RunCommand("site", "attach", "--wait")
	second.KillNodes(listNodes(second)...)
	first.RunCommand("site", "detach", "--peer-is-stopped")
	waitForPhase(first, protocol.SiteDetached)
	second.RestartNodes(listNodes(second)...)
	waitForPhase(second, protocol.SiteDetachedByPeer)

	// While 5 members are paused, neither a round nor an epoch has a quorum. They then receive both at once.
	second.RunCommand("site", "attach")
	var deletes sync.WaitGroup
	for batch := range slices.Chunk(photos, 10) {
		first.Apply(first.Pause, first.Servers()[:5]...)
		for _, photo := range batch {
			deletes.Go(func() { _ = first.TryDelete(photo) })
		}
		time.Sleep(300 * time.Millisecond)
		first.Apply(first.Resume, first.Servers()[:5]...)
		time.Sleep(100 * time.Millisecond)
	}
	waitForPhase(second, protocol.SiteAttached)
	deletes.Wait()
	first.KillNodes(listNodes(first)...)
	requireLocalReads(second, photos...)
}

func TestSitesThatBothDetachMergeToTheUnion(t *testing.T) {
	first, second, photos := startSitesWithPhotos(t, 12)
	heal := cutCalls(t, first, second)
	for index, site := range []*harness.Cluster{first, second} {
		require.NoError(t, detachFromPausedPeer(site, []*harness.Cluster{second, first}[index]))
		waitForPhase(site, protocol.SiteDetached)
		site.DeletePhotos(photos[4*index : 4*index+4]...)
		site.SealAll()
		created := site.UploadPhotos(6)
		site.DeletePhotos(created[0])
		photos = append(photos, created...)
	}
	heal()
	for _, site := range []*harness.Cluster{first, second} {
		waitForSiteStatus(site, func(status *protocol.SiteStatus) bool { return status.PeerFailure == "" })
	}
	second.RunCommand("site", "attach", "--wait")
	requireLocalReads(first, photos...)
	requireLocalReads(second, photos...)
}
