package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// commitOperationOfAFastClock commits operation as a leader would have ended it whose clock was a year ahead.
func (c *fakeCluster) commitOperationOfAFastClock(operation masterstate.Operation) {
	_, err := c.leader.Load().commitBatch(func(current *batch) error {
		operation.ID, operation.EndTime = 1, current.now.AddDate(1, 0, 0)
		current.command.Operations = append(current.command.Operations, operation)
		return nil
	})
	require.NoError(c.t, err)
}

func TestFailedDrainOfAFastClockDoesNotPostponeTheNextOne(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		drained := c.listPlacements(clustermap.Sealed)[0].Members[0]
		c.commitOperationOfAFastClock(masterstate.Operation{Kind: protocol.OperationDrain, Server: drained, Failure: "no target"})
		c.markDrained(drained)
		c.waitUntil(5*time.Minute, "the server has no slot", func() bool { return c.leader.Load().state.GetLoad(drained) == masterstate.Load{} })
	})
}

func TestMoveOfAFastClockDoesNotPostponeTheAutomaticRebalance(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		c.commitOperationOfAFastClock(masterstate.Operation{Kind: protocol.OperationMove})
		added := c.addServer("")
		c.waitUntil(5*time.Minute, "the new server has a slot", func() bool { return c.leader.Load().state.GetLoad(added) != masterstate.Load{} })
	})
}
