package ioscheduler

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTransfersOfAStepTakeTurnsBesideReads(t *testing.T) {
	const transferCount = 10
	for name, test := range map[string]struct {
		hasReads                           bool
		diskCount                          int
		transferDuration, expectedDuration time.Duration
	}{
		"idle server":        {false, 1, time.Millisecond, time.Millisecond},
		"one disk":           {true, 1, time.Millisecond, 5 * time.Millisecond},
		"dense server":       {true, 12, time.Millisecond, time.Millisecond},
		"unresponsive peers": {true, 1, time.Second, time.Second + 4*maxSlotDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			pacer, ctx, startTime := NewServerPacer(), WithJobClass(t.Context(), Repair), time.Now()
			if pacer.SetDiskCount(test.diskCount); test.hasReads {
				pacer.RecordForeground(0)
			}
			var transfers sync.WaitGroup
			for range transferCount {
				transfers.Go(func() {
					if finish, err := pacer.StartTransfer(ctx); assert.NoError(t, err) {
						time.Sleep(test.transferDuration)
						finish()
					}
				})
			}
			transfers.Wait()
			require.Equal(t, test.expectedDuration, time.Since(startTime), name)
		})
	}
}
