package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// listDisjointVolumes returns volumes of which no two share a replica.
func listDisjointVolumes(count int) (writable []*clustermap.Placement) {
	for index := range clustermap.ServerID(count) {
		writable = append(writable, &clustermap.Placement{Volume: clustermap.VolumeID(index + 1), Replicas: []clustermap.ServerID{3*index + 1, 3*index + 2, 3*index + 3}})
	}
	return writable
}

func newUpload(history *UploadHistory, budget *Budget, startTime time.Time) *Upload {
	return &Upload{History: history, Budget: budget, Size: photoCost, StartTime: startTime, IsReachable: func(*clustermap.Placement) bool { return true }}
}

// countFailingAttempts returns the attempts of an upload if each fails with err after duration.
func countFailingAttempts(budget *Budget, err error, duration time.Duration) (attemptCount int) {
	upload, writable := newUpload(new(UploadHistory), budget, scriptStart), listDisjointVolumes(100)
	for now, mayRetry := scriptStart, true; mayRetry && !upload.IsTooLate(writable, now); attemptCount++ {
		chosen := upload.ChooseVolume(writable, now)
		now = now.Add(duration)
		mayRetry = upload.RecordFailure(chosen, err, duration, now)
	}
	return attemptCount
}

func TestUploadStopsAfterItsTimeAndTheToleratedFaults(t *testing.T) {
	require.Equal(t, 8, countFailingAttempts(new(Budget), errcode.Unavailable, time.Second))
	require.Equal(t, MaxFaultCount+1, countFailingAttempts(new(Budget), errcode.Unavailable, time.Minute))
	require.Equal(t, MaxFaultCount+1, countFailingAttempts(new(Budget), errcode.Unauthorized, 0))
}

func TestRefusedUploadsShareTheBudget(t *testing.T) {
	budget := new(Budget)
	require.Equal(t, MaxFaultCount+1, countFailingAttempts(budget, errcode.Overloaded, 0))
	for range 100 {
		countFailingAttempts(budget, errcode.Overloaded, 0)
	}
	require.Equal(t, 2, countFailingAttempts(budget, errcode.Overloaded, 0))
}

func TestLaterUploadsAvoidAFailedVolumeForATime(t *testing.T) {
	for err, expected := range map[error]time.Duration{
		errcode.Conflict: MaxBackoff, errcode.Unavailable: firstAttemptAvoidanceTime,
		&errcode.Error{Code: errcode.Conflict, Reason: errcode.VolumeFull}: fullExclusionTime,
	} {
		history, writable := new(UploadHistory), listDisjointVolumes(2)
		newUpload(history, new(Budget), scriptStart).RecordFailure(writable[0], err, 0, scriptStart)
		for index, now := range []time.Time{scriptStart.Add(expected), scriptStart.Add(expected - 1)} {
			require.Same(t, writable[index], newUpload(history, new(Budget), now).ChooseVolume(writable, now), err)
		}
	}
}
