package router_test

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// countAdmittedReads starts twice as many slow reads as a client has slots, while its timers are late by schedulingDelay.
// It returns the number of reads that have sent a request after 400 ms, before which none is hedged.
func countAdmittedReads(t *testing.T, slotCount int, schedulingDelay time.Duration) (admittedCount int) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.reader.DrainHedgeBudget()
		updateStates(f.Servers, func(state *servicetest.State) { state.DiskDelay = time.Second })
		ctx, cancel := context.WithCancel(t.Context())
		var reads sync.WaitGroup
		defer reads.Wait()
		defer cancel()
		initialCount := f.reader.GetCounters().RequestCount
		for index, endTime := 0, time.Now().Add(400*time.Millisecond); time.Now().Before(endTime); index++ {
			// Timers are exact under the fake clock, so these samples must outweigh those of the reads.
			for range 64 {
				f.reader.Planner().SchedulingDelay.RecordWakeup(time.Now().Add(-schedulingDelay))
			}
			if index < 2*slotCount {
				reads.Go(func() { _, _ = f.reader.Read(ctx, f.photos[0].ID) })
			}
			time.Sleep(50 * time.Millisecond / time.Duration(slotCount))
		}
		admittedCount = int(f.reader.GetCounters().RequestCount - initialCount)
	})
	return admittedCount
}

func TestClientWithoutCPUTimeAdmitsNoMoreReadsThanItHasSlots(t *testing.T) {
	slotCount := max(128, 16*runtime.GOMAXPROCS(0))
	require.Equal(t, 2*slotCount, countAdmittedReads(t, slotCount, 0), "reads that wait for slow servers must yield their slots")
	require.Equal(t, slotCount, countAdmittedReads(t, slotCount, 20*time.Millisecond))
}
