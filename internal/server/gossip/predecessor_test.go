package gossip

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rules/permit"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestPredecessorOutlastsARestartAndEndsAfterItsPermits(t *testing.T) {
	disk := memfs.New()
	// runServer starts on path, gets a response of the leader before and after contactDuration, and stops.
	runServer := func(path string, contactDuration time.Duration) (mayHavePermits bool) {
		disk = disk.Crash()
		server := nodetest.Start(t, disk, clustermap.NewMap(), path)
		defer nodetest.Stop(server)
		server.Map = clustermap.NewMap()
		service, err := Open(t.Context(), server, leaderclient.New(server.Client, nil), "server:1", "", false)
		require.NoError(t, err)
		synctest.Test(t, func(*testing.T) {
			time.Sleep(time.Hour)
			service.Predecessor.RecordLeaderResponse()
			time.Sleep(contactDuration)
			service.Predecessor.RecordLeaderResponse()
		})
		require.NoError(t, service.persistPeers(t.Context()))
		return service.Predecessor.MayHavePermits()
	}
	require.False(t, runServer("/original", 0), "first start")
	require.False(t, runServer("/original", 0), "restart")
	disk.MoveDirectory("/original", "/copy")
	require.True(t, runServer("/copy", permit.MaxDuration), "start on another path")
	require.True(t, runServer("/copy", permit.MaxDuration), "restart on that path")
	require.False(t, runServer("/copy", predecessorTimeout))
	require.False(t, runServer("/copy", 0), "restart after the permits have expired")
}
