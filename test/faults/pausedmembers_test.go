package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

func TestVolumeHealsWhileFourMembersStayPaused(t *testing.T) {
	// maxRepairDuration is less than failure detection plus one request timeout of a job.
	const maxRepairDuration = 22 * time.Second
	t.Parallel()
	v := startCluster(t, localcluster.Config{ServerCount: clustermap.ShardCount + clustermap.ParityShardCount, RepairDelay: shortRepairDelay}).createSealedVolume()
	members := v.listMembers()
	paused, survivors := members[:clustermap.ParityShardCount], members[clustermap.ParityShardCount:]
	stopReads := v.startReads(survivors[0])
	v.Apply(v.Pause, paused...)
	pauseTime := time.Now()
	v.waitForCondition("the paused members are replaced", func() bool {
		return len(excludeNodes(v.listMembers(), paused...)) == clustermap.ShardCount
	})
	require.Less(t, time.Since(pauseTime), maxRepairDuration)
	stopReads()

	// Every reconstruction now needs all 4 rebuilt shards.
	v.verifyReadsWithout(slices.Concat(v.Masters(), paused, survivors[:clustermap.ParityShardCount])...)
	v.verifyRecovery()
}
