package bulk

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	firstRetryDelay = 100 * time.Millisecond
	// maxBackoffStepCount is the number of times that the delay is multiplied by 4.
	maxBackoffStepCount = 3
)

// getRetryDelay returns the randomized delay after attemptCount failures.
func getRetryDelay(attemptCount int) time.Duration {
	delay := firstRetryDelay << (2 * min(attemptCount-1, maxBackoffStepCount))
	return delay - rand.N(delay/2)
}

// isRetryable excludes a full cluster, which needs an operator.
func isRetryable(err error) bool { return isOutage(err) && !errors.Is(err, errcode.OutOfSpace) }

// retryRequest repeats a request of b to the cluster while its failure may be temporary.
//
// A command with one item is not retried, because its caller waits. Neither is any request after one has exhausted
// its retries: the command must then be repeated anyway, and each photo of an unreadable volume would stall a worker.
func retryRequest[Result any](b *Batch, request func() (Result, error)) (Result, error) {
	result, err := request()
	deadline := time.Now().Add(b.retryWindow)
	for attemptCount := 1; isRetryable(err) && b.startedCount.Load() > 1 && !b.hasExhaustedRetries.Load(); attemptCount++ {
		if !time.Now().Before(deadline) || !wait.Sleep(b.StopContext, getRetryDelay(attemptCount)) {
			b.hasExhaustedRetries.Store(true)
			break
		}
		result, err = request()
	}
	return result, err
}

// requestPhoto is retryRequest for the stored photo with id.
func requestPhoto[Result any](ctx context.Context, b *Batch, id client.ID, request func(context.Context, client.ID) (Result, error)) (result Result, err error) {
	if err := b.outages.checkVolume(id); err != nil {
		return result, err
	}
	startTime := time.Now()
	result, err = retryRequest(b, func() (Result, error) { return request(ctx, id) })
	if err == nil {
		b.outages.failedProbes.Delete(getVolume(id))
	}
	if errors.Is(err, errcode.Unavailable) && b.startedCount.Load() > 1 && b.StopContext.Err() == nil {
		return result, b.outages.classifyReadFailure(id, startTime, err, func(probeID client.ID) error {
			_, err := request(ctx, probeID)
			return err
		})
	}
	return result, attributeToVolume(id, startTime, err)
}
