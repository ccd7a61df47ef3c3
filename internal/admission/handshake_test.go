package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakesArePacedOnlyInAnOverload(t *testing.T) {
	const handshakeCount = 1000
	runModel(t, clientTimeout, func(s *modelServer) {
		var handshakes sync.WaitGroup
		countStarts := func(duration time.Duration) int {
			var startCount atomic.Int64
			for range handshakeCount {
				handshakes.Go(func() {
					if s.controller.PaceHandshake(context.Background(), func() bool { return false }) {
						startCount.Add(1)
					}
				})
			}
			time.Sleep(duration)
			return int(startCount.Load())
		}
		require.Equal(t, handshakeCount, countStarts(time.Millisecond))
		s.requests.Go(func() { s.runOpenLoop(4*peakRate, 2*time.Second, 0) })
		time.Sleep(time.Second)
		require.Less(t, countStarts(time.Second), handshakeCount/5)
		endTime := time.Now()
		handshakes.Wait()
		require.Less(t, time.Since(endTime), time.Second, "idle CPUs must take the waiting handshakes")
	})
}

// startSheddingReads returns the slots of RoutedRead, which it has occupied.
func startSheddingReads(t *testing.T, controller *Controller) (slots []*Slot) {
	for range minSlotCount {
		slot, err := controller.Admit(context.Background(), RoutedRead)
		require.NoError(t, err)
		slots = append(slots, slot)
	}
	controller.queues[RoutedRead].startShedding(time.Now())
	return slots
}

func TestNewestHandshakeStartsFirstAndFewReadsKeepTheInterval(t *testing.T) {
	runModel(t, 0, func(s *modelServer) {
		startSheddingReads(t, s.controller)
		startTime, startedIndexes := time.Now(), make(chan int)
		for index := range 4 {
			go func() {
				s.controller.PaceHandshake(context.Background(), func() bool { return false })
				startedIndexes <- index
			}()
			synctest.Wait()
		}
		for _, expected := range []int{0, 3, 2, 1} {
			require.Equal(t, expected, <-startedIndexes)
		}
		require.Equal(t, 3*handshakeIntervalFactor*targetSocketDelay, time.Since(startTime))
	})
}

func TestNoReadWaitsInAnOverloadWhileHandshakesArrive(t *testing.T) {
	runModel(t, 0, func(s *modelServer) {
		slots := startSheddingReads(t, s.controller)
		refuseRead := func() error { return s.controller.RefuseRoutedRead(2*targetSocketDelay, func() bool { return true }) }
		require.NoError(t, refuseRead())
		s.controller.PaceHandshake(context.Background(), func() bool { return false })
		require.Error(t, refuseRead())
		slots[0].Release()
		require.NoError(t, refuseRead(), "a slot is free")
	})
}
