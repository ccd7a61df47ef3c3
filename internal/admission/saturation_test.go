package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// The CPU times of a modelServer are those of real processes, times 2.
const (
	requestCost    = 50 * time.Microsecond
	connectionCost = 400 * time.Microsecond
	stepCost       = 250 * time.Microsecond
	stepCount      = 4
	peakRate       = int(time.Second / (requestCost + stepCount*stepCost))
	clientTimeout  = 450 * time.Millisecond
	maxTryCount    = 8
)

// modelServer is an HTTP server with one CPU, whose run queue the process cannot see, and its clients.
type modelServer struct {
	controller *Controller
	requests   sync.WaitGroup
	// clientTimeout, unless zero, is the time after which a client closes its connection and tries again.
	clientTimeout time.Duration

	mutex               sync.Mutex
	idleTime            time.Time
	idleConnectionCount int
}

type modelResult struct{ successCount, failureCount atomic.Int64 }

func runModel(t *testing.T, clientTimeout time.Duration, scenario func(*modelServer)) {
	synctest.Test(t, func(*testing.T) {
		s := &modelServer{controller: New(Config{}), clientTimeout: clientTimeout, idleConnectionCount: 128}
		s.controller.handshakes.coreCount = 1
		scenario(s)
		s.requests.Wait()
	})
}

func (s *modelServer) useCPU(cost time.Duration) {
	s.mutex.Lock()
	delay := max(time.Until(s.idleTime), 0) + cost
	s.idleTime = time.Now().Add(delay)
	s.mutex.Unlock()
	time.Sleep(delay)
}

func (s *modelServer) addIdleConnections(count int) (isAvailable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAvailable = s.idleConnectionCount+count >= 0
	s.idleConnectionCount = max(s.idleConnectionCount+count, 0)
	return isAvailable
}

func (s *modelServer) serveRead(ctx context.Context, diskTime time.Duration) error {
	arrivalTime, cost := time.Now(), requestCost
	if !s.addIdleConnections(-1) {
		cost += connectionCost
	}
	s.useCPU(cost)
	slot, err := s.controller.AdmitAfter(ctx, RoutedRead, time.Since(arrivalTime))
	defer slot.Release()
	for step := 0; step < stepCount && err == nil && ctx.Err() == nil; step++ {
		time.Sleep(diskTime / stepCount)
		s.useCPU(stepCost)
	}
	if ctx.Err() == nil {
		s.addIdleConnections(1)
	} else {
		slot.RecordAbandonment()
	}
	return err
}

func (s *modelServer) readPhoto(result *modelResult, diskTime time.Duration) {
	for range maxTryCount {
		ctx, cancel := context.WithCancel(context.Background())
		if s.clientTimeout > 0 {
			time.AfterFunc(s.clientTimeout, cancel)
		}
		done := make(chan error, 1)
		s.requests.Go(func() { done <- s.serveRead(ctx, diskTime) })
		select {
		case err := <-done:
			if cancel(); err == nil {
				result.successCount.Add(1)
			} else {
				result.failureCount.Add(1)
			}
			return
		case <-ctx.Done():
			cancel()
		}
	}
	result.failureCount.Add(1)
}

func (s *modelServer) runOpenLoop(rate int, duration, diskTime time.Duration) *modelResult {
	result := new(modelResult)
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second / time.Duration(rate)) {
		s.requests.Go(func() { s.readPhoto(result, diskTime) })
	}
	return result
}

func TestCPUOverloadWithFailoverKeepsGoodputAndEndsWithTheLoad(t *testing.T) {
	for _, rate := range []int{peakRate * 5 / 4, 2 * peakRate, 4 * peakRate} {
		requireGoodputAndRecovery(t, rate)
	}
}

