package operations

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// salvageFixture is one volume of a cluster with a key and 14 servers, so that no slot can be repaired.
type salvageFixture struct {
	*harness.Cluster
	volume             string
	undeleted, deleted []*harness.Photo
	// members starts with the owner of the first undeleted photo.
	members []*localcluster.Node
}

func startSalvageFixture(t *testing.T) *salvageFixture {
	t.Parallel()
	f := &salvageFixture{}
	f.Cluster = harness.Start(t, localcluster.Config{MasterCount: 1, ServerCount: 14, KeyFile: generateKeyFile(t), MasterArguments: []string{"--upload-permit-duration=5s"}})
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

func (f *salvageFixture) requireFailure(expectedMessage string, arguments ...string) {
	f.T.Helper()
	_, err := f.TryCommand(append(arguments, f.volume)...)
	require.ErrorContains(f.T, err, expectedMessage)
}

// addServers returns once the leader counts 14 servers as live.
func (f *salvageFixture) addServers(count int) {
	for range count {
		_, err := f.AddServer(f.T.Context(), "spare")
		require.NoError(f.T, err)
	}
	f.WaitUntil(func() error {
		if live := slices.DeleteFunc(getStatus(f.Cluster).Servers, func(server protocol.ServerStatus) bool { return !server.IsLive }); len(live) < clustermap.ShardCount {
			return fmt.Errorf("%d servers are live, expected %d", len(live), clustermap.ShardCount)
		}
		return nil
	})
}

// salvageVolume returns the undeleted photos that give 503 afterwards. It requires the bytes of the others, and no deleted one.
func (f *salvageFixture) salvageVolume(flags ...string) (lost []*harness.Photo) {
	_, err := f.TryCommand(slices.Concat([]string{"salvage", "--wait", f.volume}, flags)...)
	if err != nil {
		require.ErrorContains(f.T, err, "the others are salvaged with their IDs")
	}
	reader, photos := f.NewClient(f.Endpoints()...), slices.Concat(f.undeleted, f.deleted)
	errs := parallel.Map(photos, func(photo *harness.Photo) error {
		read, err := reader.Get(f.T.Context(), photo.ID)
		assert.True(f.T, err != nil || slices.Equal(photo.Content, read.Content))
		return err
	})
	for index, readErr := range errs {
		if index >= len(f.undeleted) {
			require.ErrorIs(f.T, readErr, client.ErrNotFound)
		} else if readErr != nil {
			require.ErrorIs(f.T, readErr, client.ErrUnavailable)
			lost = append(lost, photos[index])
		}
	}
	require.Equal(f.T, len(lost) > 0, err != nil, "the command returned %v", err)
	return lost
}

// requireLostOwners requires that each photo of lost was in one of the data shards of shardIndexes.
func (f *salvageFixture) requireLostOwners(lost []*harness.Photo, shardIndexes []int) {
	for _, photo := range lost {
		require.Contains(f.T, shardIndexes, f.Locate(photo).ShardIndex)
	}
}

func (f *salvageFixture) listShardIndexes(members []*localcluster.Node) (indexes []int) {
	for _, member := range f.Locate(f.undeleted[0]).Members {
		if slices.Contains(members, f.FindServer(member.Server)) {
			indexes = append(indexes, member.ShardIndex)
		}
	}
	return indexes
}

func TestSealedVolumeIsSalvagedFromSixMembers(t *testing.T) {
	f := startSalvageFixture(t)
	f.SealAll()
	f.requireFailure("repairs it by itself", "salvage")
	f.requireFailure("still has a quorum", "retire", "--discard-unsalvaged")
	lostIndexes := f.listShardIndexes(f.members[2:10])
	// Four of the six survivors miss the deletes.
	f.KillNodes(f.members[10:]...)
	f.DeletePhotos(f.deleted...)
	f.KillNodes(f.members[2:10]...)
	f.waitForMemberCount(2)
	f.requireFailure("6 must know the deletes", "salvage", "--trust-restarted-members", "--old-members-destroyed")
	f.Apply(f.Restart, f.members[10:]...)
	f.waitForMemberCount(6)
	f.requireFailure("--discard-unsalvaged", "retire")
	f.requireFailure("--trust-restarted-members", "salvage")
	f.requireFailure("--old-members-destroyed", "salvage", "--trust-restarted-members")
	f.requireFailure("add servers", "salvage", "--trust-restarted-members", "--old-members-destroyed")

	f.addServers(len(lostIndexes))
	lost := f.salvageVolume("--trust-restarted-members", "--old-members-destroyed")
	assert.NotEmpty(t, lost)
	f.requireLostOwners(lost, lostIndexes)
}

func TestSalvageOmitsOnlyTheCorruptPhotoOfAShard(t *testing.T) {
	f := startSalvageFixture(t)
	f.SealAll()
	f.DeletePhotos(f.deleted...)
	path, lostIndexes := listVolumeFiles(t, f.volume, f.members[0])[0], f.listShardIndexes(f.members[1:6])
	// Only the first block is certain to be undecodable: the zero padding of a lost shard needs no server.
	original := string(f.undeleted[0].Content[1<<10:][:64])
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(readFile(t, path), original, strings.Repeat("x", len(original)), 1)), 0o600))
	f.KillNodes(f.members[1:6]...)
	f.waitForMemberCount(9)
	f.addServers(len(lostIndexes))

	lost := f.salvageVolume()
	require.Same(t, f.undeleted[0], lost[0])
	f.requireLostOwners(lost[1:], lostIndexes)
}

func TestWritableVolumeIsSalvagedFromOneReplica(t *testing.T) {
	f := startSalvageFixture(t)
	f.DeletePhotos(f.deleted...)
	replicas := f.Locate(f.undeleted[0]).Replicas
	ranks := map[string]int{replicas[0]: -1, replicas[1]: -1, replicas[2]: 1}
	slices.SortFunc(f.members, func(a, b *localcluster.Node) int { return ranks[a.Address] - ranks[b.Address] })
	f.KillNodes(f.members[:5]...)
	f.waitForMemberCount(9)
	f.addServers(5)
	assert.Zero(t, len(f.salvageVolume())) //nolint:testifylint // Empty would print their content.
}

func TestRetiredVolumesLeaveTheDisksAndTheStatus(t *testing.T) {
	f := startSalvageFixture(t)
	f.KillNodes(f.members[:5]...)
	f.waitForMemberCount(9)
	for _, volume := range getStatus(f.Cluster).Volumes {
		f.RunCommand("retire", volume.Volume.String(), "--discard-unsalvaged", "--wait")
	}
	_, err := f.Client.Get(t.Context(), f.undeleted[0].ID)
	require.ErrorIs(t, err, client.ErrUnavailable)
	f.requireFailure("is retired", "salvage")
	assert.Empty(t, getStatus(f.Cluster).Volumes)
	assert.Empty(t, listVolumeFiles(t, "", f.members[5:]...))
}
