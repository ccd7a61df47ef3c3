package masterlink

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// readInventory reports readCount reads in each heartbeat.
type readInventory struct {
	versionedInventory
	readCount uint64
}

func (i readInventory) DescribeServer() *protocol.HeartbeatRequest {
	return &protocol.HeartbeatRequest{Traffic: protocol.TrafficReport{ReadCount: i.readCount}}
}

// measureReportDelay returns the time from a change, after a heartbeat with readCount reads, until the next heartbeat.
func measureReportDelay(t *testing.T, reporter *Reporter, readCount uint64) time.Duration {
	reporter.buildRequest(readInventory{readCount: readCount})
	startTime := time.Now()
	reporter.MarkChanged(1)
	reporter.waitForNextHeartbeat(t.Context(), 0)
	return time.Since(startTime)
}

func TestOnlyAServerWithReadsDelaysItsReportsAndWatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reporter := NewReporter(nil, nil)
		require.Zero(t, measureReportDelay(t, reporter, 0))
		require.Zero(t, reporter.drawWatchDelay())

		delays := map[time.Duration]bool{}
		for range 20 {
			delay := measureReportDelay(t, reporter, 1)
			require.Less(t, delay, maxReportDelay)
			require.InDelta(t, meanWatchDelay, reporter.drawWatchDelay(), float64(meanWatchDelay/2))
			delays[delay] = true
		}
		require.Greater(t, len(delays), 10)

		time.Sleep(readActivityWindow)
		require.Zero(t, measureReportDelay(t, reporter, 0))
		require.Zero(t, reporter.drawWatchDelay())
	})
}

func TestReportDelayDoesNotLengthenTheHeartbeatInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reporter := NewReporter(nil, nil)
		for _, gap := range []time.Duration{minHeartbeatGap, protocol.HeartbeatInterval} {
			reporter.buildRequest(readInventory{readCount: 1})
			startTime := time.Now()
			reporter.waitForNextHeartbeat(t.Context(), gap)
			require.Equal(t, protocol.HeartbeatInterval, time.Since(startTime))
		}
	})
}
