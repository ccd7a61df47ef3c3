package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestTimeOfAFastClockPostponesNoWork(t *testing.T) {
	for name, setStoredTime := range map[string]func(f *fixture, storedTime time.Time){
		"compaction": func(f *fixture, storedTime time.Time) { f.record.GarbageTime = storedTime },
		"scrub":      func(f *fixture, storedTime time.Time) { f.record.ScrubTime = storedTime },
		"repair": func(f *fixture, storedTime time.Time) {
			f.downTimes[3] = storedTime
		},
	} {
		for clockError, isDue := range map[time.Duration]bool{time.Second: false, 365 * 24 * time.Hour: true} {
			f := newFixture(t, clustermap.Sealed)
			setStoredTime(f, f.environment.Now.Add(clockError))
			decision := f.planAfter(0)
			require.Equal(t, isDue, decision.Job != nil || decision.Change != nil, "%s with a clock error of %s", name, clockError)
		}
	}
}

func TestVolumeOfAFastClockIsNotNew(t *testing.T) {
	f := newFixture(t, clustermap.Writable)
	f.record.Placement.Epoch = clustermap.Epoch{Incarnation: f.environment.Incarnation, Counter: 1}
	f.record.ScrubTime = f.environment.Now
	require.True(t, isNewVolume(&f.environment, f.record))
	f.record.ScrubTime = f.environment.Now.Add(time.Hour)
	require.False(t, isNewVolume(&f.environment, f.record))
}

// A wake time without a monotonic reading is compared by the wall clock, and so can displace one that is earlier after a clock step.
func TestWakeTimeOfAStoredTimeIsMonotonic(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.environment.Now = time.Now()
	f.record.ScrubTime = f.environment.Now.Round(0)
	wakeTime := f.planAfter(0).WakeTime
	require.Equal(t, f.environment.ScrubInterval, wakeTime.Sub(f.environment.Now))
	require.Contains(t, wakeTime.String(), " m=")
}

func TestStoredTimeOfALateReplicaIsMonotonicAndShortensNoWait(t *testing.T) {
	for _, clockError := range []time.Duration{0, 365 * 24 * time.Hour} {
		f := newFixtureWithIncompleteIndex(t)
		f.environment.Now = time.Now()
		f.stopServers(spareServer)
		f.downTimes[spareServer] = f.environment.Now.Round(0).Add(clockError)
		require.True(t, f.keepsLogsAfter(0), clockError)
		require.Contains(t, f.planAfter(0).WakeTime.String(), " m=", clockError)
	}
}
