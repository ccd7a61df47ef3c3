package suite

import "math"

const (
	// maxCapacityP99Milliseconds is the limit on the worst window of a run that is within the capacity.
	maxCapacityP99Milliseconds = 250
	// searchFactor is the step of the search until it has both a passing and a failing rate.
	searchFactor = 1.5
)

// Capacity brackets the highest rate at which no read fails and the worst window's p99 is within the limit.
type Capacity struct {
	Workload string `json:"workload"`
	Build    string `json:"build"`
	// A rate is zero if no run had that outcome.
	HighestPassingRate float64 `json:"highest_passing_per_s"`
	LowestFailingRate  float64 `json:"lowest_failing_per_s"`
}

// chooseRate returns the rate of the next run, or zero before the first.
func (c *Capacity) chooseRate() float64 {
	switch {
	case c.LowestFailingRate == 0:
		return c.HighestPassingRate * searchFactor
	case c.HighestPassingRate == 0:
		return c.LowestFailingRate / searchFactor
	}
	return math.Sqrt(c.HighestPassingRate * c.LowestFailingRate)
}

// addResult ignores a run without a report, so that its rate is tried again.
func (c *Capacity) addResult(result Result) {
	c.Workload, c.Build = result.Workload, result.Build
	if result.Report == nil {
		return
	}
	rate, traffic := float64(result.Report.OfferedRate), result.Report.Traffic
	if traffic.Reads.FailedCount == 0 && traffic.WorstWindow.P99Milliseconds < maxCapacityP99Milliseconds {
		c.HighestPassingRate = rate
	} else {
		c.LowestFailingRate = rate
	}
}
