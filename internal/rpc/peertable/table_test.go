package peertable

import (
	"context"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

const address = "server:1"

func ignoreProbe(ctx context.Context, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

func recordDelays(peer *Peer, delay time.Duration, count int) {
	for range count {
		peer.RecordDelay(peer.table.getTime() - delay)
	}
}

func TestEstimateGrowsUntilAReplyArrivesOrTheCallEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := New(t.Context(), ignoreProbe)
		peer := table.GetPeer(address)
		for range 2 {
			peer.RecordRequest()
			time.Sleep(time.Second)
		}
		require.Equal(t, 2*time.Second, table.EstimateCompletion(address, 0))
		recordDelays(peer, 0, 1)
		require.Zero(t, table.EstimateCompletion(address, 0))

		peer.StartCall()
		peer.RecordRequest()
		time.Sleep(time.Second)
		peer.FinishCall()
		time.Sleep(planner.HalfLife)
		require.Equal(t, time.Second/planner.SampleDivisor/2, table.EstimateCompletion(address, 0))
	})
}

func TestEstimateFollowsThePeersRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := New(t.Context(), ignoreProbe)
		for range 100 {
			table.GetPeer("fast").RecordBody(1e6, time.Millisecond)
			table.GetPeer("slow").RecordBody(1e6, 10*time.Millisecond)
		}
		require.InEpsilon(t, 2*time.Millisecond, table.EstimateCompletion("fast", 2e6), 0.01)
		require.InEpsilon(t, 20*time.Millisecond, table.EstimateCompletion("slow", 2e6), 0.01)
	})
}

func TestSilenceTimeoutRisesForASlowPeerOrASlowCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := New(t.Context(), ignoreProbe)
		recordRequests := func(slowCount int) {
			for index := range 1400 {
				delay := time.Millisecond
				if 13-index%14 < slowCount {
					delay = time.Second
				}
				recordDelays(table.GetPeer(strconv.Itoa(index%14)), delay, 1)
			}
		}
		recordRequests(4)
		require.Equal(t, minSilenceTimeout, table.GetSilenceTimeout("0"))
		require.Equal(t, maxSilenceTimeout, table.GetSilenceTimeout("13"))
		recordRequests(14)
		require.Equal(t, maxSilenceTimeout, table.GetSilenceTimeout("unknown"))
		time.Sleep(5 * planner.HalfLife)
		require.Equal(t, minSilenceTimeout, table.GetSilenceTimeout("13"))
	})
}

func TestOnlyAPeerThatSendsNoByteBecomesUnresponsive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := New(t.Context(), ignoreProbe)
		changed := table.Changed()
		require.True(t, table.StartProbe("busy"))
		require.True(t, table.StartProbe("paused"))
		require.False(t, table.StartProbe("paused"), "one probe runs at a time")
		time.Sleep(minSilenceTimeout - time.Millisecond)
		table.GetPeer("busy").RecordBytes()
		<-changed
		synctest.Wait()
		require.True(t, table.IsUnresponsive("paused"))
		require.False(t, table.IsUnresponsive("busy"))
		require.False(t, table.StartProbe("busy"), "recent bytes replace a probe")

		changed = table.Changed()
		table.GetPeer("paused").RecordReply()
		<-changed
		require.False(t, table.IsUnresponsive("paused"))
	})
}

func TestRefusedProbeIsNoSilenceDurationAndProbesEndWithTheEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeCount atomic.Int64
		table := New(t.Context(), func(context.Context, string) error {
			probeCount.Add(1)
			return syscall.ECONNREFUSED
		})
		table.StartProbe(address)
		time.Sleep(time.Second)
		require.True(t, table.IsUnresponsive(address))
		require.Zero(t, table.GetSilenceDuration(address))
		table.RemoveUnused()
		table.RemoveUnused()
		probeCount.Store(0)
		time.Sleep(time.Minute)
		require.Zero(t, probeCount.Load())
	})
}

func TestWatchedPeerIsProbedUntilItsCallsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table *Table
		var probeCount atomic.Int64
		table = New(t.Context(), func(context.Context, string) error {
			probeCount.Add(1)
			time.Sleep(time.Millisecond)
			table.GetPeer(address).RecordReply()
			return nil
		})
		table.GetPeer(address).StartCall()
		table.ProbeWhileCalling(address)
		time.Sleep(5*minSilenceTimeout - time.Millisecond)
		table.GetPeer(address).FinishCall()
		time.Sleep(time.Minute)
		require.EqualValues(t, 5, probeCount.Load())
	})
}

func TestSilenceTimeoutCountsTheDistanceOfAConnectedPeerOnce(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		table := New(t.Context(), ignoreProbe)
		recordDelays(table.GetPeer("connected"), roundTrip, 100)
		table.GetPeer("connected").RecordReply()
		require.Equal(t, roundTrip+minSilenceTimeout, table.GetSilenceTimeout("connected"))
		require.InEpsilon(t, silenceFactor*roundTrip, table.GetSilenceTimeout("unknown"), 0.1)
	})
}

func TestRangeIsOvertakenOnlyIfItWaitsInNoSharedQueue(t *testing.T) {
	for name, test := range map[string]struct {
		replyAge                               time.Duration
		hasOtherBody, hasOwnBytes, isOvertaken bool
	}{
		"a later request has a reply":       {replyAge: time.Millisecond, isOvertaken: true},
		"the link delays every request":     {replyAge: 2 * planner.MaxBackoff},
		"other bodies are ahead":            {replyAge: time.Millisecond, hasOtherBody: true},
		"its body stalls beside the others": {replyAge: time.Millisecond, hasOtherBody: true, hasOwnBytes: true, isOvertaken: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			table, transfer := New(t.Context(), ignoreProbe), &Transfer{StartTime: time.Now()}
			if test.hasOwnBytes {
				transfer.RecordStart(make([]byte, 2))
				transfer.RecordBytes(1)
			}
			time.Sleep(planner.MaxBackoff)
			if recordDelays(table.GetPeer("source"), test.replyAge, 1); test.hasOtherBody {
				table.GetPeer("source").RecordBody(1000, time.Millisecond)
			}
			require.Equal(t, test.isOvertaken, table.IsOvertaken("source", transfer), name)
		})
	}
}
