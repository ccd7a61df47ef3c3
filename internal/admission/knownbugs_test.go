package admission

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

// sendReadsOnce returns the counter of the reads that succeed within timeout. Its clients do not try again.
func (s *modelServer) sendReadsOnce(rate int, duration, timeout time.Duration) *atomic.Int64 {
	successCount := new(atomic.Int64)
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second / time.Duration(rate)) {
		s.requests.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			if s.serveRead(ctx, 0) == nil && ctx.Err() == nil {
				successCount.Add(1)
			}
		})
	}
	return successCount
}

func TestOverloadWithLongTimeoutsKeepsHalfOfTheGoodput(t *testing.T) {
	const seconds = 5
	var normal, overloaded *atomic.Int64
	runModel(t, 0, func(s *modelServer) {
		normal = s.sendReadsOnce(peakRate/2, time.Second, maxReadWait)
		overloaded = s.sendReadsOnce(3*peakRate, seconds*time.Second, maxReadWait)
	})
	require.GreaterOrEqual(t, int(normal.Load()), peakRate/2)
	knownbug.ExpectFailure(t, "K985", func() error {
		if goodput := int(overloaded.Load()) / seconds; goodput < peakRate/2 {
			return fmt.Errorf("goodput is %d reads/s, expected half of the peak of %d", goodput, peakRate)
		}
		return nil
	})
}

func TestShortTimeoutsAfterAStallRefuseNoOtherRead(t *testing.T) {
	const duration, stallDuration, shortTimeoutRate = 3 * time.Second, 400 * time.Millisecond, 100
	countRefusedReads := func(otherClientTimeout time.Duration) int64 {
		var result *modelResult
		runModel(t, 0, func(s *modelServer) {
			s.addIdleConnections(peakRate)
			s.requests.Go(func() { s.useCPU(stallDuration) })
			s.requests.Go(func() { s.sendReadsOnce(shortTimeoutRate, duration, otherClientTimeout) })
			result = s.runOpenLoop(7*peakRate/10, duration, 0)
		})
		return result.failureCount.Load()
	}
	require.Zero(t, countRefusedReads(maxReadWait), "the load exceeds the capacity")
	refusalCount := countRefusedReads(150 * time.Millisecond)
	knownbug.ExpectFailure(t, "K986", func() error {
		if refusalCount > 0 {
			return fmt.Errorf("%d reads without a timeout were refused", refusalCount)
		}
		return nil
	})
}
