package backupsync

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

func TestRunningJobsFollowTheRateOfTheStore(t *testing.T) {
	const slotCount = clustermap.ShardCount * maxServerBulkJobCount
	for name, test := range map[string]struct {
		getRate                  func(jobCount int) int64
		minJobCount, maxJobCount int
	}{
		"a link of 10 Mbit/s":          {func(int) int64 { return 1_250_000 }, 2, 8},
		"a link of 10 Gbit/s":          {func(int) int64 { return 1_250_000_000 }, slotCount, slotCount},
		"150 KB/s for each connection": {func(jobCount int) int64 { return int64(jobCount) * 2 * 150_000 }, slotCount, slotCount},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 100, func(t *testing.T, c *fakeCluster) {
				c.changeLeader(t, func() {
					c.jobs, c.jobDuration = nil, func(*lifecycle.Job) time.Duration { return time.Hour }
					for _, reports := range c.reports {
						reports[0].Shards = []protocol.ShardReport{{ShardCopy: protocol.ShardCopy{Generation: 1}, NeedleBytes: 1 << 30}}
					}
				})
				jobCount := 0
				for range 480 {
					time.Sleep(time.Second)
					jobs, _ := c.takeJobs()
					jobCount += len(jobs)
					c.edit(func() { c.onTransfer(test.getRate(jobCount)) })
				}
				require.GreaterOrEqual(t, jobCount, test.minJobCount)
				require.LessOrEqual(t, jobCount, test.maxJobCount)
			})
		})
	}
}

func TestOnlyALargeLossShortensTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 10 << 20
		var budget transferBudget
		budget.interruptionTime.Store(new(time.Now()))
		for range 600 {
			time.Sleep(time.Second)
			budget.storeRate.addBytes(rate)
		}
		budget.recordLostBytes(maxJobBytes)
		require.InEpsilon(t, rate*maxBudgetDuration.Seconds(), budget.getMaxBytes(), 0.1)
		budget.recordLostBytes(budget.getMaxBytes() / 2)
		require.InEpsilon(t, rate*minBudgetDuration.Seconds(), budget.getMaxBytes(), 0.1)
	})
}
