package faults

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestReconstructionStopsAfterADataShardMoves(t *testing.T) {
	t.Parallel()
	const readCount = 200
	v := startCluster(t, localcluster.Config{}).createSealedVolume()
	for _, slot := range []int{0, clustermap.DataShardCount - 1} {
		source, photos := v.listMembers()[slot], v.listLivePhotos(slot)
		stopReads := v.startReads(source)
		v.moveShard(slot, v.listNonMembers()[0])
		require.NoError(t, v.CheckClientRead(v.Client, photos[0]))
		time.Sleep(harness.ReadBound)
		stopReads()

		initialCount := v.countReconstructions()
		for index := range readCount / 2 {
			photo := photos[index%len(photos)]
			require.NoError(t, errors.Join(v.CheckClientRead(v.Client, photo), v.CheckHTTPRead(source, photo)))
		}
		require.Less(t, v.countReconstructions()-initialCount, 0.1*readCount, "only the hedges of slow reads may reconstruct")
	}
	v.verifyRecovery()
}

func TestReadsSucceedWhileManyShardsMoveAtOnce(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{ServerCount: 23}).createSealedVolume()
	for _, moveCount := range []int{5, 9} {
		stopReads := v.startReads(v.listMembers()[0])
		targets := v.listNonMembers()[:moveCount]
		v.moveShards(targets)
		stopReads()
		require.Equal(t, targets, v.listMembers()[:moveCount])
		v.verifyReads()
	}
	v.verifyRecovery()
}

func TestOldMapsWorkWithoutTheMapStream(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{ServerCount: 2*clustermap.ShardCount + 1}).createSealedVolume()
	nonMembers := v.listNonMembers()
	outdatedServer, targets := nonMembers[0], nonMembers[1:]
	v.Apply(v.Pause, outdatedServer)
	v.moveShards(targets)
	v.KillNodes(v.Masters()...)

	// The first request reaches the server before it can pull a map from a peer.
	stopReads := v.startLoad(requestInterval, func(index int) error {
		return v.CheckHTTPRead(outdatedServer, v.photos[(deletedCount+index)%photoCount])
	})
	time.Sleep(5 * requestInterval)
	v.Apply(v.Resume, outdatedServer)
	initialCount := v.Client.GetCounters().RedirectCount
	v.verifyReads()
	stopReads()
	require.Greater(t, v.Client.GetCounters().RedirectCount, initialCount)
	v.RestartNodes(v.Masters()...)
	v.verifyRecovery()
}

func TestReadsSurviveUnresponsiveAndReassignedAddresses(t *testing.T) {
	runCases(t, map[string]bool{"with a master": true, "with no master": false}, func(t *testing.T, hasMaster bool) {
		v := startCluster(t, localcluster.Config{}).createSealedVolume()
		// With 6 holders moved, reconstruction from the old addresses cannot succeed.
		holders, otherServer := v.listMembers()[:6], v.listNonMembers()[0]
		unresponsiveAddress, reassignedAddress := holders[0].Address, holders[1].Address
		if !hasMaster {
			v.KillNodes(v.Masters()...)
		}
		v.Apply(func(holder *localcluster.Node) error {
			address, err := v.AllocateAddress()
			require.NoError(t, err)
			return v.RestartAt(holder, address)
		}, holders...)
		var wasContacted atomic.Bool
		acceptConnections(t, unresponsiveAddress, func(net.Conn) {
			wasContacted.Store(true)
			<-t.Context().Done()
		})
		require.NoError(t, v.RestartAt(otherServer, reassignedAddress))
		v.WaitForNodes(v.Servers()...)

		v.verifyReads()
		require.True(t, wasContacted.Load())
		if !hasMaster {
			v.RestartNodes(v.Masters()...)
		}
		v.verifyRecovery()
	})
}
