package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestLostTombstoneHidesNoLaterDelete(t *testing.T) {
	const lostBytes = 100
	for _, deletedBytes := range []int64{lostBytes / 2, lostBytes} {
		f := newFixture(t, clustermap.Sealed)
		f.environment.MaxGarbageAge = time.Minute
		for index := range f.reports {
			f.reports[index].Shards[0].ExcludedBytes = lostBytes
		}
		require.Empty(t, f.runFor(5*time.Second, 0, returnNoError))
		for index := range f.reports {
			f.reports[index].DeletedBytes = deletedBytes
		}
		require.Equal(t, 1, countJobs(f.runFor(3*f.environment.MaxGarbageAge, 0, returnNoError), protocol.JobEncode))
	}
}
