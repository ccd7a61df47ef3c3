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

	"github.com/bellhaven-photos/bellstore/internal/errcode"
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

func TestCongestionWindowFollowsTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := New(t.Context(), ignoreProbe).GetPeer(address)
		fillWindow := func(delay time.Duration) (callCount int) {
			for recordDelays(peer, delay, 200); peer.tryAcquireSlot(); {
				callCount++
			}
			return callCount
		}
		require.Equal(t, 3, fillWindow(maxQueuedDelay*2/5))
		require.ErrorIs(t, peer.AcquireSlot(t.Context(), time.Time{}), errcode.Overloaded)

		time.AfterFunc(maxQueuedDelay/2, peer.ReleaseSlot)
		require.Zero(t, fillWindow(maxQueuedDelay*2/5))
		require.NoError(t, peer.AcquireSlot(t.Context(), time.Time{}))
		require.InDelta(t, 100-3, fillWindow(maxQueuedDelay/100), 1)
	})
}

func TestWaitForTheWindowLeavesTimeForTheReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := New(t.Context(), ignoreProbe).GetPeer(address)
		require.True(t, peer.tryAcquireSlot())
		peer.RecordRequest()
		time.Sleep(maxQueuedDelay)
		measureWait := func(deadline time.Time) time.Duration {
			startTime := time.Now()
			require.ErrorIs(t, peer.AcquireSlot(t.Context(), deadline), errcode.Overloaded)
			return time.Since(startTime)
		}
		require.Equal(t, time.Second, measureWait(time.Time{}))
		require.Equal(t, 1500*time.Millisecond, measureWait(time.Now().Add(2*time.Second)))
		require.Equal(t, 300*time.Millisecond, measureWait(time.Now().Add(600*time.Millisecond)))
		require.Zero(t, measureWait(time.Now().Add(-time.Second)))
	})
}

func TestRepliesThatEndASilenceCountAsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := New(t.Context(), ignoreProbe)
		peer := table.GetPeer(address)
		sendTime := peer.RecordRequest()
		peer.markSilent()
		time.Sleep(maxQueuedDelay * 2 / 5)
		for range 100 {
			peer.RecordReply()
			peer.RecordDelay(sendTime)
		}
		for range 3 {
			require.True(t, peer.tryAcquireSlot())
		}
		require.False(t, peer.tryAcquireSlot())
		require.Positive(t, table.EstimateCompletion("", 0))
	})
}

func TestPausedPeerGetsFewCallsAndRecoversItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := New(t.Context(), ignoreProbe).GetPeer(address)
		var sendTimes []time.Duration
		for range 3000 {
			if peer.tryAcquireSlot() {
				sendTimes = append(sendTimes, peer.RecordRequest())
			}
			time.Sleep(time.Millisecond)
		}
		require.Len(t, sendTimes, 32, "the square root of the calls per maxQueuedDelay")
		require.ErrorIs(t, peer.AcquireSlot(t.Context(), time.Time{}), errcode.Overloaded)
		peer.markSilent()
		require.ErrorIs(t, peer.AcquireSlot(t.Context(), time.Time{}), errcode.Unreachable)

		for _, sendTime := range sendTimes {
			peer.RecordDelay(sendTime)
			peer.ReleaseSlot()
		}
		for range 50 {
			require.NoError(t, peer.AcquireSlot(t.Context(), time.Time{}))
			sendTime := peer.RecordRequest()
			time.Sleep(time.Millisecond)
			peer.RecordDelay(sendTime)
			peer.ReleaseSlot()
		}
		for range 100 {
			require.True(t, peer.tryAcquireSlot())
		}
	})
}

func TestRequestLostInAPartitionDoesNotCloseTheWindowAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := New(t.Context(), ignoreProbe)
		peer := table.GetPeer(address)
		require.True(t, peer.tryAcquireSlot())
		peer.RecordRequest()
		time.Sleep(5 * time.Second)
		peer.markSilent()
		require.False(t, peer.tryAcquireSlot())

		peer.RecordReply()
		for range 4 {
			require.True(t, peer.tryAcquireSlot())
		}
		require.False(t, peer.tryAcquireSlot())
		require.Equal(t, minSilenceTimeout, table.EstimateCompletion(address, 0))
	})
}

func TestEndOfASilenceAdmitsTheCallsThatWaitForTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := New(t.Context(), ignoreProbe).GetPeer(address)
		require.True(t, peer.tryAcquireSlot())
		peer.RecordRequest()
		time.Sleep(5 * time.Second)
		peer.markSilent()
		results := make(chan error, 3)
		for range cap(results) {
			go func() { results <- peer.AcquireSlot(t.Context(), time.Time{}) }()
		}
		synctest.Wait()
		require.Empty(t, results)

		replyTime := time.Now()
		peer.RecordReply()
		for range cap(results) {
			require.NoError(t, <-results)
		}
		require.Zero(t, time.Since(replyTime))
	})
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
		time.Sleep(halfLife)
		require.Equal(t, time.Second/sampleDivisor/2, table.EstimateCompletion(address, 0))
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
		time.Sleep(5 * halfLife)
		require.Equal(t, minSilenceTimeout, table.GetSilenceTimeout("13"))
	})
}

func TestOnlyAPeerThatSendsNoByteBecomesSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := New(t.Context(), ignoreProbe)
		changed := table.Changed()
		require.True(t, table.Watch("busy"))
		require.True(t, table.Watch("paused"))
		require.False(t, table.Watch("paused"), "one probe runs at a time")
		time.Sleep(minSilenceTimeout - time.Millisecond)
		table.GetPeer("busy").RecordBytes()
		<-changed
		synctest.Wait()
		require.True(t, table.IsSilent("paused"))
		require.False(t, table.IsSilent("busy"))
		require.False(t, table.Watch("busy"), "recent bytes replace a probe")

		changed = table.Changed()
		table.GetPeer("paused").RecordReply()
		<-changed
		require.False(t, table.IsSilent("paused"))
	})
}

func TestRefusedProbeIsNoSilenceDurationAndProbesEndWithTheEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeCount atomic.Int64
		table := New(t.Context(), func(context.Context, string) error {
			probeCount.Add(1)
			return syscall.ECONNREFUSED
		})
		table.Watch(address)
		time.Sleep(time.Second)
		require.True(t, table.IsSilent(address))
		require.Zero(t, table.GetSilenceDuration(address))
		table.RemoveUnused()
		table.RemoveUnused()
		probeCount.Store(0)
		time.Sleep(time.Minute)
		require.Zero(t, probeCount.Load())
	})
}
