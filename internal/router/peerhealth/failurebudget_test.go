package peerhealth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailureBudgetLimitsOnlyFailedAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewFailureBudget(2, 1)
		for range 100 {
			require.True(t, budget.StartAttempt())
			budget.RefundAttempt()
		}
		require.True(t, budget.StartAttempt())
		require.True(t, budget.StartAttempt())
		require.False(t, budget.StartAttempt())
		time.Sleep(time.Second)
		require.True(t, budget.StartAttempt())
		require.False(t, budget.StartAttempt())
	})
}
