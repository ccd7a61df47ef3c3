package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogIsAnOverloadOnlyIfItLastsOrIsLong(t *testing.T) {
	var backlog Backlog
	for _, step := range []struct {
		milliseconds, openCount int
		isOverload              bool
	}{
		{0, 1024, false}, {5000, 3000, false}, {5500, 8193, true}, {5999, 1025, false}, {6000, 1025, true},
		// Refusals keep the count near the limit, which must not start another burst.
		{6100, 1000, false}, {6200, 1025, true},
		{7000, 512, false}, {9000, 3000, false},
	} {
		require.Equal(t, step.isOverload, backlog.RecordRead(step.openCount, time.UnixMilli(int64(step.milliseconds))), "%+v", step)
	}
}
