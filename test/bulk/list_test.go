package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func requireListing(cluster *harness.Cluster, expected []*harness.Photo, arguments ...string) {
	cluster.T.Helper()
	require.Equal(cluster.T, buildListing(expected), parseTable(cluster.T, cluster.RunCommand(append([]string{"list"}, arguments...)...)))
}

// requireUnconfirmedListing requires that "list" prints expected, and then fails only for lack of a leader.
func requireUnconfirmedListing(cluster *harness.Cluster, expected []*harness.Photo) {
	cluster.T.Helper()
	output, err := cluster.TryCommand("list")
	require.ErrorContains(cluster.T, err, "exit status 1")
	require.ErrorContains(cluster.T, err, "only a leader can confirm that no volume is missing")
	require.NotContains(cluster.T, err.Error(), "list volume ")
	require.Equal(cluster.T, buildListing(expected), parseTable(cluster.T, output))
}

func listVolumeNames(photos []*harness.Photo) (volumes []string) {
	for _, photo := range photos {
		volumes = append(volumes, decodeID(photo).Volume.String())
	}
	return volumes
}

func decodeID(photo *harness.Photo) photoid.ID {
	id, _ := photoid.Parse(photo.ID.String())
	return id
}

func selectVolumeOf(photo *harness.Photo, photos []*harness.Photo) []*harness.Photo {
	return slices.DeleteFunc(slices.Clone(photos), func(other *harness.Photo) bool { return decodeID(other).Volume != decodeID(photo).Volume })
}

func listReplicas(cluster *harness.Cluster, photo *harness.Photo) []*localcluster.Node {
	addresses := cluster.Locate(photo).Replicas
	return slices.DeleteFunc(cluster.ListMembers(photo), func(node *localcluster.Node) bool { return !slices.Contains(addresses, node.Address) })
}

func TestListIsExactDuringSealsMovesAndCompactions(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{})
	requireListing(cluster, nil)
	photos := cluster.UploadPhotos(400)
	for _, operation := range []string{"seal --all", "rebalance --fraction 0.3", "compact --all"} {
		cluster.DeletePhotos(photos[:20]...)
		photos = photos[20:]
		result := make(chan error, 1)
		go func() {
			_, err := cluster.TryCommand(append(strings.Fields(operation), "--wait")...)
			result <- err
		}()
		for isDone := false; !isDone; {
			isDone = len(result) > 0
			requireListing(cluster, photos)
		}
		require.NoError(t, <-result)
	}
	volume := decodeID(photos[0]).Volume.String()
	requireListing(cluster, selectVolumeOf(photos[0], photos), volume, strings.ToUpper(volume))
}

func TestListContinuesAfterItsVolumeIsSealedMovedAndCompacted(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{})
	photos := cluster.UploadPhotos(400)
	photos = selectVolumeOf(photos[0], photos)
	cluster.DeletePhotos(photos[0])
	steps := []func(){
		cluster.SealAll,
		func() {
			cluster.MoveShard(photos[1], 9, cluster.ListServersExcept(cluster.ListMembers(photos[1])...)[0])
		},
		func() {
			cluster.RunCommand("compact", "--all", "--wait")
			cluster.Apply(cluster.Kill, cluster.FindServer(cluster.Locate(photos[1]).Members[8].Server))
		},
	}
	var lines strings.Builder
	for entry, err := range cluster.Client.List(t.Context(), decodeID(photos[0]).Volume.String()) {
		require.NoError(t, err)
		fmt.Fprintf(&lines, "%s\t%d\n", entry.ID, entry.Size)
		if len(steps) > 0 && decodeID(&harness.Photo{ID: entry.ID}).Key.ShardIndex() >= 3-len(steps) {
			steps[0]()
			steps = steps[1:]
		}
	}
	require.Empty(t, steps)
	require.Equal(t, buildListing(photos[1:]), parseTable(t, lines.String()))
}

