package hedge

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/transport"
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
		require.InEpsilon(t, step.expectedDelay, policy.GetDelay(), 1.0/riseDivisor)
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

func TestFanOutGrowsWhilePeersAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prober := NewProber(nil)
		prober.active.Store("", nil) // The peers have an empty address, which is thus never probed.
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
