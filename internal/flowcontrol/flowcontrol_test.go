package flowcontrol_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/flowcontrol"
)

func TestIdleTimeoutCountsFromTheLastProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, recordProgress, cancel := flowcontrol.WithIdleTimeout(t.Context(), time.Second)
		defer cancel()
		for range 10 {
			time.Sleep(900 * time.Millisecond)
			recordProgress()
		}
		progressTime := time.Now()
		<-ctx.Done()
		require.Equal(t, time.Second, time.Since(progressTime))
		require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
	})
}

func TestConcurrencyFollowsTheRate(t *testing.T) {
	const maxCount, step = 64, 10 * time.Millisecond
	for name, link := range map[string]struct{ totalRate, connectionRate, size, minCount, maxCount int }{
		"a slow link":                   {10 * flowcontrol.MinTransferRate, 1 << 30, 300_000, 8, 13},
		"slow connections":              {1 << 30, 2 * flowcontrol.MinTransferRate, 300_000, maxCount, maxCount},
		"small transfers":               {1 << 30, 10_000, 1000, maxCount, maxCount},
		"a link below the minimum rate": {flowcontrol.MinTransferRate / 2, 1 << 30, 300_000, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				window := &flowcontrol.Window{MaxCount: maxCount}
				var activeCount atomic.Int64
				var transfers sync.WaitGroup
				for range 2 * maxCount {
					transfers.Go(func() {
						for ctx.Err() == nil && window.Acquire(ctx) == nil {
							activeCount.Add(1)
							for remaining := link.size; remaining > 0 && ctx.Err() == nil; {
								time.Sleep(step)
								count := min(link.totalRate/int(activeCount.Load()), link.connectionRate) / int(time.Second/step)
								remaining -= count
								window.RecordBytes(count)
							}
							activeCount.Add(-1)
							window.Release(link.size)
						}
					})
				}
				time.Sleep(20*time.Second + step/2)
				assert.GreaterOrEqual(t, int(activeCount.Load()), link.minCount)
				assert.LessOrEqual(t, int(activeCount.Load()), link.maxCount)
				cancel()
				transfers.Wait()
				require.NoError(t, window.Acquire(t.Context()), "canceled waiters hold no slot")
			})
		})
	}
}