func TestListWithFourServersDownAndNoMaster(t *testing.T) {
	cluster, photos := harness.StartSealed(t, localcluster.Config{}, 200)
	unsealed := cluster.UploadPhotos(1)
	failed := listReplicas(cluster, unsealed[0])[:2]
	failed = append(failed, cluster.ListServersExcept(listReplicas(cluster, unsealed[0])...)[:2]...)
	cluster.KillNodes(append(cluster.Masters(), failed[1:]...)...)
	cluster.Apply(cluster.Pause, failed[0])
	cluster.DeletePhotos(photos[:20]...)
	expected := slices.Concat(photos[20:], unsealed)
	requireUnconfirmedListing(cluster, expected)

	// The members that missed the deletes return, and others fail.
	cluster.Apply(cluster.Resume, failed[0])
	cluster.RestartNodes(failed[1:]...)
	cluster.KillNodes(cluster.ListServersExcept(append(failed, listReplicas(cluster, unsealed[0])...)...)[:4]...)
	requireListing(cluster, expected, listVolumeNames(expected)...)
}

func TestListNeedsASync(t *testing.T) {
	cluster, photos := harness.StartSealed(t, localcluster.Config{}, 50)
	// The first page has a photo of the first shard, whose owner needs no other member for its size.
	photos = slices.DeleteFunc(photos, func(photo *harness.Photo) bool { return decodeID(photo).Key.ShardIndex() != 0 })
	members := cluster.ListMembers(photos[0])
	cluster.Apply(cluster.Kill, members[0])
	cluster.DeletePhotos(photos[0])
	// The owner has the photo and lacks its tombstone.
	cluster.KillNodes(cluster.ListServersExcept(members[0])...)
	cluster.Apply(cluster.Restart, members[0])
	output, err := cluster.TryCommand("list", decodeID(photos[0]).Volume.String())
	require.ErrorContains(t, err, "the listing is incomplete")
	require.Empty(t, output)
}

