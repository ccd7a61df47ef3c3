package ioscheduler

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMinimumRateOfARepairYieldsToCongestion(t *testing.T) {
	const ms = time.Millisecond
	for queueingDelay, expectedInterval := range map[time.Duration]time.Duration{0: 120 * ms, 25 * ms: 120 * ms, 60 * ms: 600 * ms, time.Minute: maxCongestedInterval} {
		synctest.Test(t, func(t *testing.T) {
			pacer := NewServerPacer()
			pacer.FollowQueueingDelay(func() time.Duration { return queueingDelay })
			pacer.foregroundEnd.Store(math.MaxInt64)
			require.Equal(t, expectedInterval, measureInterval(t, pacer, Repair, 50*ms, 0), "queueing delay %s", queueingDelay)
		})
	}
}
