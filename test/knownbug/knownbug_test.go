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

func TestOnlyABugThatNoLongerShowsFailsItsTest(t *testing.T) {
	for _, violation := range []error{nil, errors.New("violation")} {
		recorder, callCount := &failureRecorder{TB: t}, 0
		ExpectFailure(recorder, "K0", func() error { callCount++; return violation })
		assert.Equal(t, 1, callCount)
		assert.Equal(t, violation == nil, recorder.hasFailed)
	}
}
