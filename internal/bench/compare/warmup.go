package compare

import (
	"cmp"
	"context"
	"math"
	"time"
)

const (
	// A warm-up consists of rounds of Config.Duration. The rate is steady once the mean of the last windowRoundCount
	// rounds is at most maxSteadyGrowth above that of the window before. See journal/benchmark-method.md.
	windowRoundCount = 3
	maxSteadyGrowth  = 0.05
	// minWarmUpRoundCount outlasts the plateau on which a new process stays while its heap grows.
	minWarmUpRoundCount = 8
	maxWarmUpRoundCount = 30
	// popularityWarmUpDuration follows a change of the popularity alone.
	popularityWarmUpDuration = 500 * time.Millisecond
)

// warmUp reads until the rate is steady.
func (t *trial) warmUp(ctx context.Context, label label) error {
	if label.popularity != t.Popularities[0] {
		_, _, err := t.runTraffic(ctx, label, t.newReadPlan(label, popularityWarmUpDuration, 0))
		return cmp.Or(err, context.Cause(ctx))
	}
	var rates []float64
	for !isSteady(rates) && len(rates) < maxWarmUpRoundCount {
		_, checker, err := t.runTraffic(ctx, label, t.newReadPlan(label, t.Duration, 0))
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
		rates = append(rates, math.Round(checker.GetGoodput()))
	}
	t.Logger.Info("warmed up", "system", t.result.System, "measure", label.measure, "steady", isSteady(rates), "reads_per_s", rates)
	return nil
}

func isSteady(rates []float64) bool {
	if len(rates) < minWarmUpRoundCount {
		return false
	}
	var lastSum, previousSum float64
	for age := range windowRoundCount {
		lastSum += rates[len(rates)-1-age]
		previousSum += rates[len(rates)-1-age-windowRoundCount]
	}
	return lastSum <= (1+maxSteadyGrowth)*previousSum
}
