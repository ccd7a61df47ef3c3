// Package upgrade starts the program on the data directories that released programs have stored.
// testdata/generate.sh and generate-sites.sh write archives of them.
package upgrade

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// storedPhoto is an entry of photos.json.
type storedPhoto struct {
	ID client.ID
	// Group is the state of the photo's volume: compacted, sealed or writable.
	Group     string
	SHA256    string
	IsDeleted bool `json:"is_deleted"`
	// Members is nil if any placement is right.
	Members []string
}

// storedStatus is the part of the output of status that must survive an upgrade.
type storedStatus struct {
	Events  []protocol.Event
	Servers []struct {
		ID       string
		Draining bool
	}
}

func readJSON[T any](t *testing.T, path string) (value T) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(contents, &value))
	return value
}

func listShardFiles(t testing.TB, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "shards", "*.shard"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

// recordStoredPhoto checks the digest and the placement of a stored photo, and adds it to the record of cluster.
// The slots of replaceableServers may have moved.
func recordStoredPhoto(cluster *harness.Cluster, stored storedPhoto, replaceableServers ...string) *harness.Photo {
	t := cluster.T
	result, err := cluster.Client.Get(t.Context(), stored.ID)
	if stored.IsDeleted {
		require.ErrorIs(t, err, client.ErrNotFound, "deleted photo of a %s volume", stored.Group)
		photo := cluster.RecordPhoto(stored.ID, nil)
		require.NoError(t, photo.RecordDelete(func() error { return nil }))
		return photo
	}
	require.NoError(t, err, "photo of a %s volume", stored.Group)
	require.Equal(t, stored.SHA256, fmt.Sprintf("%x", sha256.Sum256(result.Content)))
	photo := cluster.RecordPhoto(stored.ID, result.Content)
	if stored.Members == nil {
		return photo
	}
	for _, member := range cluster.Locate(photo).Members {
		if expected := stored.Members[member.ShardIndex]; !slices.Contains(replaceableServers, expected) {
			assert.Equal(t, expected, member.Server)
		}
	}
	return photo
}

// checkMasterState compares what only the masters store: the events and the drain marks.
func checkMasterState(cluster *harness.Cluster, expected storedStatus) {
	var actual storedStatus
	cluster.WaitUntil(func() error {
		output, err := cluster.TryCommand("status", "--json", "--limit", "4096")
		if err != nil {
			return fmt.Errorf("%w\n%s", err, output)
		}
		return json.Unmarshal([]byte(output), &actual)
	})
	assert.Subset(cluster.T, actual.Events, expected.Events)
	assert.ElementsMatch(cluster.T, expected.Servers, actual.Servers)
}

func extractArchive(t *testing.T, path string) (directory string) {
	directory = t.TempDir()
	output, err := exec.Command("tar", "--extract", "--no-same-owner", "--file", path, "--directory", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

// noCompactionArguments keep the stored shards for a century. Their garbage is as old as the archive.
var noCompactionArguments = []string{"--garbage-threshold", "1", "--max-garbage-age", "876000h"}

func startWithoutCompactions(t *testing.T, directory string) *harness.Cluster {
	return harness.Start(t, localcluster.Config{Directory: directory, MasterArguments: noCompactionArguments})
}

func TestClusterOfReleaseB3288a9OpensWhole(t *testing.T) {
	checkClusterOpensWhole(t, "testdata/b3288a9.tar.gz")
}

func TestClusterOfRelease9004693OpensWhole(t *testing.T) {
	checkClusterOpensWhole(t, "testdata/9004693.tar.gz")
}

func TestClusterOfReleaseF728bdfOpensWhole(t *testing.T) {
	checkClusterOpensWhole(t, "testdata/f728bdf.tar.gz")
}

func TestClusterOfRelease8072b2bOpensWhole(t *testing.T) {
	checkClusterOpensWhole(t, "testdata/8072b2b.tar.gz")
}

// checkShardsAreIntact requires the files at shardPaths in directory, because a repair would hide one that the program
// cannot read. The name of a rebuilt shard has a new install ID.
func checkShardsAreIntact(cluster *harness.Cluster, directory string, shardPaths []string) {
	var scrub protocol.OperationStatus
	require.NoError(cluster.T, json.Unmarshal([]byte(cluster.RunCommand("scrub", "--all", "--wait", "--json")), &scrub))
	assert.NotZero(cluster.T, scrub.DoneCount)
	assert.Zero(cluster.T, scrub.CorruptFileCount)
	assert.Subset(cluster.T, listShardFiles(cluster.T, directory), shardPaths)
}

func checkClusterOpensWhole(t *testing.T, archivePath string) {
	t.Parallel()
	directory := extractArchive(t, archivePath)
	shardPaths, status := listShardFiles(t, directory), readJSON[storedStatus](t, filepath.Join(directory, "status.json"))

	cluster := startWithoutCompactions(t, directory)
	livePhotos := map[string][]*harness.Photo{}
	for _, stored := range readJSON[[]storedPhoto](t, filepath.Join(directory, "photos.json")) {
		if photo := recordStoredPhoto(cluster, stored); !stored.IsDeleted {
			livePhotos[stored.Group] = append(livePhotos[stored.Group], photo)
		}
	}
	require.Len(t, livePhotos, 3)
	cluster.VerifyPhotos(cluster.Servers()...)
	checkMasterState(cluster, status)
	checkShardsAreIntact(cluster, directory, shardPaths)

	uploaded := cluster.UploadPhotos(20)
	cluster.DeletePhotos(uploaded[0], livePhotos["compacted"][0], livePhotos["sealed"][0], livePhotos["writable"][0])
	cluster.SealAll()
	cluster.RunCommand("compact", "--all", "--wait")
	cluster.VerifyPhotos(cluster.Servers()...)

	// The second start reads what the first has migrated.
	nodes := append(cluster.Masters(), cluster.Servers()...)
	cluster.Apply(cluster.Kill, nodes...)
	cluster.RestartNodes(nodes...)
	checkMasterState(cluster, status)
	cluster.VerifyPhotos(cluster.Servers()...)
}

// digestShardFiles returns the digests of the shard files at paths by their names, without the install ID.
func digestShardFiles(t *testing.T, paths []string) map[shard.Name]string {
	files := map[shard.Name]string{}
	for _, path := range paths {
		name, isValid := shard.ParseName(filepath.Base(path))
		require.True(t, isValid, path)
		// A running server may drop a file after the listing.
		if contents, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, err)
			name.InstallID = 0
			files[name] = fmt.Sprintf("%x", sha256.Sum256(contents))
		}
	}
	return files
}

// rebuildShards starts a cluster of b3288a9 without the shard files that shouldRemove selects, and waits until each has its old bytes.
// A header that gained a field on its way through a job would differ from those of the other members.
func rebuildShards(t *testing.T, directory string, shouldRemove func(serverName, volume string) bool) (cluster *harness.Cluster, checkFiles func() error) {
	expected := digestShardFiles(t, listShardFiles(t, directory))
	for _, path := range listShardFiles(t, directory) {
		if volume, _, _ := strings.Cut(filepath.Base(path), "-"); shouldRemove(filepath.Base(filepath.Dir(filepath.Dir(path))), volume) {
			require.NoError(t, os.Remove(path))
		}
	}
	require.Less(t, len(listShardFiles(t, directory)), len(expected))
	cluster = startWithoutCompactions(t, directory)
	checkFiles = func() error {
		actual := digestShardFiles(t, listShardFiles(t, directory))
		for name, digest := range expected {
			if actual[name] != digest {
				return fmt.Errorf("shard file %s has digest %q, expected %q", name, actual[name], digest)
			}
		}
		return nil
	}
	cluster.WaitUntil(checkFiles)
	return cluster, checkFiles
}

// A server with one rebuild is never busy, so no slot may move.
func TestSingleShardsOfReleaseB3288a9AreRebuiltInTheirSlots(t *testing.T) {
	t.Parallel()
	directory, hasLostShard := extractArchive(t, "testdata/b3288a9.tar.gz"), map[string]bool{}
	cluster, _ := rebuildShards(t, directory, func(serverName, volume string) bool {
		if hasLostShard[serverName] || hasLostShard[volume] {
			return false
		}
		hasLostShard[serverName], hasLostShard[volume] = true, true
		return true
	})
	for _, stored := range readJSON[[]storedPhoto](t, filepath.Join(directory, "photos.json")) {
		recordStoredPhoto(cluster, stored)
	}
}

func TestShardsOfReleaseB3288a9AreRebuiltAndMovedUnchanged(t *testing.T) {
	t.Parallel()
	directory := extractArchive(t, "testdata/b3288a9.tar.gz")
	cluster, checkFiles := rebuildShards(t, directory, func(serverName, _ string) bool { return serverName == "server-00" })

	target, err := cluster.AddServer(t.Context(), "")
	require.NoError(t, err)
	photos := readJSON[[]storedPhoto](t, filepath.Join(directory, "photos.json"))
	compacted := photos[slices.IndexFunc(photos, func(stored storedPhoto) bool { return stored.Group == "compacted" && !stored.IsDeleted })]
	// A rebuild takes another target while the emptied server is busy.
	photo := recordStoredPhoto(cluster, compacted, cluster.Servers()[0].ID)
	cluster.MoveShard(photo, cluster.Locate(photo).ShardIndex, target)
	cluster.WaitUntil(checkFiles)
	cluster.VerifyPhotos(target)
}
