package reconstruct

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
)

func TestWindowFollowsTheRateOfTheLink(t *testing.T) {
	const rangeSize = 300_000
	for bitsPerSecond, expectedWindow := range map[time.Duration]int{1e8: 3, 1e9: 3, 1e10: 10} {
		synctest.Test(t, func(t *testing.T) {
			peers := peertable.New(t.Context(), nil)
			for range 200 {
				peers.GetPeer("source:1").RecordBody(rangeSize, 8*rangeSize*time.Second/bitsPerSecond)
			}
			assert.Equal(t, expectedWindow, New(Config{Planner: &attempt.Planner{Peers: peers}}).chooseWindow(rangeSize), "%d bit/s", bitsPerSecond)
		})
	}
}

func TestBusyCPUsDoNotMakeAFastLinkSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 10 << 20
		peers := peertable.New(t.Context(), nil)
		r := New(Config{Planner: &attempt.Planner{Peers: peers}})
		r.link.recordTransfer(size, 5*time.Millisecond)
		recordSlowTransfer := func() {
			peers.GetPeer("source:1").RecordBody(size, 100*time.Millisecond)
			r.link.recordTransfer(size, 100*time.Millisecond)
		}
		recordSlowTransfer()
		assert.Less(t, r.estimateTransferTime(size), minTreeTransferTime)
		time.Sleep(linkSampleLifetime + time.Second)
		recordSlowTransfer()
		assert.Greater(t, r.estimateTransferTime(size), minTreeTransferTime)
	})
}
