package target

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/poll"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const statusWaitTimeout = 10 * time.Minute

// WaitForRepair returns the interval from the start of a repair until every sealed volume has all of its shards.
// pollDelay lengthens the time between status requests.
func (c *Connection) WaitForRepair(ctx context.Context, pollDelay time.Duration) (interval history.Interval, err error) {
	// The start is the time of the last status without a repair, so polling never shortens the interval.
	interval.Start = history.Now()
	err = c.waitForStatus(ctx, "start a repair", pollDelay, func(status *protocol.ClusterStatus) bool {
		hasNoticed := slices.ContainsFunc(status.Servers, func(server protocol.ServerStatus) bool { return !server.IsLive })
		hasStarted := hasNoticed && (len(status.Tasks) > 0 || hasAllShards(status))
		if !hasStarted {
			interval.Start = history.Now()
		}
		return hasStarted
	})
	if err == nil {
		err = c.waitForStatus(ctx, "finish the repair", pollDelay, hasAllShards)
	}
	interval.End = history.Now()
	return interval, err
}

func hasAllShards(status *protocol.ClusterStatus) bool {
	return status.VolumeCounts.BySurvivingShards[clustermap.ShardCount] == status.VolumeCounts.Sealed
}

// WaitUntilIdle returns once every server is ready, every volume is healthy and no task runs.
func (c *Connection) WaitUntilIdle(ctx context.Context) error {
	return c.waitForStatus(ctx, "become healthy and idle", 0, func(status *protocol.ClusterStatus) bool {
		hasAbsentServer := slices.ContainsFunc(status.Servers, func(server protocol.ServerStatus) bool { return !server.IsLive || !server.IsReady })
		return !hasAbsentServer && status.Health == protocol.Healthy && status.TaskCount == 0
	})
}

func (c *Connection) waitForStatus(ctx context.Context, description string, pollDelay time.Duration, isReached func(*protocol.ClusterStatus) bool) error {
	return poll.WaitUntil(ctx, statusWaitTimeout, func() error {
		status, err := c.GetStatus(ctx)
		if err != nil || isReached(status) {
			return err
		}
		wait.Sleep(ctx, pollDelay)
		return fmt.Errorf("the cluster did not %s: it is %s with %d tasks", description, status.Health, status.TaskCount)
	})
}
