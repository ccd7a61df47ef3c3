package mainjob

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/maptransfer"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// maxCancelledCount is less than one server's share of the photos, so hedging around an old owner exceeds it.
const maxCancelledCount = 6

// verifyDirectReads checks that the readCount reads of readAll succeed now, and that ReadBound after changeTime each
// gets a reply from its owner and needs no coordinator. An owner that is merely slow replies in spite of the hedge,
// unless the cancellation reaches it first. readAll must be sequential, because a read bypasses an owner at which another is late.
func verifyDirectReads(t *testing.T, cluster *harness.Cluster, changeTime time.Time, readCount int, readAll func()) {
	sumCounter := func(name string) int { return int(cluster.SumCounter(name, cluster.Servers()...)) }
	readAll()
	time.Sleep(time.Until(changeTime.Add(harness.ReadBound)))
	degradedCount, directCount := sumCounter("bellstore_degraded_reads_total"), sumCounter("bellstore_direct_replies_total")
	readAll()
	require.Equal(t, degradedCount, sumCounter("bellstore_degraded_reads_total"))
	cluster.WaitUntil(func() error {
		if replyCount := sumCounter("bellstore_direct_replies_total") - directCount; replyCount < readCount-maxCancelledCount {
			return fmt.Errorf("owners replied to %d of %d reads", replyCount, readCount)
		}
		return nil
	})
}

func TestAllFourteenShardsMove(t *testing.T) {
	cluster, photos := startSealedCluster(t, localcluster.Config{ServerCount: 28})
	formerMembers := cluster.ListMembers(photos[0])
	for shardIndex, target := range cluster.ListServersExcept(formerMembers...) {
		cluster.MoveShard(photos[0], shardIndex, target)
	}
	require.ElementsMatch(t, cluster.ListServersExcept(formerMembers...), cluster.ListMembers(photos[0]))
	expected := cluster.SumCounter("bellstore_master_lookups_total", cluster.Masters()...)
	verifyDirectReads(t, cluster, time.Now(), 2*len(photos), func() {
		for index, photo := range photos {
			require.NoError(t, cluster.CheckClientRead(cluster.Client, photo))
			require.NoError(t, cluster.CheckHTTPRead(formerMembers[index%len(formerMembers)], photo))
		}
	})
	require.Equal(t, expected, cluster.SumCounter("bellstore_master_lookups_total", cluster.Masters()...))
}

func TestAllMembersChangeAddressWithNoMaster(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"new", "swapped"} {
		t.Run(name, func(t *testing.T) {
			cluster, photos := startSealedCluster(t, localcluster.Config{})
			members := cluster.ListMembers(photos[0])
			cluster.KillNodes(slices.Concat(cluster.Masters(), members)...)
			addresses := make([]string, len(members))
			for index := range members {
				addresses[index] = members[(index+1)%len(members)].Address
				if name == "new" {
					var err error
					addresses[index], err = cluster.AllocateAddress()
					require.NoError(t, err)
				}
			}
			for index, member := range members {
				require.NoError(t, cluster.RestartAt(member, addresses[index]))
			}
			changeTime := time.Now()
			require.NoError(t, cluster.CheckClientRead(cluster.Client, photos[0]))
			cluster.WaitForNodes(members...)
			cluster.VerifyPhotos(cluster.Servers()...)
			verifyDirectReads(t, cluster, changeTime, 3*len(photos), func() {
				coldClient, servers := cluster.NewClient(cluster.Endpoints()...), cluster.Servers()
				for index, photo := range photos {
					require.NoError(t, cluster.CheckClientRead(cluster.Client, photo))
					require.NoError(t, cluster.CheckClientRead(coldClient, photo))
					require.NoError(t, cluster.CheckHTTPRead(servers[index%len(servers)], photo))
				}
			})
		})
	}
}

func TestCacheWithWrongEntriesAtAHigherEpoch(t *testing.T) {
	cluster, photos := startSealedCluster(t, localcluster.Config{})
	connections := transport.NewClient(transport.ClientConfig{})
	defer connections.Close()
	snapshot, _, err := maptransfer.FetchDelta(t.Context(), connections, protocol.GetMap, transport.Peer{Address: cluster.Servers()[0].Address}, clustermap.Cursor{})
	require.NoError(t, err)
	wrongServers := slices.Clone(snapshot.Servers)
	for index := range wrongServers {
		wrongServers[index].Address = snapshot.Servers[(index+1)%len(wrongServers)].Address
		wrongServers[index].Version++
	}
	misledReader := router.New(router.Config{Transport: connections, Bootstrap: cluster.Endpoints})
	for _, placement := range snapshot.Placements {
		slices.Reverse(placement.Members[:])
		placement.Epoch.Incarnation++
		placement.Generation++
		misledReader.Routes().OverwriteRoute(&clustermap.Route{Placement: placement, Servers: wrongServers})
	}

	expected := cluster.SumCounter("bellstore_master_lookups_total", cluster.Masters()...)
	verifyDirectReads(t, cluster, time.Now(), len(photos), func() {
		for _, photo := range photos {
			id, err := photoid.Parse(photo.ID.String())
			require.NoError(t, err)
			require.NoError(t, photo.CheckRead(func() ([]byte, error) {
				result, err := misledReader.Read(t.Context(), id)
				if err != nil {
					return nil, err
				}
				return result.Content, nil
			}))
		}
	})
	require.Equal(t, expected, cluster.SumCounter("bellstore_master_lookups_total", cluster.Masters()...))
}
