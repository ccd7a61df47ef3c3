package ioscheduler

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureInterval returns the time between the starts of two steps, after many that have waited for diskWait too.
func measureInterval(t *testing.T, pacer *Pacer, class Class, stepDuration, diskWait time.Duration) time.Duration {
	ctx := WithJobClass(t.Context(), class)
	for range 100 {
		finish, err := pacer.StartStep(ctx, class)
		require.NoError(t, err)
		time.Sleep(stepDuration + diskWait)
		AddDiskWait(ctx, diskWait)
		finish()
	}
	_, err := pacer.StartStep(ctx, class)
	require.NoError(t, err)
	startTime := time.Now()
	_, err = pacer.StartStep(ctx, class)
	require.NoError(t, err)
	return time.Since(startTime)
}

func TestIntervalFollowsStepDurationAndForegroundDelay(t *testing.T) {
	const short, diskCount = shortStepCost, 12
	for _, test := range []struct{ stepDuration, foregroundDelay, expectedDenseCost, expectedCost time.Duration }{
		{short / 16, 0, short / 16 / diskCount, short / 16},
		{short * 3 / 4, 0, short * 9 / 16, short * 3 / 4},
		{short / 4, short * 3 / 4, short, short},
		{short * 3 / 2, 0, short * 9 / 4, short * 9 / 4},
		{short * 4, 0, short * 4 * maxLongStepLoss, short * 4 * maxLongStepLoss},
		{short, time.Second, maxServerStepCost, maxServerStepCost},
		{time.Hour, 0, maxServerStepCost, maxServerStepCost},
	} {
		for class := UrgentRepair; class <= classCount; class++ {
			synctest.Test(t, func(t *testing.T) {
				pacer := NewServerPacer()
				for range 1000 {
					pacer.RecordForeground(test.foregroundDelay)
				}
				pacer.foregroundEnd.Store(math.MaxInt64)
				factor := serverFactors[min(class, Scrub)]
				expectedCost, expectedDenseCost := test.expectedCost, test.expectedDenseCost
				if class == UrgentRepair {
					expectedCost = max(expectedCost/minUrgentGain, expectedDenseCost)
				}
				if class <= Repair {
					expectedCost, expectedDenseCost = min(expectedCost, maxRepairStepCost), min(expectedDenseCost, maxRepairStepCost)
				}
				require.InEpsilon(t, factor*expectedCost, measureInterval(t, pacer, class, test.stepDuration, 0), 0.001)
				pacer.SetDiskCount(diskCount)
				require.InEpsilon(t, factor*expectedDenseCost, measureInterval(t, pacer, class, test.stepDuration, 0), 0.001)
			})
		}
	}
}

func TestIntervalFollowsTheShareButNoWaitForADisk(t *testing.T) {
	for percent, expected := range map[int]time.Duration{0: 24 * shortStepCost, 25: 96 * shortStepCost, 400: 6 * shortStepCost} {
		synctest.Test(t, func(t *testing.T) {
			pacer := NewServerPacer()
			pacer.SetSharePercent(percent)
			pacer.foregroundEnd.Store(math.MaxInt64)
			require.Equal(t, expected, measureInterval(t, pacer, Move, shortStepCost, 100*time.Millisecond))
		})
	}
}

func TestRepairOfTwentyServersTakesUnderTwoDaysOnASlowNetwork(t *testing.T) {
	const bytesPerSurvivor = 4.2e12 * 20 / 280
	synctest.Test(t, func(t *testing.T) {
		pacer := NewServerPacer()
		pacer.foregroundEnd.Store(math.MaxInt64)
		interval := measureInterval(t, pacer, Repair, 80*time.Millisecond, 0)
		require.Less(t, bytesPerSurvivor/pacedStepSize*interval.Hours(), 48.0)
	})
}

func TestOnlyALoweredShareExtendsATimeout(t *testing.T) {
	for percent, expected := range map[int]time.Duration{0: time.Second, 25: 4 * time.Second, 400: time.Second} {
		pacer := NewServerPacer()
		pacer.SetSharePercent(percent)
		require.Equal(t, expected, pacer.ExtendTimeout(time.Second))
	}
}

func TestJobsRunAtFullSpeedWithoutForegroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxSize = 1 << 20
		pacer := NewServerPacer()
		pacer.RecordForeground(0)
		require.EqualValues(t, pacedStepSize, pacer.GetStepSize(maxSize))
		time.Sleep(foregroundWindow)
		require.EqualValues(t, maxSize, pacer.GetStepSize(maxSize))
		require.Zero(t, measureInterval(t, pacer, Move, time.Millisecond, 0))
	})
}

func TestQueuedStepsStartBeforeTheirDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount = 100
		pacer := newPacer(getDiskInterval)
		for range 1000 {
			pacer.RecordForeground(maxDiskStepCost)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		results := make(chan error)
		startStep := func() {
			_, err := pacer.StartStep(ctx, Repair)
			results <- err
		}
		for range stepCount {
			go startStep()
		}
		for range stepCount {
			require.NoError(t, <-results)
		}
		cancel()
		go startStep()
		require.ErrorIs(t, <-results, context.Canceled)
	})
}
