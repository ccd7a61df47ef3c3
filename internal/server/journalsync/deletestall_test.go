package journalsync

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestHungDirectoryFailsNoWaitingDeleteInAnotherDirectory(t *testing.T) {
	verifyDeleteBesideHungDirectory(t, 200, readbarrier.QuorumTimeout+time.Second)
}

// In the order of their arrival, the batches of the hung directory would take about 50 s.
func TestDeleteInAnotherDirectoryPassesThoseOfAHungOne(t *testing.T) {
	const hangDuration = 25 * time.Second
	require.Less(t, verifyDeleteBesideHungDirectory(t, 500, hangDuration), hangDuration)
}

// verifyDeleteBesideHungDirectory returns the duration of a delete that follows one in each volume without a quorum.
func verifyDeleteBesideHungDirectory(t *testing.T, volumeCount int, hangDuration time.Duration) time.Duration {
	t.Parallel()
	c := startCluster(t, clustermap.ShardCount, newMemoryFS)
	faulty, err := Open(nodetest.Start(t, memfs.New(), clustermap.NewMap(), "/data", "/hung"))
	require.NoError(t, err)
	go faulty.Run(t.Context())
	t.Cleanup(func() { _ = faulty.Close() })
	c.tables[1] = faulty
	for _, table := range c.tables {
		c.copyAddresses(table.node.Map)
	}

	var workingID photoid.ID
	var hungIDs []photoid.ID
	for index := range clustermap.VolumeID(volumeCount) {
		id, placement := testPhoto, new(*c.placement)
		id.Volume, placement.Volume = testVolume+1+index, testVolume+1+index
		c.assignMembers(placement)
		for _, table := range c.tables {
			require.NoError(t, table.ApplyRoute(&clustermap.Route{Placement: placement}))
		}
		if _, err := vfs.ReadFile(getFS(faulty), fmt.Sprintf("/hung/journals/%s.journal", id.Volume)); err == nil {
			hungIDs = append(hungIDs, id)
		} else {
			workingID = id
		}
	}
	require.Greater(t, len(hungIDs), volumeCount/3, "the hung volumes must fill the window for longer than readbarrier.QuorumTimeout")
	for _, table := range c.tables {
		c.waitUntil(func() bool { return table.IsCaughtUp(workingID.Volume) })
	}
	stopServers(c.tables[clustermap.QuorumSize:]...)
	hang, endHang := context.WithTimeout(t.Context(), hangDuration)
	defer endHang()
	getFS(faulty).SetHook(func(_ memfs.Operation, path string) error {
		if strings.HasPrefix(path, "/hung/") {
			<-hang.Done()
		}
		return nil
	})

	startTime := time.Now()
	for _, id := range hungIDs {
		c.tables[0].StartDelete(id, 1)
	}
	require.NoError(t, c.tables[0].Delete(t.Context(), workingID.Volume, readbarrier.DeleteTarget{ID: workingID, RecordSize: 1}))
	return time.Since(startTime)
}
