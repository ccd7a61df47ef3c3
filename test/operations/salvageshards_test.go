package operations

import (
	"errors"
	"os"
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
	f.WaitUntil(func() error {
		if getStatus(f.Cluster).VolumeCounts.Unreadable != 1 {
			return errors.New("the leader has not noticed the lost shards")
		}
		return nil
	})
	f.requireLostOwners(f.salvageVolume(), f.listShardIndexes(shardless))
}
