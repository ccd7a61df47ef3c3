package sites

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func uploadToVolumeOf(site *harness.Cluster, earlier *harness.Photo) *harness.Photo {
	for {
		if photo := site.UploadPhotos(1)[0]; getVolume(photo) == getVolume(earlier) {
			return photo
		}
		require.Equal(site.T, "writable", site.Locate(earlier).State)
	}
}

// startSitesWithSealedVolume returns the photos of one volume that has only shards at both sites.
func startSitesWithSealedVolume(t *testing.T) (first, second *harness.Cluster, photos []*harness.Photo) {
	t.Parallel()
	first, second = harness.StartSites(t, smallSite)
	photos = first.UploadPhotos(1)
	for len(photos) < 4 {
		photos = append(photos, uploadToVolumeOf(first, photos[0]))
	}
	first.SealAll()
	first.RunCommand("site", "attach", "--wait")
	return first, second, photos
}

// removeShards makes the volume of photo unreadable at site, and leaves its journals intact.
func removeShards(site *harness.Cluster, photo *harness.Photo) {
	// The owner and the parity shards are chosen, because an empty data shard needs no file.
	members := site.ListMembers(photo)
	members = append(members[:1:1], members[clustermap.DataShardCount-site.Locate(photo).ShardIndex:][:clustermap.ParityShardCount]...)
	site.KillNodes(members...)
	for _, member := range members {
		paths, _ := filepath.Glob(filepath.Join(member.Directory, "shards", getVolume(photo)+"*.shard"))
		require.Len(site.T, paths, 1)
		require.NoError(site.T, os.Remove(paths[0]))
	}
	site.RestartNodes(members...)
}

func waitForCommand(site *harness.Cluster, arguments ...string) {
	site.T.Helper()
	site.WaitUntil(func() error {
		_, err := site.TryCommand(arguments...)
		return err
	})
}

func TestLostMirrorCountsAgainstBothSitesUntilItIsRestored(t *testing.T) {
	first, second, photos := startSitesWithSealedVolume(t)
	volume := getVolume(photos[0])
	removeShards(second, photos[0])
	waitForSiteStatus(first, func(status *protocol.SiteStatus) bool {
		return !status.IsComplete() && status.Mirror.Outbound.UncoveredVolumeCount == 1 && status.Mirror.Outbound.OldestVolume.String() == volume
	})
	_, err := second.TryCommand("retire", volume, "--discard-unsalvaged")
	require.ErrorContains(t, err, "the peer site has a readable copy")
	second.RunCommand("restore", "--from", "peer", "--all", "--wait")
	requireLocalReads(second, photos...)
}

func TestRetirementAtADetachedSiteKeepsItsDeletes(t *testing.T) {
	first, second, photos := startSitesWithSealedVolume(t)
	second.KillNodes(listNodes(second)...)
	first.RunCommand("site", "detach", "--peer-is-stopped")
	waitForPhase(first, protocol.SiteDetached)
	first.DeletePhotos(photos[:2]...)
	removeShards(first, photos[0])
	waitForCommand(first, "retire", getVolume(photos[0]), "--discard-unsalvaged", "--wait")

	second.RestartNodes(listNodes(second)...)
	waitForCommand(first, "site", "attach", "--wait")
	requireLocalReads(second, photos...)
	requireLocalReads(first, photos...)
	require.Contains(t, first.RunCommand("list"), photos[3].ID.String())
}

func TestAcknowledgementHidesNoPhotoOfThePeerSite(t *testing.T) {
	t.Parallel()
	first, second := startMirroredSites(t)
	photos := first.UploadPhotos(1)
	volume := getVolume(photos[0])
	heal := cutCalls(t, first, second)
	photos = append(photos, uploadToVolumeOf(first, photos[0]))
	second.RunCommand("seal", volume, "--wait")
	second.RunCommand("acknowledge", volume, "--wait")
	// Without its leader, the site imports nothing.
	second.KillNodes(second.Masters()...)
	heal()
	var listed []string
	second.WaitUntil(func() error {
		listed = nil
		for photo, err := range second.Client.List(t.Context(), volume) {
			if err != nil {
				return err
			}
			listed = append(listed, photo.ID.String())
		}
		return nil
	})
	require.Contains(t, listed, photos[1].ID.String())
}

func TestAcknowledgeAllCoversTheVolumesThatWereNeverImported(t *testing.T) {
	t.Parallel()
	first, second := harness.StartSites(t, smallSite)
	photo := first.UploadPhotos(1)[0]
	first.SealAll()
	removeShards(first, photo)
	second.RunCommand("site", "attach")
	second.WaitUntil(func() error {
		_, err := second.Client.Locate(t.Context(), photo.ID)
		return err
	})
	first.KillNodes(listNodes(first)...)
	second.RunCommand("site", "detach", "--peer-is-stopped")
	waitForCommand(second, "acknowledge", "--all", "--wait")
	waitForCommand(second, "list")
	waitForCommand(second, "status")
}

func TestRolledBackSiteTakesItsDeletesFromThePeer(t *testing.T) {
	first, second, photos := startSitesWithSealedVolume(t)
	var restores []func()
	second.KillNodes(second.Servers()...)
	for _, server := range second.Servers() {
		restores = append(restores, second.SnapshotDisk(server))
	}
	second.RestartNodes(second.Servers()...)
	first.WaitUntil(func() error { return first.TryDelete(photos[0]) })
	second.KillNodes(second.Servers()...)
	for _, restore := range restores {
		restore()
	}
	second.Apply(second.Restart, second.Servers()...)
	second.WaitUntil(func() error {
		if output, _ := second.TryCommand("status", "--limit", "100"); !strings.Contains(output, "rolled-back") {
			return fmt.Errorf("the status shows no rollback: %s", output)
		}
		return nil
	})
	_, err := second.TryCommand("accept-rollback", "--all")
	require.ErrorContains(t, err, "restore --from peer")
	waitForCommand(second, "restore", "--from", "peer", getVolume(photos[0]), "--wait")
	requireLocalReads(second, photos...)
}
