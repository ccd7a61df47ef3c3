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
