package journalsync

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// maxPollCount bounds the polls among the calls to an unresponsive member.
const maxPollCount = 10

// startWithUnresponsiveMember returns a coordinator with 8 live peers and an unresponsive one.
func startWithUnresponsiveMember(t *testing.T) (coordinator *Table, countCalls func() int) {
	t.Parallel()
	c := startCluster(t, 14, newMemoryFS)
	unresponsive, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = unresponsive.Close() })
	stopServers(c.tables[9:]...)
	moved := c.tables[9].node.Self()
	moved.Address = unresponsive.Addr().String()
	moved.Version++
	c.tables[0].node.Map.MergeServers(moved)
	// The other members probe the unresponsive one too. They keep its closed address, so that only the coordinator's calls are counted.
	closed := c.tables[9].node.Self()
	closed.Version = moved.Version + 1
	for _, table := range c.tables[1:9] {
		table.node.Map.MergeServers(closed)
	}
	return c.tables[0], func() (callCount int) {
		require.Equal(t, moved.Address, c.tables[0].node.GetPeer(moved.ID).Address)
		// The listener never replied, so each call left one connection in its backlog.
		require.NoError(t, unresponsive.SetDeadline(time.Now().Add(time.Second)))
		for connection, err := unresponsive.Accept(); err == nil; connection, err = unresponsive.Accept() {
			t.Cleanup(func() { _ = connection.Close() })
			callCount++
		}
		require.Positive(t, callCount)
		return callCount
	}
}

func TestDeleteBoundsItsCallsToUnresponsiveMembers(t *testing.T) {
	const maxCallCount = 3
	coordinator, countCalls := startWithUnresponsiveMember(t)
	require.ErrorIs(t, coordinator.Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 1}), errcode.Unavailable)
	require.LessOrEqual(t, countCalls(), maxCallCount+maxPollCount)
}

func TestRepeatedRoundsWaitForTheReplyOfASlowMember(t *testing.T) {
	const deleteCount = 30
	coordinator, countCalls := startWithUnresponsiveMember(t)
	startTime := time.Now()
	for key := range photoid.Key(deleteCount) {
		coordinator.StartDelete(photoid.ID{Volume: testVolume, Key: key}, 1)
	}
	time.Sleep(resendInterval / 2)
	stopServers(coordinator)
	maxCallCount := deleteCount * int(1+time.Since(startTime)/resendInterval)
	require.LessOrEqual(t, countCalls(), maxCallCount+maxPollCount)
}

func TestOnlyAMemberThatHasNotConfirmedGetsARepeatAtOnce(t *testing.T) {
	placement := &clustermap.Placement{Epoch: clustermap.Epoch{Counter: 1}}
	first, repeat := readbarrier.BatchRound{Round: &readbarrier.Round{Placement: placement}}, readbarrier.BatchRound{Round: &readbarrier.Round{Placement: placement, IsRepeat: true}}
	for epoch, isExpectedDue := range map[clustermap.Epoch]bool{placement.Epoch: false, {}: true} {
		calls := memberCalls{unsentRounds: []readbarrier.BatchRound{repeat}, isInFlight: true, resendTime: time.Now().Add(time.Hour)}
		calls.recordReply(roundReply{rounds: []readbarrier.BatchRound{first}, response: &protocol.TombstoneResponse{Epoch: epoch}})
		require.Equal(t, isExpectedDue, calls.isCallDue())
		calls.unsentRounds = append(calls.unsentRounds, first)
		require.True(t, calls.isCallDue())
	}
}

func TestBatchesOfAllVolumesShareTheCallsToAMember(t *testing.T) {
	const volumeCount, deleteCount = 30, 100
	c, calls := startParallelTest(t), make(chan []protocol.TombstoneRequest)
	protocol.StoreTombstones.Handle(c.tables[1].node.Server, func(_ context.Context, _ *transport.Call, requests *[]protocol.TombstoneRequest) (*[]protocol.TombstoneResult, error) {
		select {
		case calls <- *requests:
		case <-t.Context().Done():
		}
		return nil, errClosed
	})
	// The queue is locked, so that every batch is complete when the first starts.
	d := c.tables[0].deletes
	d.mutex.Lock()
	for volume := range clustermap.VolumeID(volumeCount) {
		placement := new(*c.placement)
		placement.Volume += volume
		for key := range photoid.Key(deleteCount) {
			d.addDelete(placement, readbarrier.DeleteTarget{ID: photoid.ID{Volume: placement.Volume, Key: key}})
		}
	}
	d.mutex.Unlock()
	requests := <-calls
	require.Len(t, requests, volumeCount)
	require.Len(t, requests[0].Tombstones, deleteCount*tombstone.EncodedSize)
}

func TestHungVolumeFailsNoDeleteThatSharesItsCalls(t *testing.T) {
	const hungVolume = testVolume + 1
	c := startParallelTest(t)
	healthy := c.placement
	c.commitEpoch(func(placement *clustermap.Placement) { placement.Volume = hungVolume })
	c.waitForSyncedEpoch(c.tables[:clustermap.ShardCount]...)
	isHung := func(request protocol.TombstoneRequest) bool { return request.Route.Placement.Volume == hungVolume }
	for _, table := range c.tables[9:] {
		protocol.StoreTombstones.Handle(table.node.Server, func(ctx context.Context, call *transport.Call, requests *[]protocol.TombstoneRequest) (*[]protocol.TombstoneResult, error) {
			if slices.ContainsFunc(*requests, isHung) {
				<-t.Context().Done()
			}
			return table.handleStoreTombstones(ctx, call, requests)
		})
	}
	d := c.tables[0].deletes
	d.mutex.Lock()
	failing, succeeding := d.addDelete(c.placement, readbarrier.DeleteTarget{ID: photoid.ID{Volume: hungVolume}}), d.addDelete(healthy, readbarrier.DeleteTarget{ID: testPhoto})
	d.mutex.Unlock()
	<-failing.done
	require.ErrorIs(t, failing.err, errcode.Unavailable)
	<-succeeding.done
	require.NoError(t, succeeding.err)
}
