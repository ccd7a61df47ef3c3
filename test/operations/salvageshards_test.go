package operations

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestVolumeWithFiveLostShardsIsSalvagedWhileAllMembersRun(t *testing.T) {
	f := startSalvageFixture(t)
	f.SealAll()
	f.DeletePhotos(f.deleted...)
	shardless := f.members[:clustermap.ParityShardCount+1]
	f.KillNodes(shardless...)
	for _, path := range listVolumeFiles(t, f.volume, shardless...) {
		require.NoError(t, os.Remove(path))
	}
	f.RestartNodes(shardless...)
	f.waitForMemberCount(clustermap.ShardCount)
	waitForSuccess(f.Cluster, append(f.listSalvageArguments(), f.volume)...)

	result := f.salvageVolume()
	for _, photo := range f.undeleted {
		placement := f.Locate(photo)
		isOwnerLost := slices.Contains(shardless, f.FindServer(placement.Members[placement.ShardIndex].Server))
		require.True(t, isOwnerLost || !slices.Contains(result.Lost, photo.ID.Redacted()))
	}
	f.RunCommand("retire", f.volume, "--wait")
	waitForSuccess(f.Cluster, "status")
}
