package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/salvage"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// salvageFixture is one volume of a cluster with a key and 14 servers, so that no slot can be repaired.
type salvageFixture struct {
	*harness.Cluster
	volume, keyFile, outputDirectory string
	undeleted, deleted               []*harness.Photo
	// members starts with the owner of the first undeleted photo.
	members []*localcluster.Node
}

func startSalvageFixture(t *testing.T) *salvageFixture {
	t.Parallel()
	f := &salvageFixture{keyFile: generateKeyFile(t), outputDirectory: filepath.Join(t.TempDir(), "saved photos")}
	f.Cluster = harness.Start(t, localcluster.Config{MasterCount: 1, ServerCount: 14, KeyFile: f.keyFile, MasterArguments: []string{"--upload-permit-duration=5s"}})
	large, err := f.TryUpload(3 << 20)
	require.NoError(t, err)
	f.volume, f.members = f.Locate(large).Volume, f.ListMembers(large)
	photos := []*harness.Photo{large}
	// With 5 photos per shard, too few shards end before an undeleted photo for their padding to decode it.
	for len(photos) < 50 {
		photos = append(photos, slices.DeleteFunc(f.UploadPhotos(100), func(photo *harness.Photo) bool { return !strings.HasPrefix(photo.ID.Redacted(), f.volume) })...)
	}
	f.undeleted, f.deleted = photos[:20], photos[20:]
	return f
}

func (f *salvageFixture) waitForMemberCount(expected int) {
	f.WaitUntil(func() error {
		for _, volume := range getStatus(f.Cluster).Volumes {
			if volume.MemberCount != expected {
				return fmt.Errorf("volume %s has %d live members, expected %d", volume.Volume, volume.MemberCount, expected)
			}
		}
		return nil
	})
}

// waitForOtherVolumes waits until every volume but f.volume has 10 members and is readable.
func (f *salvageFixture) waitForOtherVolumes() {
	f.WaitUntil(func() error {
		for _, volume := range getStatus(f.Cluster).Volumes {
			hasRecovered := volume.MemberCount == clustermap.QuorumSize && volume.Health != protocol.Unreadable
			if hasRecovered == (volume.Volume.String() == f.volume) {
				return fmt.Errorf("volume %s was salvaged, and found the status %+v", f.volume, volume)
			}
		}
		return nil
	})
}

func (f *salvageFixture) requireFailure(expectedMessage string, arguments ...string) {
	f.T.Helper()
	_, err := f.TryCommand(append(arguments, f.volume)...)
	require.ErrorContains(f.T, err, expectedMessage)
}

func (f *salvageFixture) listSalvageArguments() []string {
	return []string{"salvage", "--json", "--key-file", f.keyFile, "--output", f.outputDirectory}
}

// salvageVolume checks that each undeleted photo is either saved exactly or reported, and that no other is saved.
func (f *salvageFixture) salvageVolume(flags ...string) (result salvage.Result) {
	require.NoError(f.T, json.Unmarshal([]byte(f.RunCommand(slices.Concat(f.listSalvageArguments(), flags, []string{f.volume})...)), &result))
	for _, photo := range f.undeleted {
		if !slices.Contains(result.Lost, photo.ID.Redacted()) {
			content, err := os.ReadFile(filepath.Join(f.outputDirectory, f.volume, photo.ID.String()+".jpeg"))
			require.NoError(f.T, err)
			require.True(f.T, slices.Equal(photo.Content, content))
		}
	}
	files, err := os.ReadDir(filepath.Join(f.outputDirectory, f.volume))
	require.NoError(f.T, err)
	assert.Len(f.T, files, result.SavedCount)
	for _, photo := range f.deleted {
		assert.NotContains(f.T, fmt.Sprint(files), photo.ID.String())
		assert.NotContains(f.T, result.Lost, photo.ID.Redacted())
	}
	assert.False(f.T, result.IsIncomplete)
	return result
}

func (f *salvageFixture) verifyOldIDsAreUnavailable() {
	for _, through := range []*client.Client{f.Client, f.NewClient(f.Endpoints()...)} {
		_, err := through.Get(f.T.Context(), f.undeleted[0].ID)
		require.ErrorIs(f.T, err, client.ErrUnavailable)
		require.ErrorContains(f.T, err, "has a new ID")
		require.ErrorIs(f.T, through.Delete(f.T.Context(), f.undeleted[1].ID), client.ErrUnavailable)
	}
	status, _, err := f.SendRequest(f.members[13], http.MethodGet, f.undeleted[0].Path(), nil)
	require.NoError(f.T, err)
	assert.Equal(f.T, http.StatusServiceUnavailable, status)
}

