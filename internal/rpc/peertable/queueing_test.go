package peertable

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueingDelayIgnoresDistanceAndSlowMinorities(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		roundTrips    []time.Duration
		expectedDelay time.Duration
	}{
		"a longer route":     {[]time.Duration{300 * ms, 301 * ms, 300 * ms}, 0},
		"a slow minority":    {[]time.Duration{ms, 900 * ms, ms}, 0},
		"queues that drain":  {[]time.Duration{ms, 200 * ms, 400 * ms}, 200 * ms},
		"a standing queue":   {[]time.Duration{600 * ms, 900 * ms, 1200 * ms}, 900 * ms},
		"an idle connection": {nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				table := New(t.Context(), ignoreProbe)
				peer := table.GetPeer(address)
				peer.RecordDatagram(ms)
				for range 1000 {
					time.Sleep(10 * ms)
					for _, roundTrip := range test.roundTrips {
						peer.RecordDatagram(roundTrip)
					}
				}
				peer.RecordDatagram(5 * time.Second)
				require.InDelta(t, test.expectedDelay, table.GetQueueingDelay(), float64(test.expectedDelay/4+5*ms))
			})
		})
	}
}

func TestQueueingDelayIsTheExcessOverTheDistanceOfEachPeer(t *testing.T) {
	const ms = time.Millisecond
	for _, expectedDelay := range []time.Duration{0, 200 * ms} {
		synctest.Test(t, func(t *testing.T) {
			table, distances := New(t.Context(), ignoreProbe), []time.Duration{ms, 80 * ms, 100 * ms}
			getPeer := func(index int) *Peer { return table.GetPeer(fmt.Sprint("server:", index)) }
			// Only calls precede the load.
			for index, distance := range distances {
				getPeer(index).RecordDelay(table.getTime() - distance)
			}
			for round := range 1000 {
				time.Sleep(10 * ms)
				for index, distance := range distances {
					getPeer(index).RecordDatagram(distance + expectedDelay*time.Duration(1+(round+index)%3)/2)
				}
			}
			require.InDelta(t, expectedDelay, table.GetQueueingDelay(), float64(expectedDelay/4+5*ms))
		})
	}
}
