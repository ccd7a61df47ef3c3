package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func TestCongestionWindowFollowsTheReplyDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newCongestionWindow()
		fillWindow := func(delay time.Duration) (callCount int) {
			for range 200 {
				window.recordReply(time.Now().Add(-delay))
			}
			for window.tryStartCall() {
				callCount++
			}
			return callCount
		}
		require.Equal(t, 3, fillWindow(maxQueuedDelay*2/5))
		require.ErrorIs(t, window.startCall(t.Context()), errcode.Overloaded)

		time.AfterFunc(congestionTimeout/2, window.finishCall)
		require.Zero(t, fillWindow(maxQueuedDelay*2/5))
		require.NoError(t, window.startCall(t.Context()))
		require.InDelta(t, 100-3, fillWindow(maxQueuedDelay/100), 1)
	})
}

func TestEstimatedDelayGrowsUntilAReplyArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address = "server:1"
		client := newTestClient(t, ClientConfig{})
		window := client.getOrCreateEndpoint(address).window
		for range 2 {
			window.recordRequest(time.Now())
			time.Sleep(time.Second)
		}
		require.Equal(t, 2*time.Second, client.EstimateDelay(address))
		window.recordReply(time.Now())
		require.Zero(t, client.EstimateDelay(address))
	})
}