func TestSealedVolumeIsSalvagedAndRetired(t *testing.T) {
	f := startSalvageFixture(t)
	f.SealAll()
	f.requireFailure("still has a quorum", f.listSalvageArguments()...)
	f.requireFailure("still has a quorum", "retire", "--discard-unsalvaged")
	// Four of the six survivors miss the deletes.
	f.KillNodes(f.members[10:]...)
	f.DeletePhotos(f.deleted...)
	f.KillNodes(f.members[2:10]...)
	f.waitForMemberCount(2)
	f.requireFailure("needs the journals of 6", f.listSalvageArguments()...)
	f.Apply(f.Restart, f.members[10:]...)
	f.waitForMemberCount(6)
	f.requireFailure("needs the cluster key", "salvage", "--output", f.outputDirectory)
	f.requireFailure("is not salvaged", "retire")

	f.requireFailure("--trust-restarted-members", f.listSalvageArguments()...)
	result := f.salvageVolume("--trust-restarted-members")
	for _, photo := range f.undeleted {
		placement := f.Locate(photo)
		isOwnerLost := !f.IsRunning(f.FindServer(placement.Members[placement.ShardIndex].Server))
		assert.Equal(t, isOwnerLost, slices.Contains(result.Lost, photo.ID.Redacted()))
	}
	assert.NotEmpty(t, result.Lost)
	f.verifyOldIDsAreUnavailable()

	// The fence outlasts the return of a quorum, with which a second run decodes the lost photos.
	f.RestartNodes(f.members[6:10]...)
	f.waitForOtherVolumes()
	f.verifyOldIDsAreUnavailable()
	assert.Empty(t, f.salvageVolume().Lost)

	f.RunCommand("retire", f.volume, "--wait")
	assert.Len(t, listVolumeFiles(t, f.volume, f.members...), 4)
	f.RestartNodes(f.members[2:6]...)
	waitForSuccess(f.Cluster, "status")
	f.RunCommand("retire", f.volume, "--wait")
	assert.Empty(t, listVolumeFiles(t, f.volume, f.members...))
	f.verifyOldIDsAreUnavailable()
	f.requireFailure("is retired", f.listSalvageArguments()...)

	for line := range strings.Lines(f.RunCommand("put", f.outputDirectory)) {
		newID, path, _ := strings.Cut(strings.TrimSpace(line), "\t")
		f.undeleted = slices.DeleteFunc(f.undeleted, func(photo *harness.Photo) bool {
			return strings.Contains(path, photo.ID.String()) && f.RunCommand("get", newID) == string(photo.Content)
		})
	}
	assert.Zero(t, len(f.undeleted), "photos without a new ID") //nolint:testifylint // Empty would print their content.
}

func TestCorruptPhotoIsReportedAsLost(t *testing.T) {
	f := startSalvageFixture(t)
	f.SealAll()
	f.DeletePhotos(f.deleted...)
	path := listVolumeFiles(t, f.volume, f.members[0])[0]
	// Only the first block is certain to be undecodable: the zero padding of a lost shard needs no server.
	original := string(f.undeleted[0].Content[1<<10:][:64])
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(readFile(t, path), original, strings.Repeat("x", len(original)), 1)), 0o600))
	f.KillNodes(f.members[1:6]...)
	f.waitForMemberCount(9)

	result, shardIndex := f.salvageVolume(), f.Locate(f.undeleted[0]).ShardIndex
	assert.Contains(t, result.Lost, f.undeleted[0].ID.Redacted())
	for _, photo := range f.undeleted[1:] {
		if f.Locate(photo).ShardIndex == shardIndex {
			assert.NotContains(t, result.Lost, photo.ID.Redacted())
		}
	}
}

func TestWritableVolumeIsSalvagedFromOneReplica(t *testing.T) {
	f := startSalvageFixture(t)
	f.DeletePhotos(f.deleted...)
	replicas := f.Locate(f.undeleted[0]).Replicas
	ranks := map[string]int{replicas[0]: -1, replicas[1]: -1, replicas[2]: 1}
	slices.SortFunc(f.members, func(a, b *localcluster.Node) int { return ranks[a.Address] - ranks[b.Address] })
	f.KillNodes(f.members[:5]...)
	f.waitForMemberCount(9)

	assert.Empty(t, f.salvageVolume().Lost)
	f.verifyOldIDsAreUnavailable()

	// New masters learn of the fence from the servers.
	wipeNodes(f.Cluster, f.Masters()...)
	f.RecoverMasters()
	f.RunCommand("retire", f.volume, "--wait")
	for _, volume := range getStatus(f.Cluster).Volumes {
		f.RunCommand("retire", volume.Volume.String(), "--discard-unsalvaged", "--wait")
	}
	// They learn of the killed servers from the address books.
	status, _ := f.TryCommand("status")
	assert.Contains(t, status, "all data has full redundancy, but the cluster has 5 unusable servers")
	assert.Empty(t, getStatus(f.Cluster).Volumes)
	assert.Empty(t, listVolumeFiles(t, "", f.members[5:]...))
}
