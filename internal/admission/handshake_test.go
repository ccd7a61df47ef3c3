package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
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
