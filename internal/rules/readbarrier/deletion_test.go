package readbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeletionOutcome(t *testing.T) {
	for name, test := range map[string]struct {
		reachableCount   int
		expectedOutcome  Outcome
		expectedDuration time.Duration
	}{
		"all members confirm":   {14, Confirmed, 0},
		"4 members unreachable": {10, Confirmed, 0},
		"5 members unreachable": {9, TimedOut, QuorumTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			setIsolated(c.servers[test.reachableCount:], true)
			outcome, duration := c.finishDeletion(NewDeletion(c.placement, c.now))
			require.Equal(t, test.expectedOutcome, outcome)
			require.Equal(t, test.expectedDuration, duration)
		})
	}
}

func TestDeletionRestartsUnderANewerEpoch(t *testing.T) {
	c := newCluster(t)
	removed := c.servers[13]
	removed.isIsolated = true
	deletion := NewDeletion(c.placement, c.now)
	c.replaceLastMember()
	c.deliverPolls()

	outcome, _ := c.finishDeletion(deletion)
	require.Equal(t, Confirmed, outcome)
	require.False(t, c.canRead(removed))
	require.Equal(t, 1, c.servers[spareIndex].countTombstones(), "the deletion must restart under the new epoch")
}

func TestRestartOrLossBetweenRoundsInvalidatesTheFirstConfirmation(t *testing.T) {
	for name, interrupt := range map[string]func(*testCluster, *testServer){
		"restart": func(c *testCluster, server *testServer) { c.restartServers(server) },
		"loss":    (*testCluster).loseTombstones,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			setIsolated(c.servers[10:], true)
			deletion := NewDeletion(c.placement, c.now)
			c.deliverRound(deletion)
			interrupt(c, c.servers[9])
			c.advanceTime(2*refusalTimeout + takeoverDelay)
			require.False(t, c.servers[9].volumes[testVolume].awaitsTakeover, "the member must confirm the second round")
			require.True(t, c.servers[9].IsCaughtUp(), "the member must confirm the second round")
			require.NotNil(t, c.deliverRound(deletion).Round)
			require.False(t, deletion.HasQuorum(), "the second round must not count")
			outcome, duration := c.finishDeletion(deletion)
			require.Equal(t, Confirmed, outcome)
			require.LessOrEqual(t, duration, roundInterval)
		})
	}
}

func TestMemberConfirmsNoDeleteBeforeCatchUp(t *testing.T) {
	c := newCluster(t)
	c.restartServers(c.servers[9:]...)
	deletion := NewDeletion(c.placement, c.now)
	require.NotNil(t, c.deliverRound(deletion).Round)
	require.Nil(t, c.deliverRound(deletion).Round, "9 confirmations must not start the second round")
}
