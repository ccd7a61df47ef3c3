package readbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeletionOutcome(t *testing.T) {
	for name, test := range map[string]struct {
		epochAge         time.Duration
		reachableCount   int
		expectedOutcome  Outcome
		expectedDuration time.Duration
	}{
		"all members confirm":    {Duration, 14, ConfirmedByAll, 0},
		"leases expired if idle": {10 * Duration, 14, ConfirmedByAll, 0},
		"epoch is too recent":    {Duration - timeStep, 14, LeasesExpired, Duration},
		"1 member unreachable":   {Duration, 13, LeasesExpired, Duration},
		"4 members unreachable":  {Duration, 10, LeasesExpired, Duration},
		"5 members unreachable":  {Duration, 9, TimedOut, QuorumTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.advanceTime(test.epochAge)
			setIsolated(c.servers[test.reachableCount:], true)
			outcome, duration := c.finishDeletion(NewDeletion(c.placement, c.now))
			require.Equal(t, test.expectedOutcome, outcome)
			require.Equal(t, test.expectedDuration, duration)
		})
	}
}

func TestDeletionOutlastsTheLeaseOfARemovedMember(t *testing.T) {
	c := newCluster(t)
	c.advanceTime(Duration)
	removed := c.servers[13]
	removed.StartRead(testVolume, c.now)
	c.deliverPolls()
	removed.isIsolated = true
	deletion := NewDeletion(c.placement, c.now)
	c.replaceLastMember()
	c.deliverPolls()
	require.True(t, c.hasLease(removed))

	outcome, _ := c.finishDeletion(deletion)
	require.Equal(t, LeasesExpired, outcome)
	require.False(t, c.hasLease(removed))
	require.False(t, c.canRead(removed))
	require.Equal(t, 1, c.servers[spareIndex].countTombstones(), "the deletion must restart under the new epoch")
}

func TestRestartBetweenRoundsInvalidatesTheFirstConfirmation(t *testing.T) {
	c := newCluster(t)
	setIsolated(c.servers[10:], true)
	deletion := NewDeletion(c.placement, c.now)
	c.deliverRound(deletion)
	c.restartServers(c.servers[9])
	c.deliverPolls()
	outcome, duration := c.finishDeletion(deletion)
	require.Equal(t, LeasesExpired, outcome)
	require.Equal(t, roundInterval+Duration, duration)
}

func TestMemberConfirmsNoDeleteBeforeCatchUp(t *testing.T) {
	c := newCluster(t)
	c.restartServers(c.servers[9:]...)
	deletion := NewDeletion(c.placement, c.now)
	require.NotNil(t, c.deliverRound(deletion).Round)
	require.Nil(t, c.deliverRound(deletion).Round, "9 confirmations must not start the second round")
}
