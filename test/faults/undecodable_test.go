package faults

import (
	"bytes"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// createUndecodableBlock returns a volume that retains a generation for lostPhoto, and the members of that
// generation. Those with parity are stopped.
func createUndecodableBlock(t *testing.T) (v *volume, members []*localcluster.Node, lostPhoto *harness.Photo) {
	const serverCount = clustermap.ShardCount + clustermap.ParityShardCount + 1
	v = startCluster(t, localcluster.Config{ServerCount: serverCount, RepairDelay: shortRepairDelay}).createSealedVolume()
	members, lostPhoto = v.listMembers(), v.listLivePhotos(0)[0]
	stopped := members[clustermap.DataShardCount:]
	v.sealVolumesReplicatedOnlyOn(stopped)
	v.corruptFile(members[0], datadir.Shards, dataOffset)
	v.KillNodes(stopped...)
	v.waitForCondition("the decodable photos have 14 shards", func() bool { return v.getStatus().Health == protocol.Incomplete })
	return v, members, lostPhoto
}

// sealVolumesReplicatedOnlyOn keeps the loss of servers within the tolerance of every volume. One that
// lost all 3 replicas would make the cluster's health unreadable.
func (c *cluster) sealVolumesReplicatedOnlyOn(servers []*localcluster.Node) {
	isExposed := func(placement *clustermap.Placement) bool {
		return len(placement.Replicas) > 0 && len(excludeNodes(c.findServers(placement.Replicas...), servers...)) == 0
	}
	for {
		placements := c.listPlacements()
		index := slices.IndexFunc(placements, isExposed)
		if index < 0 {
			return
		}
		c.RunCommand("seal", placements[index].Volume.String(), "--wait")
	}
}

func TestUndecodableBlockCostsOnlyItsPhotoUntilAServerReturns(t *testing.T) {
	t.Parallel()
	v, members, lostPhoto := createUndecodableBlock(t)
	output, err := v.TryCommand("status")
	require.Error(t, err)
	require.Contains(t, output, "INCOMPLETE")

	// These shards hold photos at the offset of the undecodable block too.
	stopped := slices.Concat(v.Masters(), members[1:][:clustermap.ParityShardCount])
	v.KillNodes(stopped...)
	for _, photo := range v.photos {
		if err := v.CheckClientRead(v.Client, photo); photo == lostPhoto {
			require.ErrorIs(t, err, client.ErrUnavailable)
		} else {
			require.NoError(t, err)
		}
	}
	v.RestartNodes(stopped...)

	// A compaction must not drop the damaged generation.
	v.DeletePhotos(v.listLivePhotos(1)[0])
	v.runOperation("compact")
	v.requireUnavailable(lostPhoto)
	v.RestartNodes(members[clustermap.DataShardCount])
	v.verifyRecovery()
	_, err = v.TryCommand(v.buildCommand("acknowledge")...)
	require.ErrorContains(t, err, "is not incomplete")
}

func TestDeleteOfTheUndecodablePhotoReleasesItsGeneration(t *testing.T) {
	t.Parallel()
	v, _, lostPhoto := createUndecodableBlock(t)
	deletedPhotos := v.photos[:deletedCount]
	require.Positive(t, v.countStoredPhotos(deletedPhotos))
	v.DeletePhotos(lostPhoto)
	v.verifyErasure(deletedPhotos)
}

// A tombstone has no checksum, and an incomplete volume accepts the delete of an ID that its index lacks.
func TestDeleteWithAWrongChecksumKeepsThePhotoOfAnIncompleteVolume(t *testing.T) {
	t.Parallel()
	v, members, lostPhoto := createUndecodableBlock(t)
	for _, photo := range []*harness.Photo{v.listLivePhotos(1)[0], lostPhoto} {
		wrongID := decodeID(photo)
		wrongID.Checksum++
		status, _, err := v.SendRequest(members[1], http.MethodDelete, "/v1/photos/"+wrongID.String(), nil)
		require.NoError(t, err)
		assert.Equal(t, http.StatusNotFound, status)
	}
	v.RestartNodes(members[clustermap.DataShardCount])
	v.verifyRecovery()
}

// verifyAcknowledgement requires that status names the command, and that the command erases the deleted
// photos and costs only lostPhoto.
func (v *volume) verifyAcknowledgement(lostPhoto *harness.Photo) {
	v.T.Helper()
	v.waitForCondition("status names the command", func() bool {
		output, _ := v.TryCommand("status") // The exit status is 3.
		return strings.Contains(output, "'bellstore acknowledge --drop-files'")
	})
	v.runOperation("acknowledge")
	require.Positive(v.T, v.countStoredPhotos(v.photos[:deletedCount]), "without --drop-files")
	v.RunCommand(append(v.buildCommand("acknowledge"), "--drop-files")...)
	require.Zero(v.T, v.countStoredPhotos(v.photos[:deletedCount]))
	v.WaitUntil(v.checkRedundancy)
	v.requireUnavailable(lostPhoto)
	v.DeletePhotos(lostPhoto)
	v.verifyRecovery()
}

func TestAcknowledgementReleasesARetainedGeneration(t *testing.T) {
	t.Parallel()
	v, members, lostPhoto := createUndecodableBlock(t)
	v.verifyAcknowledgement(lostPhoto)
	v.RunCommand("drain", members[1].ID, "--wait")
}

func TestAcknowledgementReleasesLogsWithANeedleThatIsCorruptInAll(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{}).fillVolume()
	v.DeletePhotos(v.photos[:deletedCount]...)
	lostPhoto := v.listLivePhotos(0)[0]
	for _, replica := range v.listReplicas() {
		contents, err := os.ReadFile(v.listFiles(replica, datadir.Replicas)[0])
		require.NoError(t, err)
		v.corruptFile(replica, datadir.Replicas, int64(bytes.Index(contents, lostPhoto.Content)))
	}
	v.RunCommand("seal", v.id.String())
	v.verifyAcknowledgement(lostPhoto)
}