func requireGoodputAndRecovery(t *testing.T, rate int) {
	const duration = 5 * time.Second
	runModel(t, clientTimeout, func(s *modelServer) {
		timelyCount := s.runOpenLoop(rate, duration, 0).successCount.Load()
		s.runOpenLoop(peakRate/2, 2*time.Second, 0)
		recovered := s.runOpenLoop(peakRate/2, time.Second, 0)
		s.requests.Wait()
		// Each request costs requestCost, even if it is refused.
		possibleCount := float64(duration-duration*time.Duration(rate)*requestCost/time.Second) / float64(stepCount*stepCost)
		// Until the first timeout none may be refused, so each waiting one costs a connection. At 4 times peakRate, that leaves 87% of possibleCount.
		waitingCount := time.Duration(rate-peakRate) * clientTimeout / time.Second
		attainableCount := possibleCount - float64(waitingCount*connectionCost)/float64(stepCount*stepCost)
		require.Greater(t, float64(timelyCount), min(0.9*possibleCount, 0.94*attainableCount), "rate %d", rate)
		require.Zero(t, recovered.failureCount.Load())
	})
}

func TestSaturationThatEndsByItselfRefusesNoRead(t *testing.T) {
	for name, scenario := range map[string]func(*modelServer) *modelResult{
		"burst": func(s *modelServer) *modelResult {
			s.addIdleConnections(peakRate)
			return s.runOpenLoop(100*peakRate, 10*time.Millisecond, 0)
		},
		"burst of TLS connections": func(s *modelServer) *modelResult {
			// The CPU needs 1.6 s for these connections and their reads.
			result := new(modelResult)
			for range 7 * peakRate / 10 {
				s.requests.Go(func() {
					s.acceptTLSConnection()
					s.addIdleConnections(1)
					s.readPhoto(result, 0)
				})
				time.Sleep(time.Second / time.Duration(3*peakRate))
			}
			return result
		},
		"burst at 3 times the peak rate": func(s *modelServer) *modelResult {
			s.addIdleConnections(3 * peakRate / 2)
			return s.runOpenLoop(3*peakRate, time.Second/2, 0)
		},
		"burst that needs most of the bound": func(s *modelServer) *modelResult {
			s.addIdleConnections(2 * peakRate)
			return s.runOpenLoop(19*peakRate, 100*time.Millisecond, 0)
		},
		"burst whose clients cancel a few reads": func(s *modelServer) *modelResult {
			s.addIdleConnections(2 * peakRate)
			result := s.runOpenLoop(10*peakRate, 100*time.Millisecond, 0)
			ctx, cancel := context.WithTimeout(context.Background(), 2*TargetDelay)
			defer cancel()
			for range 32 {
				s.requests.Go(func() { _ = s.serveRead(ctx, 0) })
			}
			<-ctx.Done()
			return result
		},
		"light load beside other processes": func(s *modelServer) *modelResult {
			// A read waits 5 times in a run queue of 60 ms, so minSlotCount slots complete half of the load.
			for range 12 {
				s.requests.Go(func() {
					for range 80 {
						s.useCPU(5 * time.Millisecond)
					}
				})
			}
			return s.runOpenLoop(130, 4*time.Second, 0)
		},
		"stall": func(s *modelServer) *modelResult {
			s.addIdleConnections(peakRate)
			s.requests.Go(func() { s.useCPU(time.Second) })
			return s.runOpenLoop(peakRate/2, 4*time.Second, 0)
		},
		"short stalls beside hard disks": func(s *modelServer) *modelResult {
			for index := range 8 {
				time.AfterFunc(time.Duration(index)*time.Second/2, func() { s.useCPU(60 * time.Millisecond) })
			}
			return s.runOpenLoop(peakRate*2/3, 4*time.Second, 100*time.Millisecond)
		},
		"another process beside a stalled peer": func(s *modelServer) *modelResult {
			s.addIdleConnections(peakRate)
			s.requests.Go(func() {
				for range 100 {
					s.useCPU(5 * targetSocketDelay)
				}
			})
			return s.runOpenLoop(peakRate/4, 4*time.Second, 3*time.Second)
		},
		"slow burst for a stalled peer": func(s *modelServer) *modelResult { return s.runOpenLoop(3*peakRate, 3*TargetDelay, 30*time.Second) },
		"closed loop": func(s *modelServer) *modelResult {
			result := new(modelResult)
			s.addIdleConnections(peakRate)
			for range peakRate {
				s.requests.Go(func() {
					for range 4 {
						s.readPhoto(result, 0)
					}
				})
			}
			return result
		},
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, 0, func(s *modelServer) {
				result := scenario(s)
				s.requests.Wait()
				require.Zero(t, result.failureCount.Load())
			})
		})
	}
}

