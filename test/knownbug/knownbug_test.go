package knownbug

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
)

// failureRecorder records a failure instead of failing the test.
type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyADeterministicBugThatNoLongerShowsFailsItsTest(t *testing.T) {
	failsTest := func(expect func(testing.TB, string, func() error), violation error) bool {
		recorder, callCount := &failureRecorder{TB: t}, 0
		expect(recorder, "K0", func() error { callCount++; return violation })
		assert.Equal(t, 1, callCount)
		return recorder.hasFailed
	}
	violation := errors.New("violation")
	assert.True(t, failsTest(ExpectFailure, nil))
	assert.False(t, failsTest(ExpectFailure, violation))
	assert.False(t, failsTest(ExpectIntermittentFailure, nil))
	assert.False(t, failsTest(ExpectIntermittentFailure, violation))
}
