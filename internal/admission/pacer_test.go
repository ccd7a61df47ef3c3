package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// measureStepInterval returns the mean time between the steps of 4 concurrent jobs.
func measureStepInterval(t *testing.T, class Class, stepDuration time.Duration, hasForegroundWork bool) time.Duration {
	const jobCount, stepCount = 4, 100
	controller, startTime := New(Config{}), time.Now()
	var jobs sync.WaitGroup
	for range jobCount {
		jobs.Go(func() {
			for range stepCount {
				if hasForegroundWork {
					controller.recordForegroundWork()
				}
				finish, err := controller.PaceStep(t.Context(), class)
				assert.NoError(t, err)
				time.Sleep(stepDuration)
				finish()
			}
		})
	}
	jobs.Wait()
	return time.Since(startTime) / (jobCount * stepCount)
}

func TestJobsShareOneDutyCycleWithAMinimumRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, time.Millisecond/4, measureStepInterval(t, Repair, time.Millisecond, false))
		require.InEpsilon(t, 20*time.Millisecond, measureStepInterval(t, Repair, time.Millisecond, true), 0.01)
		require.InEpsilon(t, 4*time.Millisecond, measureStepInterval(t, UrgentRepair, time.Millisecond, true), 0.01)
		for class := Seal; class < classCount; class++ {
			maxInterval := pacings[class].maxStepInterval
			require.InEpsilon(t, maxInterval, measureStepInterval(t, class, 2*maxInterval, true), 0.01, class)
		}
	})
}

func TestMovesYieldOnlyWhileTheServerRepairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Config{})
		startStep := func(class Class) time.Time {
			controller.recordForegroundWork()
			_, err := controller.PaceStep(t.Context(), class)
			require.NoError(t, err)
			return time.Now()
		}
		measureMoveInterval := func() time.Duration {
			firstStart := startStep(Move)
			return startStep(Move).Sub(firstStart)
		}
		startStep(Repair)
		require.Equal(t, yieldingMovePacing.maxStepInterval, measureMoveInterval())
		time.Sleep(foregroundWindow)
		require.Equal(t, pacings[Move].maxStepInterval, measureMoveInterval())
	})
}

func TestStepsAreSmallOnlyBesideForegroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxSize = 1 << 20
		controller := New(Config{})
		require.EqualValues(t, maxSize, controller.GetStepSize(Seal, maxSize))
		occupySlots(t, controller, Append)
		require.Less(t, controller.GetStepSize(Seal, maxSize), int64(maxSize))
		time.Sleep(foregroundWindow)
		require.EqualValues(t, maxSize, controller.GetStepSize(Seal, maxSize))
	})
}

func TestUnfinishedAndCanceledStepsDoNotBlockTheClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, startTime := New(Config{}), time.Now()
		controller.recordForegroundWork()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := controller.PaceStep(ctx, Move)
		require.NoError(t, err)
		_, err = controller.PaceStep(ctx, Move)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = controller.PaceStep(t.Context(), Move)
		require.NoError(t, err)
		require.Equal(t, pacings[Move].maxStepInterval, time.Since(startTime))
	})
}
