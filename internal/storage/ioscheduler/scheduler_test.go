package ioscheduler

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// simulatedDisk runs as many operations at once as it has channels, in arrival order.
type simulatedDisk struct {
	*Scheduler
	channels    chan struct{}
	serviceTime time.Duration
	// counts holds the completed operations of each class.
	counts [classCount]atomic.Int64
}

func newSimulatedDisk(channelCount int, serviceTime time.Duration) *simulatedDisk {
	return &simulatedDisk{Scheduler: New(), channels: make(chan struct{}, channelCount), serviceTime: serviceTime}
}

func (d *simulatedDisk) runOperation(ctx context.Context, class Class) error {
	return d.Run(ctx, class, func() error {
		d.channels <- struct{}{}
		time.Sleep(d.serviceTime)
		<-d.channels
		d.counts[class].Add(1)
		return nil
	})
}

// offerLoad starts request every interval for duration, and waits for all of them.
func offerLoad(duration, interval time.Duration, request func()) {
	var requests sync.WaitGroup
	for range duration / interval {
		requests.Go(request)
		time.Sleep(interval)
	}
	requests.Wait()
}

// fillDevice starts minDepth reads, of which each call of finishRead ends one.
func fillDevice(t *testing.T, scheduler *Scheduler) (finishRead func()) {
	finished := make(chan struct{})
	t.Cleanup(func() { close(finished) })
	for range minDepth {
		go func() { _ = scheduler.Run(t.Context(), Read, func() error { <-finished; return nil }) }()
	}
	synctest.Wait()
	return func() { finished <- struct{}{} }
}

func TestWaitersStartInOrderOfRank(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New()
		finishRead := fillDevice(t, scheduler)
		started := make(chan Class)
		for _, class := range []Class{Repair, IndexRead, Read, RangeRead} {
			go func() { _ = scheduler.Run(t.Context(), class, func() error { started <- class; return nil }) }()
			time.Sleep(targetDuration / 2)
		}
		finishRead()
		require.Equal(t, []Class{RangeRead, Read, IndexRead, Repair}, []Class{<-started, <-started, <-started, <-started})
	})
}

func TestExpiredRequestDoesNotReachDevice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newSimulatedDisk(1, time.Millisecond)
		finishRead := fillDevice(t, disk.Scheduler)
		ctx, cancel := context.WithTimeout(t.Context(), queueTimeout/2)
		defer cancel()
		require.ErrorIs(t, disk.runOperation(ctx, Read), context.DeadlineExceeded)
		finishRead()
		require.ErrorIs(t, disk.runOperation(ctx, Read), context.DeadlineExceeded)
		require.Zero(t, disk.counts[Read].Load())
	})
}

func TestStalledDiskRefusesOnlyClientReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newSimulatedDisk(1, time.Millisecond)
		fillDevice(t, disk.Scheduler)
		require.ErrorIs(t, disk.runOperation(t.Context(), Read), errcode.Unavailable)
		require.NoError(t, disk.runOperation(t.Context(), Required))
		require.Zero(t, disk.counts[Read].Load())
	})
}

func TestSlowWritesLeaveDepthForReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newSimulatedDisk(1, time.Millisecond)
		require.NoError(t, disk.runOperation(t.Context(), Read))
		for range 2 * minDepth {
			go func() { _ = disk.Run(t.Context(), Required, func() error { <-t.Context().Done(); return nil }) }()
		}
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, disk.runOperation(t.Context(), Read))
		require.Equal(t, disk.serviceTime, time.Since(startTime))
	})
}

// A request costs a lookup and a read, so a disk that refused them at random would waste most of its lookups.
func TestOverloadedDiskKeepsGoodputAndServesRepair(t *testing.T) {
	const duration, serviceTime = time.Minute, 5 * time.Millisecond
	for _, loadFactor := range []time.Duration{2, 4} {
		synctest.Test(t, func(t *testing.T) {
			disk := newSimulatedDisk(1, serviceTime)
			ctx, stopRepair := context.WithTimeout(t.Context(), duration)
			defer stopRepair()
			time.AfterFunc(serviceTime, func() {
				for disk.runOperation(ctx, Repair) == nil && ctx.Err() == nil {
					time.Sleep(time.Microsecond)
				}
			})
			var overloadedCount atomic.Int64
			offerLoad(duration, 2*serviceTime/loadFactor, func() {
				err := disk.runOperation(t.Context(), IndexRead)
				if err == nil {
					err = disk.runOperation(t.Context(), Read)
				}
				if errcode.Classify(err) == errcode.Overloaded {
					overloadedCount.Add(1)
				}
			})
			readCount := disk.counts[Read].Load()
			t.Logf("load factor %d: %d reads, %d repair steps", loadFactor, readCount, disk.counts[Repair].Load())
			require.Greater(t, readCount, int64(duration/serviceTime/2*95/100))
			require.EqualValues(t, duration/serviceTime/2*loadFactor, readCount+overloadedCount.Load())
			require.GreaterOrEqual(t, disk.counts[Repair].Load(), int64(duration/time.Second))
		})
	}
}

func TestDepthGrowsOnParallelDevice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channelCount, serviceTime = 32, 10 * time.Millisecond
		disk := newSimulatedDisk(channelCount, serviceTime)
		offerLoad(10*time.Second, serviceTime/channelCount, func() { _ = disk.runOperation(t.Context(), Read) })
		require.Greater(t, disk.counts[Read].Load(), int64(10*time.Second/serviceTime*channelCount*95/100))
	})
}
