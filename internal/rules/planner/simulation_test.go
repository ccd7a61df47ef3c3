package planner

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var seedCount = flag.Int("seed-count", 30, "number of random schedules of faults")

const (
	readerCount = 4
	// degradedRate is about 60% of what 10 members can serve while they reconstruct the photos of the other 4.
	degradedRate = peakRate / 8
)

// phase records the reads that start in one period of constant load.
type phase struct {
	duration time.Duration
	// latencies are those of the successes.
	latencies    []time.Duration
	startCount   int
	maxDuration  time.Duration
	failureCount int
}

func (p *phase) countTimely() int {
	slices.Sort(p.latencies)
	count, _ := slices.BinarySearch(p.latencies, ReadTimeout)
	return count
}

func (p *phase) countMissed() int    { return p.startCount - p.countTimely() }
func (p *phase) getGoodput() float64 { return float64(p.countTimely()) / p.duration.Seconds() }

func (p *phase) getP99() time.Duration {
	if p.countTimely() <= p.startCount*99/100 {
		return time.Hour
	}
	return p.latencies[p.startCount*99/100]
}

func (p *phase) String() string {
	return fmt.Sprintf("%.0f reads/s, p99 %v, %d of %d failed or late, longest %v", p.getGoodput(), p.getP99(), p.countMissed(), p.startCount, p.maxDuration)
}

func (s *simulator) startRead(p *phase, finish func()) {
	startTime := s.now
	p.startCount++
	s.readers[s.random.IntN(len(s.readers))].startRead(func(outcome Outcome) {
		if p.maxDuration = max(p.maxDuration, s.now-startTime); outcome == Succeeded {
			p.latencies = append(p.latencies, s.now-startTime)
			s.successCount++
		} else {
			p.failureCount++
		}
		finish()
	})
}

// runOpenLoop starts reads with Poisson arrivals for duration, and does not wait for them.
func (s *simulator) runOpenLoop(rate float64, duration time.Duration) *phase {
	p := &phase{duration: duration}
	for endTime := s.now + duration; s.now < endTime; s.runFor(time.Duration(s.random.ExpFloat64() / rate * float64(time.Second))) {
		s.startRead(p, func() {})
	}
	return p
}

func (s *simulator) waitForReads() { s.runFor(2 * ReadTimeout) }

var memberFaults = []struct {
	name        string
	injectFault func(*member)
}{
	{"dead", func(m *member) { m.isDead = true }},
	{"cut off", func(m *member) { m.isCut = true }},
	{"paused", func(m *member) { m.resumeTime = m.now + 3*time.Second }},
	{"disk with 10 reads/s", func(m *member) { m.serviceTime = 100 * time.Millisecond }},
	{"disk with 1 read/s", func(m *member) { m.serviceTime = time.Second }},
}

func (m *member) removeFaults() {
	m.isDead, m.isCut, m.serviceTime, m.idleTime = false, false, normalServiceTime, min(m.idleTime, m.now+normalServiceTime)
}

func TestFourSlowMembersAreNoWorseThanFourDeadOnes(t *testing.T) {
	var deadP99 time.Duration
	for _, fault := range memberFaults {
		s := newSimulator(1, readerCount)
		s.runOpenLoop(degradedRate, time.Second)
		for _, faulty := range s.members[:MaxFaultCount] {
			fault.injectFault(faulty)
		}
		onset, steady := s.runOpenLoop(degradedRate, time.Second), s.runOpenLoop(degradedRate, 8*time.Second)
		s.waitForReads()
		t.Log(fault.name, "\n", onset, "\n", steady)
		if deadP99 == 0 {
			deadP99 = steady.getP99()
		}
		require.Zero(t, onset.countMissed()+steady.countMissed(), fault.name)
		require.Less(t, steady.getP99(), 3*deadP99, fault.name)
	}
}