func TestListFailsForAMarkedLogAndAnIncompleteIndexUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1})
	photos := cluster.UploadPhotos(1)
	replicas, volume := listReplicas(cluster, photos[0]), decodeID(photos[0]).Volume.String()
	// The delete of another photo takes long enough for the upload mark to spread.
	cluster.DeletePhotos(cluster.UploadPhotos(1)...)
	cluster.KillNodes(append(cluster.Masters(), replicas...)...)
	for _, replica := range replicas[1:] {
		paths, err := filepath.Glob(filepath.Join(replica.Directory, string(datadir.Replicas), volume+"*"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		require.NoError(t, os.Remove(paths[0]))
	}
	cluster.RestartNodes(replicas...)
	requireFailure := func() {
		output, err := cluster.TryCommand("list", volume)
		require.ErrorContains(t, err, "photos may be missing")
		require.Equal(t, buildListing(photos), parseTable(t, output), "the known photos")
	}
	requireFailure()
	cluster.RestartNodes(cluster.Masters()...)
	cluster.RunCommand("seal", volume, "--wait")
	requireFailure()

	cluster.RunCommand("acknowledge", volume, "--wait")
	requireListing(cluster, photos, volume)
	// The acknowledgement covers the next generation too.
	cluster.RunCommand("compact", volume, "--wait")
	directory := t.TempDir()
	require.NoError(t, runDocumentedScript(cluster, directory, "Export"))
	require.Equal(t, string(photos[0].Content), readFile(t, directory, "photos", photos[0].ID.String()))

	connections := transport.NewClient(transport.ClientConfig{})
	defer connections.Close()
	// The servers learn of the acknowledgement with the epoch after the compaction.
	cluster.WaitUntil(func() error {
		response, err := protocol.Lookup.Call(t.Context(), connections, transport.Peer{Address: replicas[0].Address}, &protocol.LookupRequest{Volume: decodeID(photos[0]).Volume})
		if err == nil && response.Placements[0].AcknowledgedGeneration != response.Placements[0].Generation {
			return errors.New("the placement lacks the acknowledgement")
		}
		return err
	})
	cluster.KillNodes(cluster.Masters()...)
	requireListing(cluster, photos, volume)
}

// findEmptyVolume returns a writable volume that has never had an upload. The cluster's readiness probe has used one of them.
func findEmptyVolume(cluster *harness.Cluster, connections *transport.Client) protocol.VolumeStatus {
	ctx := cluster.T.Context()
	status, err := protocol.GetStatus.Call(ctx, connections, transport.Peer{Address: cluster.Masters()[0].Address}, &protocol.StatusRequest{MaxVolumeCount: 8})
	require.NoError(cluster.T, err)
	index := slices.IndexFunc(status.Volumes, func(volume protocol.VolumeStatus) bool {
		primary := transport.Peer{Address: cluster.FindServer(volume.Replicas[0].String()).Address}
		var page *protocol.ListPhotosResponse
		cluster.WaitUntil(func() (err error) {
			page, err = protocol.ListPhotos.Call(ctx, connections, primary, &protocol.ListPhotosRequest{Start: photoid.ID{Volume: volume.Volume}})
			return err
		})
		return !page.HasUploadMark
	})
	require.GreaterOrEqual(cluster.T, index, 0, "every volume has an upload mark")
	return status.Volumes[index]
}

func TestEmptyVolumeWithoutReplicasIsListedInOnePass(t *testing.T) {
	t.Parallel()
	cluster, connections := harness.Start(t, localcluster.Config{MasterCount: 1}), transport.NewClient(transport.ClientConfig{})
	defer connections.Close()
	volume := findEmptyVolume(cluster, connections)
	var replicas, others []*localcluster.Node
	for _, member := range volume.Members {
		if node := cluster.FindServer(member.String()); slices.Contains(volume.Replicas, member) {
			replicas = append(replicas, node)
		} else {
			others = append(others, node)
		}
	}
	fetchPage := func() error {
		request := &protocol.ListPhotosRequest{Start: photoid.ID{Volume: volume.Volume}}
		_, err := protocol.ListPhotos.Call(t.Context(), connections, transport.Peer{Address: others[0].Address}, request)
		return err
	}
	cluster.WaitUntil(fetchPage)
	cluster.KillNodes(append(cluster.Masters(), replicas...)...)
	// This timeout ends before the listing's retry window.
	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
	defer cancel()
	for entry, err := range cluster.Client.List(ctx, volume.Volume.String()) {
		require.Fail(t, "expected no entry and no error", "%v, %v", entry, err)
	}

	// A sync does not prove that the volume is still empty.
	cluster.WaitUntil(fetchPage)
	cluster.KillNodes(others[1:3]...)
	require.ErrorIs(t, fetchPage(), errcode.NotSynced)
}

func TestListFileResumesAfterAFailureAndAKill(t *testing.T) {
	cluster, photos := harness.StartSealed(t, localcluster.Config{ServerCount: 18}, 200)
	// Five members of the last volume stop, so its listing stalls.
	last := slices.MaxFunc(photos, func(a, b *harness.Photo) int { return int(decodeID(a).Volume) - int(decodeID(b).Volume) })
	failed := cluster.ListMembers(last)[:5]
	cluster.KillNodes(failed...)
	path := filepath.Join(t.TempDir(), "live.tsv")
	_, err := cluster.TryCommand("list", "--output", path, "--concurrency", "32")
	require.ErrorContains(t, err, "volume "+decodeID(last).Volume.String())
	require.NoFileExists(t, path)

	// A kill can leave lines that the progress does not cover, and half a record.
	for suffix, text := range map[string]string{".partial": last.ID.String() + "\t1\n", ".progress": decodeID(last).Volume.String() + " 4"} {
		require.NoError(t, os.WriteFile(path+suffix, []byte(readFile(t, path+suffix)+text), 0o600))
	}
	cluster.RestartNodes(failed...)
	cluster.RunCommand("list", "--output", path)
	require.Equal(t, buildListing(photos), parseTable(t, readFile(t, path)))
	require.NoFileExists(t, path+".progress")

	cluster.DeletePhotos(photos[0])
	cluster.RunCommand("list", "--output", path)
	require.Equal(t, buildListing(photos[1:]), parseTable(t, readFile(t, path)), "a finished listing is not resumed")
}

// retryWhileOverloaded does what a client does when a request has waited too long for the CPU of a server.
func retryWhileOverloaded(call func() error) error {
	for deadline := time.Now().Add(harness.Timeout); ; time.Sleep(10 * time.Millisecond) {
		if err := call(); !errors.Is(err, errcode.Overloaded) || time.Now().After(deadline) {
			return err
		}
	}
}

func TestListOmitsCanceledUploadsAndPagesThroughALargeVolume(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1})
	canceled := cluster.UploadPhotos(1)[0]
	connections := transport.NewClient(transport.ClientConfig{})
	defer connections.Close()
	members := cluster.ListMembers(canceled)
	cancelUpload := func(id photoid.ID) error {
		return parallel.RunAll(members, len(members), func(member *localcluster.Node) error {
			return retryWhileOverloaded(func() error {
				_, err := protocol.CancelUpload.Call(t.Context(), connections, transport.Peer{Address: member.Address}, &protocol.CancelUploadRequest{ID: id, RecordSize: 100})
				return err
			})
		})
	}
	require.NoError(t, cancelUpload(decodeID(canceled)))
	// A data shard gets more photos than a page holds.
	listed := make([]string, 85_000)
	primary, content := transport.Peer{Address: cluster.Locate(canceled).Replicas[0]}, []byte{0}
	var uploads errgroup.Group
	uploads.SetLimit(128)
	for index := range listed {
		uploads.Go(func() error {
			return retryWhileOverloaded(func() error {
				id := photoid.ID{Volume: decodeID(canceled).Volume, Cookie: photoid.NewCookie(), Checksum: checksum.Compute(content)}
				request := &protocol.UploadRequest{Volume: id.Volume, ContentType: "image/png", Checksum: id.Checksum, Cookie: id.Cookie}
				response, _, err := protocol.Upload.CallWithBody(t.Context(), connections, primary, request, transport.Body{Parts: [][]byte{content}})
				if err != nil {
					// The primary may have stored what a secondary has refused.
					return cmp.Or(cancelUpload(id), err)
				}
				listed[index] = response.ID.String()
				return nil
			})
		})
	}
	require.NoError(t, uploads.Wait())
	slices.Sort(listed)
	for _, changeState := range []func(){func() {}, cluster.SealAll} {
		changeState()
		require.True(t, slices.Equal(listed, slices.Sorted(maps.Keys(parseTable(t, cluster.RunCommand("list"))))))
	}
	for _, err := range cluster.Client.List(t.Context(), "volume") {
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	}
}

// The servers may return while the first volumes are retried, so an incomplete set of volumes would be an omission.
func TestListDoesNotTrustAMasterOnABackupBeforeTheServersReport(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, localcluster.Config{MasterCount: 1})
	photos, master := cluster.UploadPhotos(10), cluster.Masters()[0]
	cluster.Apply(cluster.Kill, master)
	restoreBackup := cluster.SnapshotDisk(master)
	cluster.RestartNodes(master)
	cluster.SealAll()
	photos = append(photos, cluster.UploadPhotos(50)...)
	cluster.KillNodes(cluster.Servers()...)
	restoreBackup()
	cluster.RestartNodes(master)
	_, err := cluster.NewClient(master.Address).ListVolumes(t.Context())
	require.ErrorIs(t, err, client.ErrUnavailable)

	cluster.Apply(cluster.Restart, cluster.Servers()...)
	requireListing(cluster, photos)
}
