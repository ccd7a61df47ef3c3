package sites

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// corruptShards overwrites a part of photo in the shard of owner, and that range in the shards of others. The bytes
// are random, because equal errors can cancel in a decode.
func corruptShards(t *testing.T, photo *harness.Photo, owner *localcluster.Node, others ...*localcluster.Node) {
	offset := -1
	for _, server := range append([]*localcluster.Node{owner}, others...) {
		require.NoError(t, filepath.WalkDir(server.Directory, func(path string, entry fs.DirEntry, err error) error {
			if isShard, _ := filepath.Match(getVolume(photo)+"*.shard", entry.Name()); err != nil || !isShard {
				return err
			}
			contents, err := os.ReadFile(path)
			require.NoError(t, err)
			if server == owner {
				offset = bytes.Index(contents, photo.Content) + len(photo.Content)/2
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			defer file.Close()
			_, err = file.WriteAt(harness.GenerateContent(64), int64(offset))
			return err
		}))
	}
	require.Positive(t, offset)
}

// Fault schedule 4, with large photos.
func TestImportFinishesBesideDeletesAndCompactions(t *testing.T) {
	t.Parallel()
	first, second := harness.StartSites(t, smallSite)
	first.UploadPhotos(300)
	for range 2 {
		_, err := first.TryUpload(9 << 20)
		require.NoError(t, err)
	}
	photos := first.ListPhotos()
	first.SealAll()
	second.RunCommand("site", "attach")
	var deletes sync.WaitGroup
	deletes.Go(func() {
		for _, photo := range photos[:100] {
			_ = first.TryDelete(photo) // It fails while its volume has no mirror, and the checks allow both outcomes.
		}
	})
	first.RunCommand("compact", "--all", "--wait")
	deletes.Wait()
	first.DeletePhotos(photos[:100]...)
	waitUntilSealed(second, photos...)
	waitForLocalCopies(second, photos...)
}

// Fault schedule 5.
func TestImportOmitsOnlyTheNeedleThatThePeerCannotReturn(t *testing.T) {
	t.Parallel()
	first, second := harness.StartSites(t, smallSite)
	photos := first.UploadPhotos(20)
	var lost, repairable *harness.Photo
	for lost == nil || repairable == nil || getVolume(lost) == getVolume(repairable) {
		photo, err := first.TryUpload(2_500_000)
		require.NoError(t, err)
		lost, repairable = repairable, photo
	}
	first.SealAll()
	members, parityIndex := first.ListMembers(lost), clustermap.DataShardCount-first.Locate(lost).ShardIndex
	corruptShards(t, lost, members[0], members[parityIndex:][:clustermap.ParityShardCount]...)
	corruptShards(t, repairable, first.ListMembers(repairable)[0])

	second.RunCommand("site", "attach")
	waitForLocalCopies(second, append(photos, repairable)...)
	waitUntilSealed(second, lost)
	require.Equal(t, http.StatusServiceUnavailable, getHTTPStatus(second, second.Servers()[0], lost.Path()))
}

func TestTombstoneOfAFailedDeleteReachesThePeer(t *testing.T) {
	t.Parallel()
	first, second := startMirroredSites(t)
	photo := first.UploadPhotos(1)[0]
	waitForLocalCopies(second, photo)
	second.KillNodes(second.Servers()...)
	require.ErrorIs(t, first.TryDelete(photo), client.ErrUnavailable)
	second.RestartNodes(second.Servers()...)
	second.WaitUntil(func() error {
		if status := getHTTPStatus(second, second.Servers()[0], photo.Path()); status != http.StatusNotFound {
			return fmt.Errorf("status is %d", status)
		}
		return nil
	})
}

func TestMirrorAdvancesWhileItsPrimaryIsPaused(t *testing.T) {
	t.Parallel()
	first, second := startMirroredSites(t)
	photos := first.UploadPhotos(1)
	waitForLocalCopies(second, photos...)
	second.Apply(second.Pause, listReplicas(second, photos[0])[0])
	photos = append(first.UploadPhotos(50), uploadToVolumeOf(first, photos[0]), photos[0])
	waitForLocalCopies(second, photos...)
	skipped := photos[50]
	require.Equal(t, "writable", second.Locate(skipped).State, "the photos must arrive before the seal")

	first.KillNodes(listNodes(first)...)
	second.Apply(second.Resume, second.Servers()...)
	others := listReplicas(second, skipped)[1:]
	waitForCommand(second, "check-stop", others[0].Address, others[1].Address)
	second.KillNodes(others...)
	requireLocalReads(second, skipped)
}