func TestRandomFaultsWithinTheToleranceFailNoRead(t *testing.T) {
	for seed := range uint64(*seedCount) {
		s := newSimulator(seed, 1+int(seed%8))
		phases := []*phase{s.runOpenLoop(degradedRate/2, time.Duration(seed%2)*time.Second)}
		for range 2 {
			indexes := s.random.Perm(len(s.members))[:1+s.random.IntN(MaxFaultCount)]
			for _, index := range indexes {
				memberFaults[s.random.IntN(len(memberFaults))].injectFault(s.members[index])
			}
			phases = append(phases, s.runOpenLoop(degradedRate/2, 3*time.Second))
			for _, index := range indexes {
				s.members[index].removeFaults()
			}
			phases = append(phases, s.runOpenLoop(degradedRate/2, time.Second))
		}
		s.waitForReads()
		for index, measured := range phases {
			require.Zero(t, measured.countMissed(), "seed %d, phase %d: %v", seed, index, measured)
		}
	}
}

func TestOverloadAddsLittleWorkAndEndsWithinTwoSeconds(t *testing.T) {
	for _, callerTimeout := range []time.Duration{0, StallTimeout} {
		s := newSimulator(1, readerCount)
		s.callerTimeout = callerTimeout
		healthy := s.runOpenLoop(peakRate/2, 2*time.Second)
		ramp := s.runOpenLoop(4*peakRate, 2*time.Second)
		s.successCount = 0
		overload := s.runOpenLoop(4*peakRate, time.Second)
		require.Greater(t, float64(s.successCount), 0.9*peakRate, callerTimeout)
		recovery := s.runOpenLoop(peakRate/2, 2*time.Second)
		normal := s.runOpenLoop(peakRate/2, time.Second)
		s.waitForReads()
		t.Log(callerTimeout, "\n", healthy, "\n", ramp, "\n", overload, "\n", recovery, "\n", normal)
		require.Less(t, overload.maxDuration, 3*time.Second)
		require.Zero(t, normal.countMissed())
		require.Less(t, normal.getP99(), 2*healthy.getP99())
	}
}

func TestOutageOfAllMembersEndsItsReadsInTimeAndFailsNoLaterOne(t *testing.T) {
	for _, fault := range memberFaults[:3] {
		s := newSimulator(1, readerCount)
		s.runOpenLoop(peakRate/2, time.Second)
		for _, faulty := range s.members {
			fault.injectFault(faulty)
		}
		outage := s.runOpenLoop(peakRate/2, 3*time.Second)
		for _, faulty := range s.members {
			faulty.removeFaults()
		}
		later := s.runOpenLoop(peakRate/2, 3*time.Second)
		s.waitForReads()
		t.Log(fault.name, "\n", outage, "\n", later)
		require.Equal(t, outage.startCount, outage.failureCount+len(outage.latencies), fault.name)
		require.Less(t, outage.maxDuration, 3*time.Second, fault.name)
		require.Zero(t, later.countMissed(), fault.name)
	}
}

func TestWideClosedLoopRecoversFromAStall(t *testing.T) {
	const concurrency = 1024
	s, current := newSimulator(1, 1), new(phase)
	var repeatRead func()
	repeatRead = func() {
		if current != nil {
			s.startRead(current, repeatRead)
		}
	}
	for range concurrency {
		repeatRead()
	}
	for _, paused := range s.members {
		paused.resumeTime = s.now + 3*time.Second
	}
	s.runFor(5 * time.Second)
	measured := &phase{duration: 3 * time.Second}
	current = measured
	s.runFor(measured.duration)
	current = nil
	s.waitForReads()
	require.Zero(t, measured.countMissed(), measured)
	require.Greater(t, measured.getGoodput(), 0.9*peakRate, measured)
}

func TestLongStallOfAReaderFailsNoLaterRead(t *testing.T) {
	const stallDuration = 2 * time.Second
	s := newSimulator(1, 1)
	s.runOpenLoop(peakRate/2, time.Second)
	// The reads that were due during the stall all start at its end.
	backlog := new(phase)
	s.runFor(stallDuration)
	for range int(stallDuration.Seconds() * peakRate / 2) {
		s.startRead(backlog, func() {})
	}
	later := s.runOpenLoop(peakRate/2, 3*time.Second)
	s.waitForReads()
	require.Zero(t, later.countMissed(), later)
}
