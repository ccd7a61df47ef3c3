package journalsync

import (
	"context"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestCoordinatorWithoutADiskFollowsANewEpoch(t *testing.T) {
	t.Parallel()
	for name, isHung := range map[string]bool{"failed": false, "hung": true} {
		t.Run(name, func(t *testing.T) {
			c := startParallelTest(t)
			coordinator := c.tables[clustermap.ShardCount-1]
			getFS(coordinator).SetHook(func(memfs.Operation, string) error {
				if isHung {
					<-t.Context().Done()
				}
				return syscall.EIO
			})
			c.commitEpoch(func(*clustermap.Placement) {})
			c.waitForSyncedEpoch(c.tables[:clustermap.ShardCount-1]...)
			c.waitUntil(func() bool { return coordinator.CheckQuorumIsReachable(t.Context(), testVolume) == nil })
			require.NoError(t, coordinator.Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 1}))
			require.True(t, c.readIsDeleted(c.tables[0], testPhoto))
		})
	}
}

func TestCoordinatorBlamesTheVolumeOnlyIfFiveMembersAnswer(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		answeringCount int
		expectedReason errcode.Reason
	}{"four members": {4, ""}, "nine members": {9, errcode.NoQuorum}} {
		t.Run(name, func(t *testing.T) {
			c := startParallelTest(t)
			stopServers(c.tables[test.answeringCount:]...)
			err := c.tables[0].Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 1})
			require.ErrorIs(t, err, errcode.Unavailable)
			require.Equal(t, test.expectedReason, errcode.Convert(err).Reason)
			require.ErrorIs(t, c.tables[0].CheckQuorumIsReachable(t.Context(), testVolume), errcode.NotSynced)
		})
	}
}

func failWrites(tables ...*Table) {
	for _, table := range tables {
		getFS(table).SetHook(func(memfs.Operation, string) error { return syscall.ENOSPC })
	}
}

// cutLinks replaces the first server of c by a process that cannot connect to others.
func (c *testCluster) cutLinks(others ...*Table) {
	config := transport.ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if slices.ContainsFunc(others, func(other *Table) bool { return other.node.Self().Address == address }) {
			return nil, syscall.EHOSTUNREACH
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	stopServers(c.tables[0])
	listener, err := transport.Listen(sockettest.ReserveAddress(c.t), transport.Security{})
	require.NoError(c.t, err)
	clusterMap := clustermap.NewMap()
	c.copyAddresses(clusterMap)
	table, err := Open(nodetest.StartOnNetwork(c.t, listener, config, getFS(c.tables[0]), clusterMap))
	require.NoError(c.t, err)
	go table.Run(c.t.Context())
	c.t.Cleanup(func() { _ = table.Close() })
	c.tables[0] = table
}

func TestCoordinatorAddsToFailedDisksOnlyMembersThatOthersCannotReach(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		failedDiskCount, cutCount int
		expectedReason            errcode.Reason
	}{
		"one failed disk and four broken links":     {1, 4, ""},
		"one broken link and three stopped servers": {1, 1, ""},
		"one failed disk and four stopped servers":  {1, 0, errcode.NoQuorum},
		"five broken links":                         {0, 5, ""},
		"five failed disks":                         {5, 0, errcode.NoQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			c := startParallelTest(t)
			faulty := c.tables[clustermap.QuorumSize-1 : clustermap.ShardCount]
			c.cutLinks(faulty[test.failedDiskCount:][:test.cutCount]...)
			if test.cutCount <= clustermap.ParityShardCount {
				c.waitForSyncedEpoch(c.tables[0])
			}
			failWrites(faulty[:test.failedDiskCount]...)
			stopServers(faulty[test.failedDiskCount+test.cutCount:]...)
			err := c.tables[0].Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 1})
			require.ErrorIs(t, err, errcode.Unavailable)
			require.Equal(t, test.expectedReason, errcode.Convert(err).Reason)
		})
	}
}

func TestCoordinatorBlamesTheVolumeIfMostDisksFail(t *testing.T) {
	c := startParallelTest(t)
	failWrites(c.tables[clustermap.ParityShardCount:clustermap.ShardCount]...)
	require.ErrorIs(t, c.tables[0].Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 1}), errcode.NoQuorum)
}

func TestCoordinatorTellsHungDisksFromLinksThatPassOnlyPolls(t *testing.T) {
	t.Parallel()
	for name, expectedReason := range map[string]errcode.Reason{"hung disks": errcode.NoQuorum, "lost rounds": ""} {
		t.Run(name, func(t *testing.T) {
			c := startParallelTest(t)
			for _, table := range c.tables[clustermap.QuorumSize-1 : clustermap.ShardCount] {
				if expectedReason == errcode.NoQuorum {
					getFS(table).SetHook(func(memfs.Operation, string) error {
						<-t.Context().Done()
						return syscall.EIO
					})
					continue
				}
				protocol.StoreTombstones.Handle(table.node.Server, func(context.Context, *transport.Call, *[]protocol.TombstoneRequest) (*[]protocol.TombstoneResult, error) {
					<-t.Context().Done()
					return nil, errClosed
				})
			}
			require.False(t, c.readIsDeleted(c.tables[0], testPhoto))
			err := c.tables[0].Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 1})
			require.ErrorIs(t, err, errcode.Unavailable)
			require.Equal(t, expectedReason, errcode.Convert(err).Reason)
		})
	}
}

func TestRepeatedDeleteOutlastsTheBatchThatItJoins(t *testing.T) {
	c := startParallelTest(t)
	faulty := c.tables[clustermap.QuorumSize-1 : clustermap.ShardCount]
	failWrites(faulty...)
	deletePhoto := func() error {
		return c.tables[0].Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 1})
	}
	repeatResult := make(chan error, 1)
	time.AfterFunc(readbarrier.QuorumTimeout-time.Second, func() { repeatResult <- deletePhoto() })
	require.ErrorIs(t, deletePhoto(), errcode.NoQuorum)
	getFS(faulty[0]).SetHook(nil)
	require.NoError(t, <-repeatResult)
	require.True(t, c.readIsDeleted(c.tables[1], testPhoto))
}
