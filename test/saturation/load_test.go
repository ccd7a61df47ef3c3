package saturation

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
)

const (
	// readDeadline is the promised bound of a read.
	readDeadline = 2 * time.Second
	// failedLatency is the latency of a failed read.
	failedLatency = time.Duration(math.MaxInt64)
)

// phase records the reads that start in one period of constant load.
type phase struct {
	serverSeconds float64
	reads         sync.WaitGroup

	mutex     sync.Mutex
	latencies []time.Duration
	lastErr   error
}

// result summarizes a phase.
type result struct {
	// goodput is the rate per server of the reads that succeeded within readDeadline.
	goodput float64
	// missedCount is the number of the other reads.
	missedCount int
	p50, p99    time.Duration
	lastErr     error
}

func (r result) String() string {
	return fmt.Sprintf("%.0f reads/s per server, p50 %v, p99 %v, %d failed or late, last error: %v",
		r.goodput, r.p50.Round(time.Millisecond), r.p99.Round(time.Millisecond), r.missedCount, r.lastErr)
}

func (c *cluster) newPhase(duration time.Duration) (started *phase, endTime time.Time) {
	return &phase{serverSeconds: duration.Seconds() * float64(len(c.servers))}, time.Now().Add(duration)
}

func (c *cluster) choosePhoto(p *phase) photoid.ID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return c.photos[c.random.IntN(len(c.photos))]
}

func (c *cluster) readPhoto(p *phase, source *router.Router, id photoid.ID) {
	startTime := time.Now()
	photo, err := source.Read(c.t.Context(), id)
	photo.Release()
	p.recordRead(startTime, err)
}

func (p *phase) recordRead(startTime time.Time, err error) {
	latency := time.Since(startTime)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil {
		latency, p.lastErr = failedLatency, err
	}
	p.latencies = append(p.latencies, latency)
}

// runOpenLoop starts reads with Poisson arrivals for duration, and does not wait for them.
func (c *cluster) runOpenLoop(ratePerServer float64, duration time.Duration) *phase {
	p, endTime := c.newPhase(duration)
	for time.Now().Before(endTime) {
		source, id := c.readers[c.random.IntN(len(c.readers))], c.choosePhoto(p)
		p.reads.Go(func() { c.readPhoto(p, source, id) })
		c.waitForArrival(ratePerServer)
	}
	return p
}

func (c *cluster) waitForArrival(ratePerServer float64) {
	time.Sleep(time.Duration(c.random.ExpFloat64() * float64(time.Second) / ratePerServer / float64(len(c.servers))))
}

// runClosedLoop keeps readsPerServer reads per server in flight for duration.
func (c *cluster) runClosedLoop(readsPerServer int, duration time.Duration) result {
	p, endTime := c.newPhase(duration)
	for index := range readsPerServer * len(c.servers) {
		p.reads.Go(func() {
			for time.Now().Before(endTime) {
				c.readPhoto(p, c.readers[index%len(c.readers)], c.choosePhoto(p))
			}
		})
	}
	return p.waitForResult()
}

func (p *phase) waitForResult() result {
	p.reads.Wait()
	slices.Sort(p.latencies)
	readCount := len(p.latencies)
	timelyCount, _ := slices.BinarySearch(p.latencies, readDeadline)
	return result{
		goodput: float64(timelyCount) / p.serverSeconds, missedCount: readCount - timelyCount,
		p50: p.latencies[readCount/2], p99: p.latencies[readCount*99/100], lastErr: p.lastErr,
	}
}
