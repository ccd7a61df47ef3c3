package peerhealth

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func TestDelayFollowsLatency(t *testing.T) {
	policy := NewPolicy()
	for _, step := range []struct{ latency, expectedDelay time.Duration }{
		{time.Millisecond, minDelay},
		{15 * time.Millisecond, delayFactor * 15 * time.Millisecond},
		{time.Minute, maxDelay},
	} {
		for range 1000 {
			policy.RecordSuccess(step.latency, 1000)
		}
		require.InEpsilon(t, step.expectedDelay, policy.getDelay(), 1.0/riseDivisor)
	}
}

func TestBudgetBoundsHedgeBytes(t *testing.T) {
	const size, readCount, requestsPerHedge = 300_000, 100_000, 10
	policy := NewPolicy()
	hedgeRequestCount := 0
	for range readCount {
		if policy.SpendBudget(requestsPerHedge, size) {
			hedgeRequestCount += requestsPerHedge
		}
		policy.RecordSuccess(time.Second, size)
	}
	require.InEpsilon(t, readCount/refundDivisor, hedgeRequestCount, 0.05)
}

func TestFanOutGrowsUntilAPeerAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prober := newInertProber(t)
		var callCount atomic.Int64
		call := func(ctx context.Context, _ transport.Peer) (int64, error) {
			index := callCount.Add(1)
			if index != 20 {
				<-ctx.Done()
			}
			return index, ctx.Err()
		}
		startTime := time.Now()
		for _, err := range FanOut(t.Context(), prober, make([]transport.Peer, 300), call) {
			if err == nil {
				break
			}
		}
		synctest.Wait()
		require.Equal(t, 2*batchInterval, time.Since(startTime))
		require.EqualValues(t, 1+4+16, callCount.Load())
	})
}

func TestSlowPeersDoNotMultiplyConcurrentFanOuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fanOutCount, peerCount = 1000, 300
		prober := newInertProber(t)
		var callCount atomic.Int64
		call := func(context.Context, transport.Peer) (int64, error) {
			defer time.Sleep(time.Second - time.Millisecond)
			return callCount.Add(1), nil
		}
		var group sync.WaitGroup
		for range fanOutCount {
			group.Go(func() {
				for _, err := range FanOut(t.Context(), prober, make([]transport.Peer, peerCount), call) {
					if err == nil {
						break
					}
				}
			})
		}
		group.Wait()
		time.Sleep(time.Second)
		require.EqualValues(t, fanOutCount+maxHedgingFanOutCount*(peerCount-1), callCount.Load())
	})
}

// newInertProber returns a prober that never probes the empty address.
func newInertProber(t *testing.T) *Prober {
	client := transport.NewClient(transport.ClientConfig{})
	t.Cleanup(client.Close)
	prober := NewProber(client)
	prober.active.Store("", nil)
	return prober
}

func TestTimeoutsRiseOnlyWhileMostRequestsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy := NewPolicy()
		recordRequests := func(slowMemberCount int) {
			for index := range 1400 {
				latency := time.Millisecond
				if index%14 < slowMemberCount {
					latency = time.Second
				}
				policy.RecordSuccess(latency, 1000)
			}
		}
		recordRequests(4)
		require.Equal(t, maxProbeDelay, policy.GetOutlierDelay())
		require.Less(t, policy.GetStallTimeout(), maxProbeDelay)
		recordRequests(14)
		require.InEpsilon(t, stallFactor*time.Second, policy.GetStallTimeout(), 0.1)
		require.InEpsilon(t, outlierFactor*time.Second, policy.GetOutlierDelay(), 0.1)
		time.Sleep(sampleLifetime)
		require.Less(t, policy.GetStallTimeout(), maxProbeDelay)
	})
}

func TestSilenceTimeoutRisesOnlyWhileMostServersAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prober := newInertProber(t)
		for _, address := range []string{"a", "b", "a", "c", "d", "e"} {
			require.Equal(t, minSilenceTimeout, prober.GetSilenceTimeout())
			prober.roundTrips.recordRoundTrip(address, 300*time.Millisecond)
			time.Sleep(PollInterval)
		}
		require.Equal(t, maxSilenceTimeout, prober.GetSilenceTimeout())
		time.Sleep(sampleLifetime)
		require.Equal(t, minSilenceTimeout, prober.GetSilenceTimeout())
	})
}

func TestSilenceTimeoutRisesWithFifthSlowServer(t *testing.T) {
	for slowCount, expectedTimeout := range map[int]time.Duration{4: minSilenceTimeout, 5: maxSilenceTimeout} {
		prober := NewProber(nil)
		for index := range 300 {
			roundTrip := time.Millisecond
			if index < slowCount {
				roundTrip = 300 * time.Millisecond
			}
			prober.roundTrips.recordRoundTrip(strconv.Itoa(index), roundTrip)
		}
		require.Equal(t, expectedTimeout, prober.GetSilenceTimeout(), "%d slow servers", slowCount)
	}
}
