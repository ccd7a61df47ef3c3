package journalsync

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestJournalIsMarkedIntactAfterAFailedWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustermap.ShardCount+1, newMemoryFS)
	joining := c.tables[clustermap.ShardCount]
	joining.ExpectJournals([]clustermap.VolumeID{testVolume})
	getFS(joining).SetHook(func(operation memfs.Operation, path string) error {
		if joining.getJournalState(testVolume).Placement == nil {
			return nil
		}
		return failJournalWrites(operation, path)
	})
	c.commitEpoch(func(placement *clustermap.Placement) { placement.Members[1] = joining.node.ID })
	c.waitUntil(func() bool { return testutil.ToFloat64(joining.metrics.journalErrors) > 0 })
	require.Equal(t, tombstone.Damaged, joining.getJournalState(testVolume).Condition)
	getFS(joining).SetHook(nil)
	c.waitUntil(func() bool { return joining.getJournalState(testVolume).Condition == tombstone.Intact })
}
