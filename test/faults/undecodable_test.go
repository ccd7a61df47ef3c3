package faults

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/datadir"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
)

func TestUndecodableBlockCostsOnlyItsPhotoUntilAServerReturns(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{ServerCount: clustermap.ShardCount + clustermap.ParityShardCount, RepairDelay: shortRepairDelay}).createSealedVolume()
	members, lostPhoto := v.listMembers(), v.listLivePhotos(0)[0]
	parityMembers := members[clustermap.DataShardCount:]
	v.corruptFile(members[0], datadir.Shards, dataOffset)
	v.Apply(v.Kill, parityMembers...)
	v.waitForCondition("the decodable photos have 14 shards", func() bool { return v.getStatus().Health == protocol.Incomplete })
	output, err := v.TryCommand("status")
	require.Error(t, err)
	require.Contains(t, output, "INCOMPLETE")

	// These shards hold photos at the offset of the undecodable block too.
	stopped := slices.Concat(v.Masters(), members[1:][:clustermap.ParityShardCount])
	v.Apply(v.Kill, stopped...)
	for _, photo := range v.photos {
		if err := v.CheckClientRead(v.Client, photo); photo == lostPhoto {
			require.ErrorIs(t, err, client.ErrUnavailable)
		} else {
			require.NoError(t, err)
		}
	}
	v.RestartNodes(stopped...)

	// Neither an acknowledgement nor a compaction may drop the damaged generation.
	v.runOperation("acknowledge")
	v.DeletePhotos(v.listLivePhotos(1)[0])
	v.runOperation("compact")
	v.waitForCondition("the acknowledged volume is healthy", func() bool { return v.getStatus().Health == protocol.Healthy })
	v.requireUnavailable(lostPhoto)
	v.RestartNodes(parityMembers[0])
	v.verifyRecovery()
	_, err = v.TryCommand(v.buildCommand("acknowledge")...)
	require.ErrorContains(t, err, "is not incomplete")
}