func TestTimeoutsOfAnOutageStartNoShedding(t *testing.T) {
	// sendReads returns the number of refusals. Its clients give up after timeout, and do not try again.
	sendReads := func(s *modelServer, rate int, duration, diskTime, timeout time.Duration) *atomic.Int64 {
		refusalCount := new(atomic.Int64)
		for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second / time.Duration(rate)) {
			s.requests.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				defer cancel()
				if errors.Is(s.serveRead(ctx, diskTime), errcode.Overloaded) {
					refusalCount.Add(1)
				}
			})
		}
		return refusalCount
	}
	for name, scenario := range map[string]func(*modelServer) *atomic.Int64{
		"pause": func(s *modelServer) *atomic.Int64 {
			s.requests.Go(func() { s.useCPU(1800 * time.Millisecond) })
			return sendReads(s, peakRate/2, 4*time.Second, 0, 1900*time.Millisecond)
		},
		"backlog of a partition": func(s *modelServer) *atomic.Int64 {
			// The socket delay does not show how long these clients have waited.
			for index := range 600 {
				sendReads(s, 1e6, time.Microsecond, 0, time.Duration(index%100)*10*time.Millisecond)
			}
			return sendReads(s, peakRate/10, 2*time.Second, 0, maxReadWait)
		},
		"backlog behind TLS handshakes": func(s *modelServer) *atomic.Int64 {
			// The handshakes release it gradually, and its clients have used most of their timeout.
			sendReads(s, peakRate/10, time.Second, 0, maxReadWait)
			time.Sleep(maxReadWait)
			s.requests.Go(func() { sendReads(s, peakRate/4, time.Second/2, 0, 2*TargetDelay) })
			return sendReads(s, 2*peakRate, time.Second/2, 0, maxReadWait)
		},
		"unreachable peers beside another process": func(s *modelServer) *atomic.Int64 {
			s.requests.Go(func() {
				for range 150 {
					s.useCPU(5 * targetSocketDelay)
				}
			})
			return sendReads(s, 80, 5*time.Second, 2500*time.Millisecond, maxReadWait)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, 0, func(s *modelServer) {
				s.addIdleConnections(2 * peakRate)
				refusalCount := scenario(s)
				s.requests.Wait()
				require.Zero(t, refusalCount.Load())
			})
		})
	}
}

func TestFullQueueOfReadsRefusesOnlyTheExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Config{})
		slots := occupySlots(t, controller, RoutedRead)
		fillRoutedReads(t, controller)
		require.Equal(t, maxQueueLength, controller.queues[RoutedRead].waiting.Len())
		slots[0].Release()
		require.NoError(t, controller.RefuseRoutedRead(TargetDelay, func() bool { return true }))
	})
}

func TestBacklogInTheSocketsRefusesAllReadsOnlyAtTheStartOfTheShedding(t *testing.T) {
	runModel(t, 0, func(s *modelServer) {
		s.controller.queues[RoutedRead].startShedding(time.Now())
		countRefusals := func(duration time.Duration) (refusalCount int) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(TargetDelay / 10) {
				slot, err := s.controller.AdmitAfter(context.Background(), RoutedRead, 10*TargetDelay)
				if slot.Release(); err != nil {
					refusalCount++
				}
			}
			return refusalCount
		}
		require.EqualValues(t, maxReadWait/(TargetDelay/10), countRefusals(maxReadWait))
		require.Zero(t, countRefusals(time.Second))
	})
}

func TestSlowReadsDelayNoOthersWithoutSaturation(t *testing.T) {
	runModel(t, 0, func(s *modelServer) {
		s.runOpenLoop(peakRate/2, 2*time.Second, 3*time.Second)
		result, startTime := new(modelResult), time.Now()
		s.readPhoto(result, 0)
		require.EqualValues(t, 1, result.successCount.Load())
		require.Less(t, time.Since(startTime), targetSocketDelay)
	})
}
