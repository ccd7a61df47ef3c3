package ioscheduler

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureInterval returns the time between the starts of two steps.
func measureInterval(t *testing.T, pacer *Pacer, class Class, stepDuration time.Duration) time.Duration {
	finish, err := pacer.StartStep(t.Context(), class)
	require.NoError(t, err)
	startTime := time.Now()
	time.AfterFunc(stepDuration, finish)
	_, err = pacer.StartStep(t.Context(), class)
	require.NoError(t, err)
	return time.Since(startTime)
}

func TestIntervalFollowsStepDurationAndForegroundDelay(t *testing.T) {
	for _, test := range []struct{ stepDuration, foregroundDelay, expectedCost time.Duration }{
		{time.Millisecond, 0, time.Millisecond},
		{time.Millisecond, 3 * time.Millisecond, 4 * time.Millisecond},
		{time.Millisecond, time.Second, maxServerStepCost},
		{time.Hour, 0, maxServerStepCost},
	} {
		for class := UrgentRepair; class <= classCount; class++ {
			synctest.Test(t, func(t *testing.T) {
				pacer := NewServerPacer()
				for range 1000 {
					pacer.RecordForeground(test.foregroundDelay)
				}
				expected := intervalFactors[min(class, Scrub)] * test.expectedCost
				require.InEpsilon(t, expected, measureInterval(t, pacer, class, test.stepDuration), 0.001)
			})
		}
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
		require.Zero(t, measureInterval(t, pacer, Move, time.Millisecond))
	})
}

func TestQueuedStepsStartBeforeTheirDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount = 100
		pacer := newPacer(maxDiskStepCost)
		pacer.RecordForeground(0)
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
