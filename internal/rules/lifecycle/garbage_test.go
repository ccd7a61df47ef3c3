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

func TestDeleteOfTheSizeOfAnUnnoticedLostTombstoneIsCompacted(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.environment.MaxGarbageAge = time.Minute
	// The first reports after the loss already hold the other tombstone.
	for index := range f.reports {
		f.reports[index].Shards[0].ExcludedBytes, f.reports[index].DeletedBytes = 100, 100
	}
	generation := f.record.Placement.Generation
	f.editReport(14).GarbageGeneration = generation + 1
	require.Empty(t, f.runFor(3*f.environment.MaxGarbageAge, 0, returnNoError), "the garbage of another generation does not count")
	f.editReport(14).GarbageGeneration = generation
	require.Equal(t, 1, countJobs(f.runFor(3*f.environment.MaxGarbageAge, 0, returnNoError), protocol.JobEncode))
}

func TestCompactOperationEncodesIfAMemberHasNotCheckedItsIndex(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.editReport(14).IsGarbageUnchecked, f.record.Intents = true, []Intent{{Operation: 1, Kind: protocol.OperationCompact}}
	require.Equal(t, 1, countJobs(f.runFor(intentTimeout, 0, returnNoError), protocol.JobEncode))
}

func TestCompactOperationDoesNotTrustReportsFromBeforeItsStart(t *testing.T) {
	for reportLag, expectedEncodeCount := range map[time.Duration]int{garbageProofTimeout / 2: 0, 2 * garbageProofTimeout: 1} {
		f := newFixture(t, clustermap.Sealed)
		f.reportLag, f.record.Intents = reportLag, []Intent{{Operation: 1, Kind: protocol.OperationCompact}}
		require.Empty(t, f.runFor(garbageProofTimeout/2, 0, returnNoError))
		require.Empty(t, f.outcomes)
		require.Equal(t, expectedEncodeCount, countJobs(f.runFor(intentTimeout, 0, returnNoError), protocol.JobEncode))
		require.Equal(t, []Outcome{{Operation: 1}}, f.outcomes)
	}
}
