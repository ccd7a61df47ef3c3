package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

// In 10 s of reads, a stream runs from second 2 to 4. The reads stay slow until second 6, and one fails.
func TestReportSeparatesHealthyDisturbedAndRecoveringReads(t *testing.T) {
	getTime := func(seconds float64) history.Time { return history.FromSeconds(1000 + seconds) }
	h := &history.History{
		Traffic: history.Interval{Start: getTime(0), End: getTime(10)},
		Photos:  []history.Photo{{Delete: history.Interval{Start: history.Never, End: history.Never}}},
	}
	h.Jobs = []history.Job{{Name: workload.StreamRead, Interval: history.Interval{Start: getTime(2), End: getTime(4)}, Rate: 500, OperationCount: 4000}}
	for index := range 1000 {
		latency, outcome := time.Millisecond, history.Exact
		switch {
		case index == 500:
			latency = 3 * time.Second
		case index == 501:
			outcome = history.Failed
		case index >= 200 && index < 600:
			latency = 8 * time.Millisecond
		}
		h.Reads = append(h.Reads, history.Read{Start: getTime(float64(index) / 100), LatencyMicroseconds: uint32(latency.Microseconds()), Outcome: outcome})
	}
	spec := workload.NewDefault()
	report := BuildReport(h, spec, 0)
	for name, expected := range map[string]float64{
		HealthyP99Figure: 1, DisturbedP99Figure: 8, GoodputFigure: 600, OfferedReadsFigure: 2000, RecoveryFigure: 2, SlowReadsFigure: 1,
	} {
		assert.InEpsilon(t, expected, float64(report.Traffic.Figures[name]), 0.01, name)
	}
	assert.False(t, report.HasPassed)

	spec.Expect.AllowsOverload = true
	assert.True(t, BuildReport(h, spec, 0).HasPassed)
	h.Reads[0].Outcome = history.Mismatch
	assert.False(t, BuildReport(h, spec, 0).HasPassed, "overload excuses no wrong answer")
}
