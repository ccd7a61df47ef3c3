package journalsync

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/datagram"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/test/memnet"
)

const simulatedReadCount = 200

// runSimulatedCluster calls test with the 14 members of testVolume, on network and under a fake clock.
func runSimulatedCluster(t *testing.T, network *memnet.Network, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		c := &testCluster{t: t, placement: &clustermap.Placement{Volume: testVolume, Epoch: clustermap.Epoch{Incarnation: 3}}}
		for index := range clustermap.ShardCount {
			machine := network.AddMachine(fmt.Sprintf("server%d:1", index), 1e9)
			table, err := Open(nodetest.StartOnNetwork(t, machine.Listen(), transport.ClientConfig{DialContext: machine.Dial}, newMemoryFS(), clustermap.NewMap()))
			require.NoError(t, err)
			go table.Run(t.Context())
			c.tables = append(c.tables, table)
		}
		for _, table := range c.tables {
			c.copyAddresses(table.node.Map)
		}
		c.commitEpoch(c.assignMembers)
		time.Sleep(5 * time.Second)
		test(t, c)
	})
}

// countTCPPolls runs simulatedReadCount reads on the first server, all of which must pass their barrier.
func (c *testCluster) countTCPPolls() (pollCount int, maxDuration time.Duration) {
	reader := c.tables[0]
	initialCount := testutil.ToFloat64(reader.metrics.tcpPolls)
	for range simulatedReadCount {
		startTime := time.Now()
		require.NoError(c.t, reader.WaitForReadBarrier(c.t.Context(), reader.StartReadBarrier(testVolume)))
		maxDuration = max(maxDuration, time.Since(startTime))
		time.Sleep(10 * time.Millisecond)
	}
	return int(testutil.ToFloat64(reader.metrics.tcpPolls) - initialCount), maxDuration
}

func TestReadsUseTCPOnlyWhileAFirewallDropsDatagrams(t *testing.T) {
	network, isBlocked := memnet.New(), func(_, _ string) bool { return true }
	network.FilterDatagrams(isBlocked)
	runSimulatedCluster(t, network, func(t *testing.T, c *testCluster) {
		for _, latencyLimit := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond} {
			pollCount, maxDuration := c.countTCPPolls()
			require.GreaterOrEqual(t, pollCount, (clustermap.ReadQuorumSize-1)*simulatedReadCount)
			require.Less(t, maxDuration, latencyLimit)

			network.FilterDatagrams(nil)
			c.countTCPPolls()
			pollCount, _ = c.countTCPPolls()
			require.Less(t, pollCount, clustermap.ShardCount)
			network.FilterDatagrams(isBlocked)
		}
	})
}

// TCP's retransmissions once failed such reads (K150).
func TestBareReadQuorumSyncsOverALossyLink(t *testing.T) {
	network, random := memnet.New(), rand.New(rand.NewPCG(1, 1))
	runSimulatedCluster(t, network, func(t *testing.T, c *testCluster) {
		stopServers(c.tables[clustermap.QuorumSize:]...)
		// Another address book ends the contact, so each read needs all of the remaining members.
		c.tables[0].node.Map.MergeServers(clustermap.Server{ID: 1, Version: 1})
		time.Sleep(5 * time.Second)
		lossy := c.tables[1]
		network.FilterDatagrams(func(sender, receiver string) bool {
			address := lossy.node.Self().Address
			return (sender == address || receiver == address) && random.IntN(5) == 0
		})
		protocol.Sync.Handle(lossy.node.Server, func(ctx context.Context, call *transport.Call, request *protocol.SyncRequest) (*protocol.SyncResponse, error) {
			time.Sleep(1400 * time.Millisecond)
			return lossy.handleSync(ctx, call, request)
		})
		c.countTCPPolls()
	})
}

// The probes of the leader and the sources of a reconstruction need TCP.
func TestDatagramsDoNotHideThatAPeerRefusesTCP(t *testing.T) {
	runSimulatedCluster(t, memnet.New(), func(t *testing.T, c *testCluster) {
		stopServers(c.tables[clustermap.QuorumSize:]...)
		peers, refusing := c.tables[0].node.Client.Peers, c.tables[1].node
		refusing.Server.Drain()
		peers.MarkFailed(refusing.Self().Address)
		c.countTCPPolls()
		require.True(t, peers.IsUnresponsive(refusing.Self().Address))
		require.Greater(t, peers.GetQuietDuration(refusing.Self().Address), time.Second)
		require.Less(t, peers.GetProcessQuietDuration(refusing.Self().Address), time.Second)
	})
}

func TestAnsweringADigestPollAllocatesNothing(t *testing.T) {
	c := startCluster(t, clustermap.ShardCount, newMemoryFS)
	poller, handler := c.tables[0].node.Self(), &digestPollHandler{Table: c.tables[1]}
	poll := protocol.DigestPoll{Volumes: []protocol.VolumeDigest{{Volume: testVolume}}}
	request, scratch := &datagram.Message{Sender: poller.ID, SenderVersion: poller.Version, Payload: poll.AppendTo(nil)}, make([]byte, datagram.MaxPayloadSize)
	require.Zero(t, testing.AllocsPerRun(10000, func() { handler.AnswerRequest(scratch[:0], request) }))
	require.NotZero(t, handler.poll.Volumes[0].Digest)
}

func TestLateTimerYieldsOnceBeforeItHedges(t *testing.T) {
	network := memnet.New()
	runSimulatedCluster(t, network, func(t *testing.T, c *testCluster) {
		c.countTCPPolls()
		network.FilterDatagrams(func(_, _ string) bool { return true })
		reader := c.tables[0]
		reader.StartReadBarrier(testVolume)
		pollCount := testutil.ToFloat64(reader.metrics.polls)
		// The timer of a stalled process fires late.
		reader.syncTimer.Reset(10 * time.Millisecond)
		time.Sleep(10*time.Millisecond + replyYieldDuration/2)
		require.Equal(t, pollCount, testutil.ToFloat64(reader.metrics.polls))
		time.Sleep(replyYieldDuration)
		require.Greater(t, testutil.ToFloat64(reader.metrics.polls), pollCount)
	})
}
