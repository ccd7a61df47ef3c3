package wait

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryReturnsTheErrorOfTheLastAttempt(t *testing.T) {
	const window, interval = 5 * time.Second, 2 * time.Second
	for name, test := range map[string]struct {
		retryableCount, expectedCount int
		contextTimeout                time.Duration
	}{
		"final error":      {retryableCount: 1, expectedCount: 2, contextTimeout: time.Hour},
		"window has ended": {retryableCount: 100, expectedCount: 4, contextTimeout: time.Hour},
		"ctx has ended":    {retryableCount: 100, expectedCount: 1, contextTimeout: interval / 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), test.contextTimeout)
				defer cancel()
				attemptCount := 0
				err := Retry(ctx, window, interval, func() (bool, error) {
					attemptCount++
					return attemptCount <= test.retryableCount, fmt.Errorf("attempt %d", attemptCount)
				})
				require.EqualError(t, err, fmt.Sprintf("attempt %d", test.expectedCount))
			})
		})
	}
}
